# The step from format 8 to format 9

## The problem

Many fixes of release 0.5.0 change what an entry of the log does, and what the ledger keeps. A node of 0.4.0 may have been killed with any tail of entries that it has not applied, and sites hold receipts for the exact bytes of the audit lines that those entries make. So an old entry must apply as it did, even where a new rule would refuse it.

## The options

| Option | Why not, or why |
|---|---|
| Freeze 0.4.0's ledger in a crate, as [the last migration](migration.md) did | That cost 14,334 lines, an offline command and every open round. Not built. |
| Stop the cluster cleanly, and convert its snapshot | A killed cluster has no snapshot of its last entries. Not built. |
| **One logged entry that begins the new rules** | Chosen. A node starts on an old folder as it is, and open rounds go on. |

## How it works

Entries keep their bytes, and only gain variants. A rule that has changed asks for the ledger's format, and the verifier does the same at the line `upgraded`.

Postcard has no optional fields, so a field that format 9 adds is a `Since9`, which takes no bytes in a snapshot of format 8. Serde cannot pass the format down to a nested field, so a thread-local value does. The alternative was a second section at the snapshot's end, which each part of the study would have had to fill and empty by hand.

Two replicas may begin their replay at different snapshots, so whatever old entries write to new fields can differ between them. The upgrade therefore first passes the ledger through its own old snapshot, which empties those fields. This is cheaper than guarding each write, and cannot be forgotten.

`wardround migrate` still converts 0.2.0 and 0.3.0 to format 8, byte for byte as 0.4.0 did, and the same entry follows. So a node that is migrated late agrees with peers that 0.4.0 migrated.

## How we check it

We recorded the entries that 0.4.0's own ledger tests apply, with the hash of the snapshot that its ledger makes of them. 470 such logs, each of under 150 kB, take 1.8 MB and replay in four seconds. The snapshot holds the audit tree's root, so one changed line fails the test. A second test upgrades each log from two different snapshots, and compares the results.

## What it costs

A node marks its folder as format 9 when it starts, since 0.4.0 would take the new entry for damage. So a node cannot go back to 0.4.0 on the same folder, even if the others were never upgraded.
