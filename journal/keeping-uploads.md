# Keeping accepted uploads

**The problem.** A receipt promises that an update outlives any minority of nodes. A full-size round brings 21.6 GB of them, and a node may use 2 GB.

**Options.** Commit `61ab0b8` has all three, chosen by `WARDROUND_KEEP`; `f5414f5` removed the losers.

- `uploads`: each upload is fsynced on two nodes. Nothing reads them back, so this flatters the design.
- `fsync`: uploads are added into batches, and each batch is fsynced on two nodes.
- `memory`: the same batches, in two nodes' memory only.

One round of `flat_out.toml`, on 32 quiet cores whose disk writes 2 GB/s:

| | `uploads` (one run) | `fsync` | `memory` |
|---|---|---|---|
| round, s | 52.2 | 12.3, 12.4, 13.0 | 12.1, 11.4, and 46.4 with an abort |
| disk writes, MB | 43,895 | 9,562, 9,403, 9,404 | 446, 443, 492 |
| as a share of the bytes uploaded | 2.03 | 0.44 | 0.02 |
| nodes' CPU-s | 380 | 99, 101, 102 | 96, 99, and 197 with the abort |
| a node's peak memory, MB | 3,054 | 1,737 to 1,751 | 1,739 to 1,881 |

The abort came in the first run on a fresh machine, and its cause was not recorded. `flat_out` has no site to spare, so one that is late for the cohort is enough.

`failover.toml` has a small model, and its last round cuts the power of all nodes just after the seal. One run each, on a machine far too busy for times to mean anything:

| | `uploads` | `fsync` | `memory` |
|---|---|---|---|
| promises broken | 0 | 0 | 0 |
| rounds aborted | 1 (nothing reads them back) | 0 | 1 |
| disk writes, MB | 2,920 | 701 | 971 |
| nodes' CPU-s | 53 | 30 | 33 |

Here the log's own writes outweigh the batches, and `memory` ran one more round.

**Decision: memory.** We expected fsync to be slow, and on this disk it costs only about 5% of a round. But it writes 21 times as much, four times the target of a tenth, and on a disk
of 0.37 GB/s those writes alone would take 25 s, or 8 s with a disk for each node. All that it buys is one round when both keepers of a batch fail together after the seal. That is a majority
of three replicas, for which our requirements allow an abort. Before the seal, the sites just send again. Saved models and the log are always fsynced.

## Cumulative batches, one for each node

A node adds new uploads to its last accepted sum, and the new batch supersedes that one. So a node holds its own sum and a neighbour's, each twice while the next is on its way, whether
the round has 30 sites or 3,000. Separate batches would have been simpler, but the round above made about 56 of them: 9 GB with their copies. One batch is under way at a time and takes
all that became whole meanwhile, so batches grow with the load by themselves. The price is that losing both copies loses all of a node's sites, not a few.

## Staged bytes instead of reservations

By the time a batch reaches the log, one member may be late, revoked or accepted elsewhere, and a sum cannot be split. Reserving each member in the log first would cost an entry for each upload,
fencing against a node that wakes with a stale reservation, and a timeout before its site could go elsewhere. We did not build that. Instead the log takes the whole batch or none of it, and the node
keeps the members' bytes until it knows. If the batch is turned down, it adds the others again without the offender. The price is that an upload holds its memory for one copy and one commit longer.

## A version that has lost a batch

"One round" above assumed that the failure comes once. If both keepers fail after the seal in every attempt (`rounds = [a, b]` in a scenario, or a crash that unmasking itself sets off), no version is
ever saved: `wardround sim --any 76` lost ten rounds running. So after a `batch_lost` abort, that version's retries also fsync their batches, and a node reads them back as it starts. Other rounds write nothing.

This fallback has since been deleted: every round now [stores its last batches before the seal](storing-before-the-seal.md).

The decision itself was reversed in release 0.3.0. A restart of all nodes voided receipts, so [every batch is now written before them](bugs/accepted-updates-lost.md).
