# The kit of a spare node or an aggregator could delete versions and stop every replica

**How it showed.** Findings S1 and K15 of an independent review. With the kit of a node that had never joined, one request deleted saved versions on all replicas, and `audit verify` passed.
Three bytes of garbage stopped every replica, again at each restart. A decision in the last possible term stopped all rounds for good. The kit could also read every model and the audit log. An aggregator's kit could do all of that too.

**The cause.** A node answered any caller with a node's certificate that had not been revoked. Raft never learned who was calling, and logged whatever bytes were proposed.

**The fix.** A node now hears only the present members, and an aggregator only in what its work needs.

| What an aggregator could do | What happens now |
|---|---|
| Lead, vote, or send a snapshot | Raft takes only probes, barriers and proposals from it |
| Propose anything | The leader decodes each command, and [takes only](../../crates/core/ledger/src/round/aggregators.rs) what the aggregator says of itself and of its refusals, and what a site has signed. It checks the signatures again, and gives the entry its own time |
| Fill the audit log with `refused` lines | It keeps to 50 lines a second after a burst of 3,000, and the leader holds it to twice that |
| Help a hostile holder to frame a dealer, by calling a forged share genuine | The leader compares each holder's message with the dealt shares itself. Only replicas examine answers to inquests |
| Fill a replica's disk or memory | Replicas take no models from it. They take files of shares and batches only for an open round, and [only so many](../../crates/apps/coordinator/src/api/aggregator.rs) |
| Stop the unmasking with a short sum, or replace the bytes of another node's batch | Its batches must be as long as an upload, and replace only its own |
| Lie about Raft's terms, its log or other nodes' restarts | [Its replies are checked](../../crates/io/replica/src/peers/distrust.rs) against the request. Only its own restarts are believed. A later term moves the leader on by one term, and only after ten election timeouts in office |
| Give a node a false cluster configuration, or report in another node's name | Only replicas are asked for the configuration, and a report counts only for its sender |

We could not simply ignore an aggregator's later term. An honest one can hear of that term from a candidate that then fails, and would never follow the log again.

An aggregator could still [spoil a sum](spoiled-sum.md) and [record false refusals](false-refusals.md). Later fixes took its batches and its refusals away, and with them the table's limits on those. [A replica that lies can do anything](lying-replica.md).

**The tests.** `cargo test --workspace --test alliance -- spare_kit:: thief::` and `cargo test --workspace --lib distrust`.

**The cost.**

- The leader checks again the signatures of the sites that use an aggregator. That is about 0.25 ms for each such site and round, outside the ledger's lock.
- An operator's act or an answer to an inquest that reaches an aggregator takes one more call, to a replica.
- A replica that stays cut off until every replica that it knows has been replaced or has failed no longer hears the newcomers. Their calls fail with a message that says to list them in its `cluster.toml`.

**The independent attack.** It broke this fix twice with an aggregator's kit: it [had honest sites convicted](aggregator-frames-holders.md), and it [used up a replica's memory and open files](aggregator-fills-memory.md). Both are mended.
By reading, it found no way to replay a holder's message in another round, to be handed the lead, or to make the log fail `audit verify` with a false refusal.
