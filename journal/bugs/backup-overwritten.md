# A routine backup overwrote the only backup with an empty cluster

## How it showed

An independent review (C2) lost all three disks, and the nodes restarted on empty folders and formed a new cluster. The nightly `cluster backup` into the usual folder then succeeded with "0 versions".
The ledger, the optimizer state and the audit log of the only backup were gone, in the very disaster that it was kept for.

## The cause

The command replaced the folder's files without looking at them.

## The fix

Before it changes anything, the command checks that the new audit log begins with the lines that the earlier backup's ledger names, and that the new ledger is not the older of the two. If not, it fails and says what to do.
If the earlier ledger cannot be read, the new log must begin with all of the earlier `audit.jsonl`. So a cluster still mends its own backup, and no other cluster replaces what is left of it.
The command now also checks that the audit log which it fetched is the one that its ledger names, where it used to compare only their lengths.

The check goes by history and not by the cluster id. A cluster that was restored from this backup may go on using the folder, and one that has gone back under the same id may not.

## The test

`a_backup_is_not_replaced_by_that_of_a_cluster_which_lacks_its_history`, in `cargo test --workspace --test alliance folders::`, failed before the fix.

## The independent attack

The review's script showed nothing in ten runs. A folder that release 0.2.0 had filled was still continued after a restore from it, after the upgrade, and after `cluster finish-upgrade`. The attack found no way round the check.

## The cost

Each backup reads its audit log twice more.
