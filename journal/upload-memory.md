# Long uploads stay in memory, and share their sums

**The problem.** With 300 sites and 100M parameters, the nodes received 95 GB in a round and wrote 127 GB (SP-1). Uploads had 640 MiB on any machine, and one stays in memory only if five fit. So every upload above 128 MiB went to the disk.
The goal was 0.5 bytes written for each byte uploaded, apart from the models, in [`many_large_uploads.toml`](../scenarios/many_large_uploads.toml).

## What each change gains

That scenario uploads 9.6 GB in two rounds, and its three models take 1.6 GB on the replicas. These are single runs on four cores of a shared machine, with the tests' optimization. The nodes shared the machine, so we gave each 4 GiB by the variable, which is what a machine of 32 GiB gives.

| | Written | For each byte | Without the models | Between nodes | Peak scratch | Peak memory | Nodes' CPU | Close to save |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 23.2 GB | 2.41 | 2.25 | 7.1 GB | 2.6 GB | 0.4 GB | 140 s | 5.6 and 4.4 s |
| More memory, and a first rule for waiting | 12.1 GB | 1.26 | 1.09 | 6.3 GB | 0.7 GB | 2.7 GB | 107 s | 4.4 and 3.4 s |
| More memory, and the rule below | 4.1 GB | **0.43** | **0.27** | 2.3 GB | 0.5 GB | 2.7 GB | 72 s | 4.7 and 3.6 s |

The finding had 1.63 before, and 0.74 with more memory alone, on eleven cores. On four, the sites finish their proofs one by one, so the sums were smaller still.
The wait alone was measured on a copy with 5.5M parameters, whose uploads fit in 640 MiB. It took 1.65 to 0.37, models included, and a round from 16.3 and 14.4 s to 14.9 and 13.9 s.

## The memory

Uploads get an eighth of the machine or a quarter of the container's limit, and never less than before.

- The finding proposed a quarter of the machine. But five nodes in containers on one host cannot tell that they share it. And on a machine of 32 GiB it would pass the goal of 8 GB for a node.
- Nodes on loopback or on one host keep 640 MiB. Dividing the machine among them would not be safe, because tests run dozens of clusters at once and `dev` runs the trainers beside them. It would also make tests depend on the machine.
- We did not go by the memory that is free. All nodes would claim it in the same moment, before any had filled it.

## The wait

A sum is written at two nodes, so `k` uploads in it cost `2/k` each. A long upload now waits while the round still needs an upload that no node has in full. It goes on when the waiting uploads fill half the memory or number 16, or after a twentieth of the box and at most 20 s.
This replaces, for long uploads, the rest that a node took after a sum while sites were training.

Our first rule waited only while most of the node's own uploads were still arriving. We did not measure it apart from the memory, but by the bytes between the nodes, the sums still had only about two uploads. An upload whose words are there looks idle while its site proves.

**The cost.** Receipts come later. If a node dies, the sites of its waiting uploads send them again, which is at most half its memory or 16 uploads. We did not measure that. The last sum is also larger, and the nodes may take 0.3 s to hear that the last upload has come.

## What is left

[Accumulators](accumulators.md) have since replaced the rule for the wait, and mended the first of these.

- **Teams.** That scenario needs all its sites, so nothing is parked. An upload that [waits for its mates](parking.md) is still written, which is about two of every three in teams of three. So the goal is not met under teams. Parking in memory while there is room would be the next step.
- Uploads over thin links still go to the disk, as they should.
- We did not run 300 sites on separate machines.
