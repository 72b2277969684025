# SCAFFOLD's ranks overwrote the control that was counted

**Who found it.** An independent test of the clients (ZC6, ZC18).

**How it showed.** Two ranks shared one `folder`, and their gradients differed by noise, as they do with dropout. The model's distance from the pooled fit grew to 0.13 in 50 versions, where the untrained model has 0.16. After going back, each rank also drew other noise for the restart, so the site withdrew from every round.

**The cause.** Rank 0's control was sent, but the last rank's was stored. The next round thus took a control out of the total that had never been added.

**The fix.** Only rank 0 adds a control, and writes into the folder itself. Another rank reads that one, and keeps its own in a subfolder in case it runs on another machine.
A test of this fix found that rank 1 could make the folder readable by all (QK7), and that ranks disagreed if only rank 0 lacked its control (QK5). The folder is now made first, and every rank falls back on the same copy.

**The test.** `test_scaffold_keeps_the_control_that_was_counted_if_ranks_share_its_folder` in [`test_ranks.py`](../../python/tests/test_ranks.py).

**The cost.** Rank 0 must be among the ranks that call `correction`.
