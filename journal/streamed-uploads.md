# Uploads and batches as chunks

## The problem

A node held every upload and every batch as one buffer. It always had room for two uploads, and its batches could overdraw its budget, so [one hostile site could exhaust its memory](bugs/repeats-on-purpose.md).
A large upload was added, hashed, copied and synced only after its last byte. A restart lost all uploads under way, and a broken copy between nodes began again.

## The design

An upload and a batch both begin with words and go on with commitments. So an upload as it stands is the batch of its one site, and the log needed no change. Both are *blobs*: chunks in order, each with its hash, in memory or in a file of [the chunk store's form](chunk-store.md).

- **One hash serves twice.** The chunks' hashes are subtrees of BLAKE3, so the signed hash of the words follows from them and one chunk that is read again.
- **A batch is a synced blob with a label,** which is an empty file whose name ends in the batch's id. We first meant to rename the blob. But a node that took over a dead peer's upload can make a second batch of it while the first is still on its way into the log. A rename would then lose the batch that counts.
- **Blobs are not named by their hash,** as models are. A copy begins before the hash is known, and a sum that is made again has the same bytes as one that is being erased. For the first reason, their transfer also puts each hash before its chunk, where a model's has a manifest.
- **A node fetches what a peer has of an upload.** It used to send the site on to that peer, which a site behind one address cannot follow. A node that is being stopped copies its unfinished uploads to a peer first, or writes them out if it has none. At first it then ended at once, and the test of a rolling restart failed: the third node had not yet heard of the copy.
- **A site has one unfinished upload in a round on each node,** whatever it signs, since the start of the key names only the round and the site.
- **A copy that does not match goes into a sum.** A hostile site can write other bytes into the copy of its upload at a peer, again and again. Retrying would hold up every other receipt of that node.
- **After a wrong hash, a node takes that upload only from its site.** If a bit flipped before the chunk was hashed, the nodes would otherwise pass the wrong copy round for ever.

Absorbing, standby copies, scratch files for uploads and the pool of buffers have gone.

## Copy each upload, or only sums?

We forced each way on three replicas, with 3M parameters. *Full* means that nodes and sites all have 100 Mbit/s, and *free* that nodes have 400 and sites 10. Each cell is one run on a machine with a load of over 200, so the bytes count and the times are only a hint. It has the copying way first.

| Links and sites | Last upload to saved in version 2, s | Disk writes, MB | Between nodes, MB |
|---|--:|--:|--:|
| Free, 6 | 1.1 and 1.9 | 423 and 419 | 512 and 508 |
| Free, 18 | 0.6 and 1.0 | 998 and 645 | 641 and 569 |
| Free, 48 | 0.7 and 1.1 | 2,460 and 842 | 1,454 and 677 |
| Full, 6 | 4.6 and 4.4 | 473 and 420 | 350 and 330 |
| Full, 18 | 5.5 and 6.0 | 916 and 458 | 468 and 378 |
| Full, 48 | 4.4 and 5.0 | 1,684 and 634 | 506 and 517 |

We had expected sums to become faster at some number of sites. They did not, because copies yield to a full link. But the gain stays at about one upload's transfer, while the writes grow with the sites.
They are equal at two sites for each replica, at most double at six, and about threefold at sixteen. So uploads are copied up to six. Those of up to 4 MiB are always summed, which we did not measure.

## Tuning

Three changes were timed together on a quiet machine of 32 cores, with one run of two versions for each commit (`81e4289c` before them). They bear on different rows, but we did not time each alone.

1. Packed rows are added where they lie. Each addition had copied them three times.
2. A study's copies to a peer take turns on one connection. On a full link they fall behind, and the node then makes one sum of those uploads.
3. Words that wait for their proof are written out only for a site that has its own proof. A site that finds no room offers again once it has proven.

| | Before | After | Target |
|---|--:|--:|--:|
| 12 sites, 100M, 1 Gbit/s: version 2, s | 33.2 | 31.2 | 28, where 0.3.0 took 64 on another machine |
| Version 1, s | 56.3 | 67.3 | |
| Of that, the first download, s | 23.3 | 35.8 | |
| A node's peak memory, MB | 653 | 643 | 1,500 |
| The nodes' CPU, s | 218 | 179 | |
| 100 sites, 20M, no links: the nodes' disk writes for 13.9 GB of uploads, GB | 18.0 | 9.6 | |
| A node's peak of files, GB | 2.7 | 0.3 | |
| A node's peak memory, MB | 959 | 966 | 1,500 |
| The nodes' CPU for each uploaded GB, with proofs and commitments, s | 12.4 | 10.8 | 2, without them |
| Versions 1 and 2, s | 26.4, 22.5 | 29.9, 26.3 | |

- **This confirms [our guess](cost-of-proofs.md) about the writes:** slow provers had displaced each other from memory. What is left is mostly sums, each of about five uploads on two disks. That is 0.69 bytes for each uploaded, where 0.3.0 wrote 0.29 with absorbing.
- **The third change has a price.** Those rounds took 15% longer, since all 100 sites share the cores, end their proofs together after 19 s, and only then send. We kept it because a real hospital proves 20M values in seconds, and its node's link is busy with others meanwhile. We did not measure that.
- We do not know why the first download took longer in one run. None of the changes touches it.
- **The twelve sites had chosen their nodes as 7, 3 and 2.** Seven uploads need 17.7 s on that link, and four need 10.1 s. So a replica that is taking its share of long uploads now sends a further site on, once. That gave 4, 4 and 4 with a smaller model, and has not been timed. Downloads are still uneven.

## Aggregators that take uploads: the first plan

[What we built](aggregators-take-uploads.md) finds the culprit in another way.

An aggregator would take uploads as a replica does, and send a replica its sum with each site's signed upload and whole trailer. The replica would verify every proof, write the batch with the commitments from those trailers, copy it and propose it. So only a replica still makes a `ProvenUpload`, and the batch names its aggregator.
A false sum then fails the commitments, and an inquest that clears the sites must name the aggregator. That is the hard part: the replicas must keep each batch's part of the bad row, and compare it with the sum of its sites' signed rows.
Marks and metrics have no commitments, so an aggregator could change them unseen. Sites must prove those rows to the replica against their signed hash. An aggregator could also accept words that do not match that hash, so a site's silence must not clear it.

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| `uploads_get_what_batches_leave_and_never_less_than_two_places` | `no_upload_overdraws_the_budget_however_long_it_is`, and `an_upload_that_is_longer_than_memory_takes_that_of_one_chunk` | The two places were the bug |
| The budget's other three tests | The same claims, with the new limit | Sites may now take half of 640 MiB, where they took 320 of 1,080 |
| `a_draft_sums_more_uploads_than_memory_holds...` | `a_sum_has_its_parent_and_uploads_from_memory_and_disk...` | Absorbing has gone. It compares every word as before |
| The two tests of standby copies and referrals | `floods::resuming`, on real nodes. The scenario `standby_copies` is unchanged | Referrals have gone |
| The two tests of scratch files | `uploads_are_never_promised_more_than_the_disk_has...` and `a_crowd_gets_files_in_growing_waves` | Moved |
| `a_buffer_serves_again_for_a_slightly_longer_upload` | None | The pool has gone, and it guarded no promise |
| `a_batch_that_was_damaged_on_disk_is_not_kept` | The same, after `check_inherited` | A node now reads its batches after its start, and vouches for none before that |
| `an_aggregator_cannot_use_up_a_replicas_open_files_with_standby_copies` | `..._with_copies_of_uploads` | The route has changed. Its assertions have not |
| The deterministic simulation's check that a batch is on a disk | `has_durable_batch` | It wants the label, and all bytes of the file, where any byte did |
| The thief's two tests that send a batch by hand | The same | They use the new route and its answer. Their assertions have not changed |
