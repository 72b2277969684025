# `study amend` claimed success, and left a stopped study finished

**How it showed** (C11). After `study stop`, an independent review ran `study amend` with the unchanged file. It printed "The next round has the new settings", and no round followed.

**The cause.** The ledger takes an amendment that changes nothing for a second copy of the last one, and answered that it was done.

**The fix.** If the study has finished, the ledger rejects such an amendment, and the message says to change a setting. It must not start the study again, because a late copy of an earlier amendment would then undo a stop.
The rejection changes no state, so entries of format 6 keep their effect. `study resume` and `study spot-check` also promised further rounds of a finished study, and now say that it has finished.

**The tests** are `an_amendment_that_leaves_a_stopped_study_finished_is_rejected` in `cargo test --workspace --test ledger`, and `a_study_is_amended_restored_stopped_and_followed_by_another` in `--test alliance`.

**The cost** is none.
