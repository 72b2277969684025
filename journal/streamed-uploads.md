# Uploads and batches as chunks

## The problem

A node held every upload and every batch as one buffer. It always had room for two uploads, and its batches could overdraw its budget, so [one hostile site could exhaust its memory](bug-repeats-on-purpose.md).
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
