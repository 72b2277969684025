# An aggregator that lies can spoil or poison a round's sum

This is a known issue.

**How it shows.** Finding S1 of an independent review. An aggregator adds up the uploads that it receives, and the log accepts that batch with the sites' signed hashes. Nothing shows that the sum is of the bytes that have those hashes.
Garbage costs the round. A small change is saved as part of the next version, within the limits that the charter signs. An aggregator can do the same when it keeps a copy of a batch or unmasks a range of the sum.
It can also cost rounds in plainer ways, by dropping what it has promised to keep.
The projections in its batches are its word too, and [false ones can bench an honest site](bug-false-projections.md).

**What we tried.** [The fix for kits without a vote](bug-kits-without-a-vote.md) closes all that a replica can check: the signatures, the sum's length, and the bytes of other nodes' batches. For the sum itself we worked through three checks, and built none.

| Check | Why it fails |
|---|---|
| Sites sign a few random sums of their upload's values, and the leader compares them with the batch | The aggregator can read the challenge, since it follows the log and has the cluster key. With millions of values and a few sums, it easily finds a change that they do not show. A challenge drawn after the seal would need every counted site to answer, and rounds must survive dropouts |
| Sites sign a hash that can be added, such as a Pedersen commitment | That is one operation on a curve for each of 20 million values, in every round and at every site. The sum also wraps at 32 bits, which such a hash does not |
| A replica receives every upload too | That is the same as having no aggregators |

**What to do.** Aggregators are optional, and a cluster has none unless an operator adds them. Guard an aggregator's machine as you do a replica's. No update is revealed either way, and a `--validate` command judges every version before it is saved.

**The test.** `an_aggregator_cannot_add_other_bytes_than_a_site_signed`, in `cargo test --workspace --test alliance thief::`.
