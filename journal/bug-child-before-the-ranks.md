# Sums from a child of rank 0 cost the first round after a start

**Who found it.** An independent test of the fixes (QG9).

**How it showed.** If rank 0 got its task before another rank had connected, its child process could not submit named sums, and the site withdrew.

**The cause.** The task told a child how to reach rank 0 only once a second rank had come.

**The fix.** It does so whenever the launcher has said that there are several ranks. That costs nothing.

**The test** is `test_a_child_of_rank_0_may_submit_sums_before_the_other_ranks_have_come`.
