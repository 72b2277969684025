# A node's memory grows with every version

**This bug is open.**

**How it shows.** An independent review measured about 1.5 kB a version, over 10,784 versions. That is 15 MB for 10,000 versions.
In a later run of four sites, two nodes' anonymous memory rose by about 3 kB a version, from version 1,000 to 3,500.

**The cause.** We ran the third node of that cluster under `heaptrack`, and killed it after 3,551 versions. It then held 4.9 MB of heap in all. These were the large parts that belong to past versions:

| What | Bytes | Why it is kept |
|---|---|---|
| Each step's entry in [the record of opened sums](../../crates/core/ledger/src/disclosure/opened_sums.rs) | 819,200 | After a restore, the retry rule needs every sum that was ever opened |
| The sets of sites in those entries | 340,992 | The same |
| A growing buffer, which we take for the ledger's snapshot | 265,398 | Raft sends it to a replica that lags |
| A tree, which we take for the names of the model files | 176,592 | Nodes compare them to find a missing copy |

That is 450 bytes a version, and the list of versions adds 48. Each opened sum also takes a bit for each enrolled site. The profile showed no other growth of that size.
The rest of the rise is not in blocks that are in use. The later measurements below show that the allocator keeps much freed memory.

**Whether it is bounded.** The record is bounded for one study, by the rounds that it runs. It is not bounded for a cluster, which never forgets a study.
Several weeks of ten-minute rounds are about 5,000 versions, or 15 MB at the higher rate.

**The planned fix.** Keep the records of past steps and of finished studies on disk, and read them only for a restore. They cannot just be dropped, because that would [let a restore expose a site](retry-forgets-aborted-sums.md).
The list of versions must move too, since its 48 bytes alone fail the test. None of this has been built, because it is more than a change of storage:

- The ledger does no I/O, but it reads past records while it applies an entry: for a restore, for each step that is repeated after one, and to find a version by its number. Those entries would have to carry the records, with a proof against a digest that the ledger keeps.
- The file of records would be state that a node can lose or damage. It would need mending from peers, and a place in snapshots and backups, as the audit log has.

**What has been done.** Steps in a row with the same sites and the same clipping now share one record, so 50,000 such steps take under 100 bytes. That removes the first two rows of the table for a study that counts every site.
It gains little if the sites vary, or with `clip_norm = "median"`. The chunk store's sweep no longer looks at every version either.

A node now compares only the files that have changed with the ledger. It used to list all of them twice a second, and copy its own list three times. A `FileWatch` names what a save has added or deleted, and finds a file by its hash in an index of 8 bytes a version.
The node still looks at every version when it starts, after archiving or a new rule for deleting, and while its disk is full. `model get` now asks for one version's entry, and the store lists its drafts without passing every object.

These times are the best of 30, for the ledger's and the sets' work alone, in a test build:

| Versions | Each second's comparison, before | Now, with 20 changed files | Encoding the list for a snapshot | Its bytes |
|---|---|---|---|---|
| 1,000 | 0.19 ms | 0.004 ms | 0.03 ms | 37 kB |
| 10,000 | 2.7 ms | 0.004 ms | 0.25 ms | 361 kB |
| 100,000 | 36 ms | 0.009 ms | 2.5 ms | 3.7 MB |

A wrong watch could delete a model, so `file_watch.rs` compares it with the whole list under random saves, deletions, archiving, restores and snapshots. It caught each of four bugs that we planted.

**That did not slow the growth of memory.** We had guessed that those short-lived lists were much of it. We ran four sites with 24 parameters on a busy machine, once before and once after, with other changes in between:

| Anonymous memory | Versions | A follower | The leader |
|---|---|---|---|
| Before | 854 to 7,944 | 21 to 29 MB, or 1.1 kB a version | 35 to 56 MB, or 3.0 kB |
| After | 561 to 2,979 | 16 to 24 MB, or 3.2 kB | 30 to 42 MB, or 4.8 kB |

The second run is shorter, and the first also rose faster early on (1.6 and 3.5 kB up to version 2,634). So we cannot say whether the growth has changed, but it has not fallen.
Most of it is freed memory that the allocator keeps. At version 8,856, glibc's `malloc_stats` showed 14 MB in use of a follower's 36, and 20 of the leader's 63. `malloc_trim` gave back only 4 and 15 MB.
In the second run, the bytes in use also rose, by about 2 kB a version from 2,153 to 2,979. They include the threads' caches, and we have not explained them. The leader's live blocks under `heaptrack` came to 3.04 MB at both version 3,299 and 3,458.

**Most of the rise is the allocator's, and slows down.** We later ran three sites with 24 parameters twice, with glibc limited to our usual 16 heaps and to one. This is a follower's anonymous memory in MB:

| Version | 500 | 1,000 | 2,000 | 3,000 | 4,000 |
|---|---|---|---|---|---|
| 16 heaps | 14 | 19 | 28 | 37 | 39 |
| One heap | 11 | 12 | 13 | 14 | |

Near version 3,000, most of the 16 heaps had grown to about 2 MiB, which is the free space that we let each keep. The rise then fell from 9 kB a version to 2 or 3. With one heap it was 1.3 kB. We did not adopt that, since all threads would share a lock to save some 30 MB, and memory would still grow.
Two profiles of one leader, at versions 500 and 1,500, differ by 811 live bytes a version. About 390 are the record of opened sums, 130 its copy in the snapshot, 230 the stores' lists of files, and 74 the list of versions. So nothing else leaks, and the Merkle tree below would by itself remove under a tenth of the growth. A year of ten-minute rounds adds about 40 MB of live memory.

**What still grows.**

- The list of versions, by about 37 bytes each in every snapshot, which a node writes after rounds end. A rule that deletes versions does not shorten it.
- The record of opened sums while sites or clipping vary, and the list of best versions while a figure improves.
- The leader's two copies of the ledger in each quick round. The list of 10,000 versions adds 0.007 ms to each.
- The store's lists of the files that it keeps. Archiving or deleting versions shortens these.
- The answer to `model list`.

**Why the list stays in the ledger.** The audit log has every version's hash, and is mended and backed up, so an index into it could replace the list. But `Study::trains_on` must show that a hash is *not* among them, while each replica applies a study's start. We weighed four ways, and built none:

| Way | Why not |
|---|---|
| Only the proposing node searches the audit log | The other replicas would lose a check that protects updates |
| Each replica reads an index on its disk | A damaged index would have to be mended from peers in the middle of an entry |
| A sparse Merkle tree, with a path in each save | No version could be saved without a sound index at the leader |
| Snapshots without the hashes, or with short ones | That would pass the test, and memory would still grow |

The third is sound, and is the one to build. The chunk store would also have to do without its catalogue in memory. Both changes decide which saved models are deleted, and we could not test them enough before this release.

**The test.** `the_ledger_is_no_larger_for_having_saved_more_versions` in [the ledger's `open_bugs.rs`](../../crates/core/ledger/tests/ledger/open_bugs.rs).
