# Sums from a child of rank 0 cost the first round after a start

**Who found it.** An independent test of the fixes (QG9).

**How it showed.** If rank 0 got its task before another rank had connected, its child process could not submit named sums, and the site withdrew.

**The cause.** The task told a child how to reach rank 0 only once a second rank had come.

**The fix.** It does so whenever the launcher has said that there are several ranks. A later test (ZC10) found that a lone script which had imported Lightning was still refused in every round. Its child now sends its sums straight to the agent, as it does its update. That let each rank of `ddp_fork` add the whole site's sum (QK10), so `add` now refuses a child that is a rank other than 0.
It also refuses such ranks if each adds only its own shard (QL7), since two equal shards look exactly like two copies of one sum. They must gather their sums at rank 0.

**The tests** are `test_a_child_of_rank_0_may_submit_sums_before_the_other_ranks_have_come` and `test_a_lone_script_that_has_imported_lightning_may_submit_sums_in_a_worker`.
