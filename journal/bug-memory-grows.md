# A node's memory grows with every version

**This bug is open.**

**How it shows.** An independent review measured about 1.5 kB a version, over 10,784 versions. That is 15 MB for 10,000 versions.
In a later run of four sites, two nodes' anonymous memory rose by about 3 kB a version, from version 1,000 to 3,500.

**The cause.** We ran the third node of that cluster under `heaptrack`, and killed it after 3,551 versions. It then held 4.9 MB of heap in all. These were the large parts that belong to past versions:

| What | Bytes | Why it is kept |
|---|---|---|
| Each step's entry in [the record of opened sums](../crates/core/ledger/src/retry.rs) | 819,200 | After a restore, the retry rule needs every sum that was ever opened |
| The sets of sites in those entries | 340,992 | The same |
| A growing buffer, which we take for the ledger's snapshot | 265,398 | Raft sends it to a replica that lags |
| A tree, which we take for the names of the model files | 176,592 | Nodes compare them to find a missing copy |

That is 450 bytes a version, and the list of versions adds 48. Each opened sum also takes a bit for each enrolled site. The profile showed no other growth of that size.
The rest of the rise is not in blocks that are in use. We suspect freed memory that the allocator keeps, since every round makes a slightly larger snapshot, but have not shown that.

**Whether it is bounded.** The record is bounded for one study, by the rounds that it runs. It is not bounded for a cluster, which never forgets a study.
Several weeks of ten-minute rounds are about 5,000 versions, or 15 MB at the higher rate.

**The planned fix.** Keep the records of past steps and of finished studies on disk, and read them only for a restore. They cannot just be dropped, because that would [let a restore expose a site](bug-retry-forgets-aborted-sums.md).
It changes how snapshots are stored and sent, and we have not tried it.

**The test.** `the_ledger_is_no_larger_for_having_saved_more_versions` in [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs).
