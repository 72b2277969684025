# A team's uploads wait for each other at the nodes

## The problem

A seal takes only whole teams, and an upload cannot be taken out of a sum. The leader therefore voided every batch that held an upload whose mate had failed. Each node keeps one running sum, so that was nearly every batch.
In `scaled_rush --teams`, 125, 103 and 140 acceptances were voided in three rounds that counted 61, 64 and 65 sites. So most sites sent their upload two or three times. Sites that had left after their receipt could not send again, which broke further teams. In `smoke --teams` that aborted five rounds of ten.

## The design

A node that has verified an upload logs `Command::Park`, and adds the upload to a sum only when all its mates are parked or accepted. Meanwhile the upload is on its disk, and takes no part in the queue for room. Any replica answers an offer of it with `Parked`, after holding the offer for two seconds. The seal logs the parked uploads as `left_out`.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do mates wait? | At whichever node each reached | At one node, or at the sites: a fast site offers at the end of the time box, so its slow mate would begin its transfer only then. Neither was built. |
| How do nodes know of it? | One entry in the log for each upload | The nodes' reports alone. The scheduler, the status, the refusal after the seal and each site's record would all have needed a second source. |
| What if the parking node has died since? | A mate counts only while a working node reports its hash. Once one of a team is accepted, the rest follow. | The log alone, which would accept the mates of a lost upload. |
| Is a parked upload synced or copied? | No. Nothing is promised before the receipt, and its site sends it again. A stopping node hands it on like any upload under way. | A copy doubles the bytes between nodes, to spare one transfer after a rare death. |
| What if the disk is full? | The upload is added at once, as before. So are all parked ones when an offer finds no room. | Waiting, which deadlocks when parked uploads take the room that their mates need. |
| Aggregators | [They take whole teams](aggregators-take-whole-teams.md), which was built later. | Sending every site to the replicas, as at first. |

A round parks only if it invites several teams. An upload that is stored as a batch by itself is not parked, unless its copies lag, since it then goes into a sum.

The scheduler sees a parked site as having delivered, even if it is offline. It does not close while a team is partly accepted and the rest is parked, because that would void a sum. The agent stops timing its link when its upload is parked, and does not warn that it was too late.

## The figures

These are `scaled_rush` on eight cores, in the order in which they were run. The leader is killed in the third round, after 45 uploads. The build had the tests' optimization. Other work kept every core busy throughout, and not evenly.

| Run | Seconds for each round | In all | Sites counted | Acceptances voided | Uploaded |
|---|---|--:|---|--:|--:|
| Teams, without parking | 136, 122, 153 | 411 s | 61, 64, 65 | 368 | 11.1 GB |
| Teams | 72.0, 69.7, 68.8 | 211 s | 67, 73, 69 | 0 | 5.4 GB |
| Teams of one | 67.9, 65.0, 83.6 | 217 s | 82, 82, 82 | 0 | 5.2 GB |
| Teams | 90.5, 67.2, 64.4 | 222 s | 67, 71, 69 | 0 | 5.2 GB |
| Teams of one | 80.6, 74.1, 69.5 | 224 s | 82, 82, 82 | 0 | 5.1 GB |

A further run with teams was given up in its second round, when something else filled the disk. No other run aborted a round or needed an operator. The quorum is 54 with teams, and 60 without. Each seal with teams left 10 to 16 parked uploads out.

The goal was rounds at most 5% longer than with teams of one. The totals meet it, but **these runs cannot resolve 5%,** since like rounds differ by a quarter. In the first pair, the two rounds without a fault were 6% and 7% longer with teams. Measure it again on a quiet machine.
In that run's first two rounds, the seal came within about a second of both the quorum and the last counted byte. So the time goes to waiting for 18 whole teams, and not to parking.

`smoke --teams` took 135 s without parking, with five aborts and 170 voided acceptances. With it, it took 31 s and had neither. The deterministic simulation's first 60 seeds with teams keep every promise, and 40 of them park an upload.

### Measured again

The machine was no quieter, with a load of 100 to 450 on 32 cores. So each pair ran side by side on the same four cores, with a quarter of the model and of each link. The leader is killed in the third round.

| Pair | Teams, s | Teams of one, s | Ratio of the totals |
|---|---|---|--:|
| 1 | 91.7, 75.2, 71.9 | 91.0, 76.1, 72.1 | 1.00 |
| 2 | 79.2, 87.4, 63.6 | 79.0, 87.5, 65.4 | 0.99 |
| 3 | 75.8, 70.8, 65.7 | 75.4, 66.1, 78.5 | 0.96 |

Eight of the nine rounds were within the goal, and one was 7% longer. No run aborted a round, or had the root sign anything. The load made every round up to half longer than its time box, which could hide a small difference. So the goal is met at this size, and not shown at the full one. One run with teams at full size took 94.5, 73.1 and 79.1 s, and needed no operator either.
**The price was in the records.** Teams counted 35 to 39% of them in the first version and 81 to 94% in the others, against 99% or more with teams of one.

## What remains

- `LeaveOut` still voids other teams' uploads in three cases. A parked upload is lost together with its site after a mate was accepted. A site withdraws or is revoked between its team's release and its own acceptance, which a hostile site could aim for. Or a disk was too full to park.
- In a small round with several teams, parking adds one commit before the batch. Its cost was not measured.
- The simulator's moment `uploads:N` now counts parked uploads too. It holds back the uploads that could complete a quorum, so N receipts might never have come.
- Of 15 fault scenarios played with `--teams`, ten passed at once. [The other five](scenarios-keep-their-meaning.md) are explained.
