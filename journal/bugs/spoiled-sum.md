# An aggregator that lied could spoil or poison a round's sum

**How it showed.** Finding S1 of an independent review. An aggregator added up the uploads that it received, and the log accepted that batch with the sites' signed hashes.
Garbage cost the round. A small change was saved as part of the next version. An aggregator could do the same when it kept a copy of a batch or unmasked a range of the sum.

**The cause.** Nothing shows that a sum is of the bytes that have those hashes. We worked through three checks, and none will do.

| Check | Why it fails |
|---|---|
| Sites sign a few random sums of their upload's values, and the leader compares them with the batch | All sites must use the same challenge, so one accomplice tells it to the aggregator. With millions of values and a few sums, that easily finds a change which they do not show. A challenge drawn after the seal would need every counted site to answer, and rounds must survive dropouts |
| Sites sign a hash that can be added, such as a Pedersen commitment | That is one operation on a curve for each of 20 million values, in every round and at every site. The sum also wraps at 32 bits, which such a hash does not |
| A replica receives every upload too | The aggregator then spares the replicas nothing |

**The fix.** No word of a sum passes through an aggregator any more. A wrong model must never be saved, and that comes before speed.

- An aggregator answers every offer and upload with 503, and a site sends its upload to the first replica in its own order of nodes.
- The leader logs no batch from an aggregator. Replicas take no batch or standby copy from one, give it none, and ignore those that it claims to have.
- Only replicas unmask ranges of the sum.

An aggregator still answers polls, passes on sites' signed messages and serves models. Sites and replicas check all of that.

**The tests.** `an_aggregator_cannot_add_other_bytes_than_a_site_signed` and `an_aggregator_sends_an_upload_to_the_replicas`, in `cargo test --workspace --test alliance thief::`. The deterministic simulation fails if an aggregator gives any verdict on an upload.

**The cost.** A cluster without aggregators, which is the default, loses nothing. One with them loses most of [what they gained](../scale-out.md): nine aggregators once cut a full-size round with no training time from 30.6 s to 11.7 s, and we have not measured what is left of that.
Only five replicas now take uploads faster than three. A site that is pinned to an aggregator cannot upload. A round that is open during the upgrade loses a batch that only aggregators had.

**An independent review** reran the tests, and read each route and command that an aggregator can still use. It found no way past this fix, but [stopped every replica with a false report](aggregator-reports-lies.md).

**Since release 0.4.0** [aggregators take uploads again](../aggregators-take-uploads.md), because commitments check their sums.
