# Verifying at the node, and telling its faults from a site's

## The problem

[Uploads are now proven](proven-uploads.md), and a sum that does not open its commitments starts an inquest. That gave the node three new ways to go wrong.
Verifying costs it up to a tenth of a second for each upload. A site needs seconds to prove, during which its request has nothing to send. And a bit that flips in a node looks exactly like a cheating site.

## Waiting for the trailer

| Option | Why it won or lost |
|---|---|
| One request, with a pause that grows with the size | Proxies cut a connection after 30 s of silence. Both ends would need a second timer, and neither can know how fast the other's processor is. |
| Always two requests | A small round would pay a round trip for a proof that takes 6 ms. |
| **A body may end after its words** | The site waits a second for its proof, and otherwise ends the request. The node answers as it does to an offer, and keeps the words until the round closes. No timer changed. |

Words that wait for their trailer count as a stalled upload, so they move to a scratch file if another site needs the memory.

## Who verifies

Verifying in the request's handler was the first idea. But a handler ends when its node is cut off, so the next request would verify again, and a member could repeat that at will.
A task for each study does it instead, and an upload's slot goes through that state once. It takes up to eight uploads when a core becomes free, so uploads are verified together only if they would have waited anyway.
A batch takes a `Proven`, which holds the ledger's `ProvenUpload`. Absorbed uploads and standby copies pass through the same states, so they need no rule of their own.

A false proof whose evidence is too long for an audit line convicts nobody. Its slot therefore stays until the round ends, and gives the same refusal without verifying.

## Damage to a batch

A batch used to be hashed only for its file's name. A flip in memory was copied to peers, and added into the next batch.

| Option | Why it won or lost |
|---|---|
| Check only after a row has failed | The move marks and the metrics have no commitments, so a flip there would be saved. A damaged parent would also pass its fault on under a new hash. |
| A checksum for each row | A node that lags does not know the round's rows, and could not check the copy that it promises to keep. |
| **One hash at the batch's end, checked at each use** | It needs no knowledge of the round, and no field in the log. It costs a pass over the batch for each use, which is up to four at a replica in the unmasking. |

The chunk store will make that cost proportional to the range that is read.

## Damage to a range

The leader used to send each replica the masks for its range, after the last share. Now it sends only the rows, at the seal, and the replica rebuilds the masks from its own ledger.
So the batches are fetched and added while the holders answer, and a second attempt shares no intermediate result with the first.

We nearly had the leader check the whole sum again, which costs only 0.16 s for 20M values. But it would have to decode every site's commitments, which is 730,000 points for 300 such sites.
By our estimate of 4.5 µs a point, that is as much work as removing the masks. So each replica decodes only the points of its rows, and sends the hash of each checked row with the words.
The decoder compares those hashes as it reads. They are of the integers after any repair of a wrap, so they cover the repairs too.

A row that fails is computed again by the next replica, and goes to the log only if the finding is the same. Our first version began each attempt afresh.
With three ranges and one faulty replica of three, every attempt would then have had a bad range. Ranges that passed are now kept.

A wrap is therefore computed twice before its round is repeated. That is cheap beside the training that a repeat throws away.

## What the tests catch

`floods/flips.rs` flips a bit at each of four places, in nodes that run in the test's process. We took each defence out in turn.

| Without | Result |
|---|---|
| The batch's hash at each use | One flipped batch on a single node failed its test. With flips at every use, the study had not finished after 150 s. |
| The second attempt | One flipped range failed its test. With one faulty node, the study had not finished after 150 s. |
| Keeping the ranges that passed, with the sum cut into three | With one faulty node, the study had not finished after 150 s. All three cases take about 20 s otherwise. |

With the sum cut into three by hand, five of the six tests passed. The sixth saved the right model, but counted one fault and not two, since both of its flips fell in one attempt.
So cut, four sites with 20M values saved three versions whose mean and deviation were the expected ones.

The deterministic simulation now cuts a sum at 8 KiB of work, so every seed with 1,500 or 6,000 values shares its sums among the replicas. Its script `flipped-ranges` also flips bits in those ranges, amid 40 storms.
That test failed before the change, since no seed reached a second range.

The estimate of a sum's work had counted one mask for each site, and none for the neighbours of dropouts. That put `shared_unmasking.toml` below the 1 GiB at which a sum is cut, so its leader had no range to take over. It counts all masks again.

## What remains

- A flip in a staged upload, or in a sum before it is hashed, is in every copy. It costs the round, and the inquest blames a node without naming it.
- If the replicas are alike in their fault, or only one works, the second attempt is no independent check.
- Nothing checks the decoded mean, the optimizer's step or the unmasked metrics a second time.
- Among the tests with real processes, `shared_unmasking.toml` is large enough for several ranges, but nothing asserts that its sums are cut.

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| `a_draft_sums_and_projects_more_uploads_than_memory_holds` | `a_draft_sums_more_uploads_than_memory_holds_and_keeps_their_commitments_in_order` | Projections are gone. The sum is compared row by row, with the same parent, uploads and memory. |
| `a_node_that_missed_two_rotations_and_a_new_node_draw_the_same_challenges_as_the_rest` | `..._draw_the_same_seeds_as_the_rest` | Spot checks are gone. The cluster key now draws a noised round's rotation, so the same faults are played in a noised study, and all replicas must write the same log. |
| `a_revoked_site_cannot_fill_a_node_with_answers_that_grow_when_they_are_read` | The same, with an answer of 520,000 zero words | Range proofs are gone. Words are the part of today's answer that we found to grow most, eightfold. The limit is the same. |
| The two tests in `floods/duplicates.rs` | The same, with proven bodies | A body without a true proof is no longer accepted. |
| The forged batches in `operations/thief.rs` | The same, with a forged trailer, commitments and the batch's hash | The thief makes the best forgery that the new format allows. The expected outcomes are unchanged. |
| `the_search_finds_what_is_leaked_on_purpose` | The same, with the new encoding's words | The old encoding is gone. |
| One assertion in the proofs' `ranges_are_checked_apart_and_saving_needs_them_all` | `a_replica_checks_its_rows_alone_and_no_bit_can_flip_on_their_way_to_the_leader` | A range from elsewhere now comes with the hashes of its rows. |
