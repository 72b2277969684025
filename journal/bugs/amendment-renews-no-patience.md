# An amendment during the scoring round renewed no patience

**Who found it.** Three independent tests (W6, O9, P3) and a review of the design (A5).

**How it showed.** The patience ran out, and the operator amended a setting before the scoring round had ended. The command confirmed it, the study finished all the same, and the same file was then refused. `study restore` was refused too once the patience had ended a study, although the manual says that going back renews it.

**The cause.** The ledger and the verifier renewed the patience only for a finished study.

**The fix.** An amendment renews it whenever it has run out. Whether a round scores is now read from its invitation, since the renewal would otherwise turn an open scoring round into one that may save. Going back starts a study again whose patience has run out. The upgrade renews the patience for an amendment that is waiting for such a round.

**The tests.** `an_amendment_renews_the_patience_before_and_during_the_scoring_round` and `going_back_starts_a_study_again_that_its_patience_has_ended` in the `ledger` suite, and `patience_runs_out_neither_early_nor_late` in `verify`.

**The cost.** None. A study that release 0.4.0 has already ended in this way needs an amendment that changes something more.
