# A series stalled unless its runs were started in order

**How it showed.** An independent review found it (O11). [The page on studies](../../docs/studies.md#a-series-of-runs) starts run 3, and agents with `--study sweep` waited for run 1. A hospital that withdrew from run 2 during run 1 also lost its agent for runs 3 and 4.

**The cause.** The agent listed the approved runs once, and worked through them by their numbers.

**The fix.** Before each run, the agent reads its approvals again, and takes the run that the operator started first. The log gives every agent the same order.
"The started run with the lowest number" would not: two runs that start close together could split the hospitals, and leave neither with a quorum.
While no run is started, the agent waits for the lowest, and asks every 5 s whether another has begun.

**The tests.** The three about a series in [`test_deployment.py`](../../python/tests/test_deployment.py).

**An independent review** read the fix and ran its tests. It found no fault, and tried no further cases on real processes.

**The cost.** A waiting agent asks every 5 s, so it can join a run that much later.
