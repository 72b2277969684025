# Running agents ignored a restored cluster's changes of nodes

**Who found it.** An independent test of the operator's tools (O11).

**How it showed.** The nodes had been moved, and the cluster was then restored while the agents ran on. When the nodes were moved again, no site followed, and all went offline.

**The cause.** A restored cluster counted the revisions of its list of nodes from 0. An agent ignores a list whose revision is not above the last that it has seen, so that a lagging node cannot send it back to old addresses.

**The fix.** A restored cluster counts on from the time at which it formed, in milliseconds, much as its versions and rounds do. The upgrade does the same for a cluster that was restored earlier.

**A second cause.** The reproduction still failed in five runs of seven. A list names only the nodes that have moved, and an agent filled in the rest from its kit as that was at its start. A restored cluster's list names none, so the agent went back to its oldest addresses, and was lost at the next change of node. It now fills them in from the last list that it knew.

**The tests.** `test_agents_that_run_through_a_restore_keep_the_addresses_that_they_have_learned` in [`test_backups.py`](../../python/tests/test_backups.py), and `a_restored_clusters_list_of_nodes_has_a_higher_revision_than_the_lost_ones_had` in the `ledger` suite.

**The cost.** None. If the clocks go back between two restores, agents that ran through both need a restart, as before.
