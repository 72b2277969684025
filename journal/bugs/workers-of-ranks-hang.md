# Ranks that start inside a round hung if their loaders' workers asked `task.cancelled`

**Who found it.** An independent test of the fixes (QM8). [The fix for such ranks](ranks-inside-a-round.md) had caused it.

**How it showed.** Two ranks each had a `DataLoader` with two workers, whose stream ran until the task was cancelled. They hung or crashed in three runs of three.

**The cause.** A forked worker inherits its rank's group. Several processes thus wrote to one socket of the group's store, and counted their questions as that rank's.

**The fix.** A process notes the group that it has inherited, and does not agree on its answers with that one.

**The test** is `test_a_worker_that_such_a_rank_forks_does_not_ask_in_its_name`, in [`test_ranks.py`](../../python/tests/test_ranks.py).

**The cost.** None.
