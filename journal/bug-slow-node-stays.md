# A node that is only somewhat slow does not step aside

**This bug is open** (K67). It costs time, and never a result.

**How it shows.** A node that is three to a hundred times slower than its peers can cost a study with rounds of about a second up to 40% of them. No link above 100 Mbit/s counts as thin. [The journal of the rule](sick-nodes.md) has the measurements.

**The cause.** A node is late only beyond an allowance that follows from the declared round trip, and then only at ten times its peers' lag. A smaller margin makes healthy nodes step aside under load. We have tried nothing new.

**The test.** `a_node_that_is_fifty_times_slower_than_its_peers_is_late` is expected to fail.
