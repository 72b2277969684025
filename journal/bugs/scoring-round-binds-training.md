# A study that went on after its scoring round waited for the root

**Who found it.** An independent test of the core (YB4).

**How it showed.** A study with `[best]` ended, and was given more rounds. One hospital had left, or had one more sample. No sum of updates had been opened on the last version, and yet the retry rule held the study.

**The cause.** The scoring round's set bound the next training round, as a sum of updates would.

**The fix.** Once a scoring round has ended on a model without any sum of updates, its sets bind no training round. Only the two rounds' figures could be subtracted, and [the later ones are then hidden](figures-of-one-model.md). A second scoring round still keeps the rule.

**The test.** `a_study_that_goes_on_after_its_scoring_round_need_not_have_that_rounds_sites_or_weights` in `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`), also across the upgrade.

**The cost.** The leader works out those figures before they are hidden, as it does for two studies that evaluate one model. `audit verify` cannot tell a second scoring round from a training round at its seal, so it passes both.
