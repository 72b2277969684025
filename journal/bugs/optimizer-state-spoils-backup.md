# One damaged optimizer state made a whole backup useless

**Who found it.** A second independent test of the operator's tools (J3).

**How it showed.** One flipped bit in the optimizer state of a finished study made `cluster restore` fail, with no option that went on. If every node's copy had rotted, no backup could be made at all, although no round needs that file.

**The cause.** Both commands needed every study's state.

**The fix.** `--skip-damaged-versions` also skips a state. The restored ledger forgets it, so that optimizer starts from rest, as it does after going back. A node's answer marks a finished study's state that it cannot get. The backup is then whole if its folder has that file from an earlier run, and otherwise counts it like a lost version.

**The test.** `test_the_loss_of_a_finished_studys_optimizer_state_costs_no_backup` in [`test_backups.py`](../../python/tests/test_backups.py).

**The cost.** None. Only the command's warning, and no audit line, says that an optimizer was reset.
