# Storing the batches before the seal

**The problem.** Batches lived [only in memory](keeping-uploads.md), so a power cut of all nodes after the seal lost the round, and with it every site's training. At `875819e` that cost one round in
`failover.toml`, two in `small_consortium.toml` and two in `every_attempt.toml`. If the sum had been opened, the retry also came under the retry rule.

**Options.**

| Option | Writes in a full-size round | Does a sealed round always finish? |
|---|---|---|
| Fsync every batch | 9.4 GB, as [measured before](keeping-uploads.md) | Yes |
| Fsync every batch, but only in the retries of a version that lost one (what we had) | none, as a rule | No: each version can lose a round |
| Seal, and write the batches while the holders confirm. If they are lost meanwhile, their sites send the same bytes again | 480 MB | No, see below |
| Close the round, write the batches, and then seal | 480 MB | Yes |

The third was the plan, because it hides the writes behind the confirmation. We did not build it. A holder confirms only one set in a round, which is what keeps a coordinator from opening two sums.
So once the seal is out, the round needs the bytes of every counted site. A site that has gone offline since its upload cannot send them again, and neither can one that has rebooted, since the bytes
are only in its memory. In `failover.toml` six of 300 sites vanish after their upload in every round, so a power cut during the writes would still lose the round almost every time.

**Decision: close, store, seal.** The leader's decision is now `Close`, after which the log takes no batch. Each keeper sees that in its own ledger, writes its batches, and proposes `Stored`.
The entry that puts the last batch on more disks than may be lost also seals the round. Sites hear nothing before that, so the site's side of the protocol is unchanged. If a batch is lost
between the close and the seal, it is voided as before and the round opens again. It can then do without the sites that are gone.

The nodes report through the log, and not in answer to a call from the leader. So a new leader has nothing to repeat, and a copy that is fetched after a keeper's death is stored in the same way.
The disks are the keepers', which are a majority of the replicas unless there are aggregators. Sending each batch to the replicas instead would undo [what aggregators are for](scale-out.md).

A keeper can answer its peers and yet fail to store, because it is cut off from the log or its disk hangs. So when no node has stored anything for 2 s, the replicas copy whatever is still not stored.
Only the deterministic simulation's model of the node exercises that path: 397 of 4,000 seeds took it. A node whose write fails stops, as it does for a model.

**What it costs.** Release builds, on a machine whose load was 150 to 390 on 32 cores, so the times are rough. Each figure is one run.

| | `875819e` | With stored batches |
|---|---|---|
| `flat_out.toml` cut to 12 sites and 8 rounds: disk writes a round, MB | 265, 265 | 745, 744 |
| its median `close_to_saved_s` | 1.6, 1.4 | 1.9, 1.1 |
| `flat_out.toml`: median `close_to_saved_s` | 2.3, 1.9, 2.0 | 3.2, 5.7, 1.6 |
| its median time from the last acceptance to the seal, s | under 0.01 | 0.61, 1.45, 0.45 |
| its disk writes in three rounds, GB | 22.1, 3.9, 5.7 | 11.4, 22.5, 3.0 |
| `small_rounds.toml`: median round, s | 0.22, 0.35 | 0.23, 0.16 |
| its disk writes a round, MB | 5.9, 6.0 | 6.5, 6.9 |

The extra 480 MB are three batches on two disks each, or 2.2% of the bytes uploaded. In the whole of `flat_out.toml` they are hidden by uploads that the busy machine sent to scratch files.
The seal comes about half a second later at full size, and that has yet to be measured on a quiet machine.

**What it gains.** `failover.toml` and `every_attempt.toml` abort no round, and the two power cuts in `small_consortium.toml` each stall it for 3.8 s. `power_cuts.toml` cuts the power at four moments, twice with
the leader's disk lost too, and aborts no round with three replicas, with five, or with three aggregators added. Without its two lost disks, which `875819e` cannot play, it lost three rounds there to the power cuts.

**What is gone, and what stays.** The `lost_a_batch` flag, the second way of keeping batches, and the leader's check that every batch is at hand before it seals are gone. The abort reason `batch_lost` stays, because
every disk that holds a batch can still be lost, one soon after another, and the round must then end. One of 4,000 deterministic seeds got there. The promise checker now counts it as a violation unless more than a minority of disks were lost or out of reach.
