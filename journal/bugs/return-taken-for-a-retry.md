# A lost sum that a study came back to was taken for a mere retry

**Who found it.** Seed 6344 of the 10,000 [random histories](../one-gate.md#what-it-costs).

**How it showed.** A sum with one idle site was opened and rejected. The study went back, saved two versions, and later returned to that sum's step. Another site was idle by then. The same eleven sites were counted with no waiver, so the two sums differed by two updates.

**The cause.** The gate trusts a retry to have the same idle sites and the same training, since it comes moments later. It withdrew that trust only once a version was saved on the model. Going back also ends the retries, and changes `task.step`, so [a clipped site](other-training-shows-the-clipped.md) could show in the same way.

**The fix.** The trust ends whenever the study leaves a model, by a new version or by going back. `audit verify` keeps the same record.

**The tests.** `a_lost_sum_that_the_study_comes_back_to_is_not_taken_to_have_the_same_idle_sites` in `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`). The histories now always play that seed.

**The cost.** Such a step needs the same waiver as a saved one, if a site was idle or may have been clipped.

**Gaps in the checkers.** The histories' attacker never forgot a waiver, so it excused a site in every later pass through a step. It now forgets it when the step is saved, and when a backup from before it is restored.
The check in `testing/dst` now demands `--same-sites` for a repeated set, and lets no waiver cover a model that was only scored.
