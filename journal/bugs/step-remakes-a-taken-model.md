# If a repeated step remade another study's model, every round was invited and refused

**How it showed.** An independent test of the core found it (YB7). One study ends, and a second starts from its last version. The first then goes back one step with `--same-sites`, and its deterministic trainers make the same model again. All sites withdrew from every further round as `same_model`. Nothing leaked.

**The cause.** The cluster compared a study's model with the others' at a start, an amendment and a restore, but not at a save.

**The fix.** The ledger now compares the hash of each saved model too. If another study trains on it, the leader invites nobody, and `status` and the alert `RetryBlocked` say why. The wait ends when the study goes back, or when the other one ends without a sum on that model.
A study that has a quorum without the sites of the other goes on as before, and so does a scoring round.

We could also have stopped inviting each site that has withdrawn as `same_model`. But a site takes that back if the other study ends unopened, even in another cluster, and only a round can show it.

**The test** is `no_round_is_invited_on_a_saved_model_that_another_study_trains_on` in [`same_model.rs`](../../crates/core/ledger/tests/ledger/same_model.rs). In the tester's case, no site withdraws any more.

**The cost.** The study still cannot go on from that model, since two studies' steps from it could be subtracted. The same values in another file are still noticed only by the sites.
