# If a repeated step remakes another study's model, every round is invited and refused

**This bug is open.**

**How it shows.** An independent test of the core found it (YB7). One study ends, and a second starts from its last version. The first then goes back one step with `--same-sites`, and its deterministic trainers make the same model again. All sites withdraw from every further round as `same_model`. Nothing leaks, and `status` names the cause.

**The cause.** The cluster compares a study's model with the others' at a start, an amendment and a restore, but not at a save.

**What is left to try.** The study must not train on that model, so the wait itself is needed. The ledger could invite nobody until the study goes back or is stopped. That needs a new kind of wait in `status`, the dashboard and the alerts, and was not built.

**The test** is `no_round_is_invited_on_a_saved_model_that_another_study_trains_on` in [`same_model.rs`](../crates/core/ledger/tests/ledger/same_model.rs).
