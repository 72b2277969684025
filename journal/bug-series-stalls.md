# A series stalls unless its runs are started in order

**This bug is open.**

**How it shows.** An independent review found it (O11). [The page on studies](../docs/studies.md#a-series-of-runs) starts run 3, and agents with `--study sweep` wait for run 1. A hospital that withdraws from run 2 during run 1 also loses its agent for runs 3 and 4.

**The cause.** The agent lists the approved runs once, and works through them in order.

**The planned fix.** Choose the next run that is both started and approved. Until then, start the runs in order, or give the agents `--study sweep-3`.

**The test.** `test_agents_for_a_series_work_for_the_run_that_was_started` in [`test_open_deployment.py`](../python/tests/test_open_deployment.py).
