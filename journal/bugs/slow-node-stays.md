# A node that is only somewhat slow does not step aside

**This bug is open** (K67). It costs time, and never a result.

**How it shows.** A node that is three to a hundred times slower than its peers can cost a study with rounds of about a second up to 40% of them. No link above 100 Mbit/s counts as thin. [The journal of the rule](../sick-nodes.md) has the measurements.

**The cause.** A node is late only beyond an allowance that follows from the declared round trip, and then only at ten times its peers' lag. A smaller margin makes healthy nodes step aside under load.

**A failed attempt.** We cut the allowance in `Comparison::of` to a quarter, and stopped the leader of three real nodes for 180 of every 200 ms. The study had saved 119 to 176 versions in 25 s before that. It then saved 21 and 27 in two runs with the old allowance, and 21 and 23 with the new. No node stepped aside in any run, so we took the change back. The machine was busy, so the peers' own lag may have hidden the leader's.

**The test.** `a_node_that_is_fifty_times_slower_than_its_peers_is_late` is expected to fail.
