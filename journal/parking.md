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
| Aggregators | They take no uploads of a round that parks. | Having them take whole teams, which is not built. |

A round parks only if it invites several teams. An upload that is stored as a batch by itself is not parked, unless its copies lag, since it then goes into a sum.

The scheduler sees a parked site as having delivered, even if it is offline. It does not close while a team is partly accepted and the rest is parked, because that would void a sum. The agent stops timing its link when its upload is parked, and does not warn that it was too late.

## The figures

With parking, the same scenarios voided nothing and aborted no round.

## What remains

- `LeaveOut` still voids other teams' uploads in three cases. A parked upload is lost together with its site after a mate was accepted. A site withdraws or is revoked between its team's release and its own acceptance, which a hostile site could aim for. Or a disk was too full to park.
- In a small round with several teams, parking adds one commit before the batch. Its cost was not measured.
- The simulator's moment `uploads:N` now counts parked uploads too. It holds back the uploads that could complete a quorum, so N receipts might never have come.
