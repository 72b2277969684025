# A waiver exposed its sites in one more step than it had said

**Who found it.** We did, with the [10,000 seeded histories](../one-gate.md#what-it-costs), of which 62 leaked. The 60 that run by default had no such case.

**How it showed.** A study scored its last model, went on, and went back under a waiver that named sites. When it had caught up, those sites were still exempt for the first new step. A retry of that step gave one site's update.

**The cause.** A waiver covered every later model on which a sum had been opened, and a scoring round opens one. `study sign-waiver` had named only the steps that the restore undid.

**The fix.** The waiver ends before a model that was only scored, in the ledger and in `audit verify`. It still covers a step whose sum was opened and not saved, and the command now says so.

**The test.** `a_waiver_for_the_way_back_ends_before_a_model_that_was_only_scored` in `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`).

**The cost.** If a site of the scoring round has left for good, a small study needs another waiver at that model.
