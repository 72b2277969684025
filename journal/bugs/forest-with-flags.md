# A forest over flags stalled with `changing_sites`

**Who found it.** An independent test of the clients (ZB8 and ZB5).

**How it showed.** With 30 flags among 32 columns, every site withdrew from version 2 on. And a trainer with the package of 0.4.0 took part in a new forest with the wrong bins, until the sites disagreed.

**The cause.** Beside the exact ranks of the bins' edges, the model had the edges as plain floats. Those of flags have few distinct values, which a site may not send with `changing_sites`. The old package took them for the real edges.

**The fix.** New terms have no such tensor. An old package fails before it counts anything over the bins, and the study goes on once that site has upgraded.

**The test** is `test_a_forest_over_flags_finishes_in_a_study_whose_sites_may_change`.

**The cost.** The edges can be read only from the exported trees.
