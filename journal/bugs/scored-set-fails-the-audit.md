# `audit verify` rejected an honest log in which a scoring round's set was opened again

**Who found it.** Our seeded histories, in `make searches`: seed 1382 with an operator, and seed 1132 with an upgrade.

**How it showed.** A model was scored, a training round on it counted slightly other sites, and the first set was then opened on that model again. The verifier called that an unsafe retry.

**The cause.** [A finished scoring round binds no training round](scoring-round-binds-training.md), so the verifier forgot its set for every later round. The ledger keeps it for later scoring rounds, and release 0.4.0 kept it for all. A set that is on record may be opened again.

**The fix.** The verifier also accepts such a round if it is safe beside all the opened sets. A training round of this release is still judged without the scoring round's, when its sum is opened.

**The test** is `the_log_verifies_where_a_scoring_rounds_set_is_opened_again_after_a_training_round` in [`histories`](../../crates/core/ledger/tests/ledger/histories/mod.rs). The fix has no cost.
