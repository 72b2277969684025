# A rebooted agent of a series went back to ended runs

**Who found it.** An independent test of the clients (G12, G16).

**How it showed.** An agent that rebooted in run 6 loaded its trainer six times before it rejoined. And when run 1 was extended while run 2 trained, rebooted agents went to run 1 and the others stayed, so that neither run had a quorum.

**The cause.** The ended runs were kept only in memory.

**The fix.** The state folder's `ended-runs.json` has each ended run's charter, last version and round. A run that has gone on from there comes after the other started runs, for every agent alike. One that [a restore may have changed](series-misses-a-restore.md) comes first. Skipping every run that the cluster calls finished would have needed no file, but an agent that was away must still check that run's receipts once.

**The tests.** `test_a_rebooted_agent_returns_to_the_run_under_way_and_an_extended_run_comes_after_it`, in `make pytest/deployment`.

**The cost.** An agent that is upgraded in mid-series goes through its ended runs once more.
