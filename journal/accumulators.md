# Teams take turns, and are added up in memory

## The problem

[More memory](upload-memory.md) cut the nodes' writes only in a study of one team, and only with 4 GiB. Under teams, two uploads of every three were [parked](parking.md) on the disk.
With the 640 MiB of a node that shares its machine, every upload over 128 MiB was written as well. On separate machines, 300 sites made the nodes write about one byte for each that they received, at over half of what their disks could do. A fifth of the uploads were those of a dropout's mates.

The goals were 0.5 bytes written for each byte uploaded, scratch space that does not grow with the sites, and 3 s for a node's death.

## The options

| Option | Verdict |
|---|---|
| Park each upload on the disk | It is what we had. The last commit with it is "site: count a quick study's bytes against the paced rate". |
| Park in memory, and change nothing else | Not built alone. Mates arrive in any order and at any node, so up to two thirds of a round wait at once. |
| Add each chunk to its team's accumulator as it arrives (SP-4) | Not built. See below. |
| **Let teams take turns, verify each upload whole, and then add it to an accumulator** | Chosen. |

Adding chunks as they arrive needs memory for one upload for each team in flight, where we need three. But half an upload cannot be taken out again. So a site that moves to another node, or sends one wrong chunk, makes its mates start over, and in a study of one team all the sites of that node. It also needs the chunks' hashes in each offer, and gives up standby copies.
By arithmetic it wins only in a narrow band. With 4 GiB and uploads of 210 MB, ours fills a node's 2.5 Gbit/s from sites of about 170 Mbit/s, and that one from about 50. Below those rates both write every byte.

## The design

- **`UploadPath::Queued`** is chosen if a node's share of a round would fill half its memory. Other rounds are as before, except that a parked upload stays in memory until that is wanted.
- **A team begins when all its sites have offered a proven upload.** The first by name takes the first node with room, and the others are sent on until they reach it. The nodes' reports say where each upload is. We first planned a fixed node for each team, but a node that is slow or has restarted would then set the round's pace.
- **An early upload** gets the memory that whole teams leave. If its mates are still training and no team waits, it comes in and may be written, since an idle link costs more than a write. That ends at 4 GiB on a node's disk, except for a site that says that its link is slow (BA7).
- **An offer that is held back for a missing mate is logged as parked.** Otherwise its site would be counted as a defaulter. So a dropout's mates are often never sent.
- **An accumulator is made anew** from its parts by the code that makes batches, with the same checks. So it has chunk hashes, can be written out, and its metrics are added twice. Adding in place would save two hashes and a copy for each addition, and leave it unguarded for up to 20 s.
- **The node's accumulator becomes a batch** at 2 GiB of uploads (6 to 16 of them), or at a third of what the round still owes the node if that is more, or after 20 s. By that rule a node with 9, 100 and 1,000 uploads makes 1, 8 and 16 sums. The limit of 20 s adds one sum for each 20 s of a longer round.

## The figures

All are release builds with the default 640 MiB, from before the shorter encoding and the ring rows. "Parking" is the code before this change.
The first three loads are single runs on four busy cores, so only their bytes can be compared.

| Load | | Written | For each byte uploaded | Peak scratch | Peak memory |
|---|---|--:|--:|--:|--:|
| `many_large_uploads --teams`, which is one team | Parking | 13.6 GB | 1.41 | 2.6 GB | 0.4 GB |
| | Accumulators | 4.1 GB | **0.43**, or 0.27 without the models | 0.5 GB | 1.0 GB |
| The same in ten teams, with a quorum of 18 | Accumulators | 3.6 GB | **0.38** | 0.4 GB | 1.0 GB |
| Thin links: two rounds of `scaled_rush` under teams, with the leader killed | Parking; 64 and 67 sites counted | 5.6 GB | | 0.7 GB | 0.7 GB |
| | Accumulators; 67 and 73 counted | 2.7 GB | | 0.2 GB | 0.9 GB |

[`many_large_teams`](../scenarios/many_large_teams.toml) has 60 sites with dropouts, and nodes on 1 Gbit/s. It ran three times in turn on 32 quiet cores, with no violation and no aborted round.

| | Version 1, s | Version 2, s | Version 3, in which the leader dies, s | Written, GB | Peak scratch, GB |
|---|---|---|---|---|---|
| Parking | 43.4, 43.2, 43.3 | 21.2, 23.1, 25.5 | 24.8, 25.3, 27.1 | 12.8, 12.4, 11.9 | 1.4, 1.8, 1.5 |
| Accumulators | 43.3, 43.2, 43.3 | 25.0, 26.9, 26.9 | 29.6, 29.9, 29.5 | 5.2, 5.4, 4.8 | 1.5, 1.2, 0.9 |

**There the accumulators write 58% less, but a round is 16% longer.** We expected no loss. The likely cause is that most sites now send only once they have their proof, and the 60 proofs took some seconds on the shared cores, while the links stood idle. Ring rows make that wait several times shorter.
We have neither isolated the cause nor measured it again with ring rows. We kept the accumulators because the disk was about to bind on separate machines, and that choice needs the run with 300 sites.

The version with the death took 2.6 to 4.6 s longer than the one before, and 1.6 to 3.6 s with parking. It also counted three more sites, so those are not the death's cost alone. The goal of 3 s is not shown.

Aggregators do not use the queue. With 90 sites in 30 teams and nodes on 30 Mbit/s, six of them shortened two versions from 126.7 and 90.7 s to 94.0 and 67.4 s. That gain of 1.35 is from one run of each on overloaded cores, against 1.6 [before](aggregators-take-whole-teams.md).

## What it costs, and what is left

- **Writes still grow slowly with the sites.** A fixed number of sums would make a node's death cost a fixed part of the round, and we chose between the two.
- **Slow links are still written,** and need scratch space for all that arrive at once. A node takes its links for slow if less than 100 MiB a second reach its memory. So a node whose own link has 1 Gbit/s writes more than it should.
- **A site can have an accumulator dropped,** by sending its upload to two nodes or withdrawing. The others in it have no receipt yet, and send again. That node then adds up only mates for the rest of the round.
- A parked upload in memory does not outlast its node's crash, so its site sends it again.
- `make test` reaches the queue in the deterministic simulation, where every third round takes it. [`queued_uploads`](../scenarios/queued_uploads.toml) reaches it with real processes.

## A stall that separate machines found

With 300 sites, every round stood still for 25 to 30 s before its seal. The scheduler took each parked upload to be at a node, and so waited for it although its site was gone. But an offer that was held back is parked too, and some of those sites dropped out in mid-upload.
The leader now tells the scheduler which of them no node has verified. A test of the scheduler shows that, and the full size was not run again before this was written. This stall may also be part of the 16% above.

Such a site also escaped its miss, so a round that lacked its team could fail again and again with nobody named. The log now tells a held offer from a verified upload. A held site is excused only while a mate is missing.

## A slow node that filled its disk

In the first run with 100M parameters, one node's disk grew by 16 GB. Its meter shows that other tenants took 3 to 5 of its 8 cores meanwhile, and the record shows that it had 84 uploads under way at 5 MB/s each. The other nodes had about ten, at 20 to 100 MB/s.
Less than 100 MiB a second reached its memory, so it took the sites' links for slow, and began further uploads on its disk. Each of those slowed the ones in memory, and the only limit was 128 uploads, or 32 GB. The other two nodes grew by 10 GB. Their limit for early uploads did not count those that were still in memory or arriving.

A node now begins at most 3 GiB on its disk, and takes early uploads only while it has under 4 GiB in all. A site that says that its link is slow is exempt, as before. We also weighed comparing each upload's pace with its site's speed test. But the node times that test, so a slow node would spoil both figures.
No small test reaches these limits. [A run with a starved node](where-the-time-goes.md#a-starved-node) does.

## A bug that the simulation found

Parking believed only the peers that a node hears. With mates at two followers whose link was broken, each waited for the other until the link was mended (seed 4,000,000,049). Reports now say whom a node hears. A node that has missed a working replica for 2 s goes by the log alone.
