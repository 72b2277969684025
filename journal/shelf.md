# Finished studies lie on a shelf

**The problem.** A node compacts its log after each round, in order to erase the released shares. That wrote the whole ledger to both files of the log, with 7 to 9 kB for each finished study. [Spacing the snapshots out](snapshot-pace.md) limited the rate, but a round that was longer than the pause still wrote everything.

**The decision.** The ledger tells the log's store which bytes of a snapshot seldom change: the roster and the finished studies. From 64 KiB on, the store keeps those in two files of their own, the *shelf*, named by their checksum. It writes them only when they change. In memory, in backups and between peers a snapshot is whole, as before.

These are the bytes that a node wrote for each version of a tiny study whose rounds take 4 s, in one run each. The last column is the same program with the shelf switched off.

| | No finished study | 100 finished | 100 finished, without the shelf |
|---|--:|--:|--:|
| Written for a version | 757 kB | 794 kB | 2,242 kB |
| One file of the log | 303 kB | 311 kB | 1,044 kB |

Each round also copied the whole ledger in memory, which took the leader 1.9 ms with 41 studies. Copies now share the studies that they do not change.

**The other option** was a file of finished studies that the ledger itself names. That needs copies at peers, a place in backups, and a way back for a study that is amended. The shelf needs none of them, because only the disk knows of it.

**What remains.**

- The whole shelf is written again when a study finishes or changes, or the roster does. So the cost moved from each round to each study.
- A snapshot is still encoded and hashed whole, in memory. So a large shelf still lengthens the pause between snapshots, by an eighth of what it did.
- A snapshot that comes from the leader is written whole, until the node makes its own.
- The ledgers of the deterministic simulation are too small for a shelf. Only the store's own tests damage one, or cut the power while one is written.
