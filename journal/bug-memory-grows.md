# A node's memory grows with every version

**This bug is open.**

**How it shows.** An independent review measured about 1.5 kB a version, over 10,784 versions. That is 15 MB for 10,000 versions.
In a later run of four sites, two nodes' anonymous memory rose by about 3 kB a version, from version 1,000 to 3,500.

**The cause.** We ran the third node of that cluster under `heaptrack`, and killed it after 3,551 versions. It then held 4.9 MB of heap in all. These were the large parts that belong to past versions:

| What | Bytes | Why it is kept |
|---|---|---|
| Each step's entry in [the record of opened sums](../crates/core/ledger/src/opened_sums/mod.rs) | 819,200 | After a restore, the retry rule needs every sum that was ever opened |
| The sets of sites in those entries | 340,992 | The same |
| A growing buffer, which we take for the ledger's snapshot | 265,398 | Raft sends it to a replica that lags |
| A tree, which we take for the names of the model files | 176,592 | Nodes compare them to find a missing copy |

That is 450 bytes a version, and the list of versions adds 48. Each opened sum also takes a bit for each enrolled site. The profile showed no other growth of that size.
The rest of the rise is not in blocks that are in use. We suspect freed memory that the allocator keeps, since every round makes a slightly larger snapshot, but have not shown that.

**Whether it is bounded.** The record is bounded for one study, by the rounds that it runs. It is not bounded for a cluster, which never forgets a study.
Several weeks of ten-minute rounds are about 5,000 versions, or 15 MB at the higher rate.

**The planned fix.** Keep the records of past steps and of finished studies on disk, and read them only for a restore. They cannot just be dropped, because that would [let a restore expose a site](bug-retry-forgets-aborted-sums.md).
The list of versions must move too, since its 48 bytes alone fail the test. None of this has been built, because it is more than a change of storage:

- The ledger does no I/O, but it reads past records while it applies an entry: for a restore, for each step that is repeated after one, and to find a version by its number. Those entries would have to carry the records, with a proof against a digest that the ledger keeps.
- The file of records would be state that a node can lose or damage. It would need mending from peers, and a place in snapshots and backups, as the audit log has.

**What has been done.** Steps in a row with the same sites and the same clipping now share one record, so 50,000 such steps take under 100 bytes. That removes the first two rows of the table for a study that counts every site.
It gains little if the sites vary, or with `clip_norm = "median"`. The chunk store's sweep no longer looks at every version either. We have not measured a node's memory again.

**What still grows.**

- The list of versions, by about 37 bytes each in every snapshot. A rule that deletes versions does not shorten it.
- The node's two lists of its files, and their comparison with the ledger, which runs once a second while a study does.
- The answer to `model list`, which `model get` fetches too.

The audit log already has every version's hash, and is mended and backed up, so an index into it could replace the list. The hard part is `Study::trains_on`, which searches all hashes while the ledger applies a study's start.

**The test.** `the_ledger_is_no_larger_for_having_saved_more_versions` in [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs).
