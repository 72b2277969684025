# `mend-logs` can take a snapshot from a history that a forced start gave up

**This bug is open.** It came with [the mending of a log from another snapshot](bug-logs-damaged-in-different-records.md).

**How it shows.** An independent review found it on real processes. An operator starts the cluster on an old disk with `--trust-disk`, which gives up the entries that this disk lacks. Later most logs lose their snapshots in both files.
If the operator then gives `cluster mend-logs` a folder from before that start too, the command can join one history's snapshot to the other's log, and says that it is mended. The runbook forbids using such a folder.

**The cause.** A snapshot counts if its folder has the same cluster id and its last entry has a fitting id. A forced start keeps the cluster id, and can give other entries the same ids. The command notices that only if both entries are still there.

**Why the mending stays.** Without it, those same logs cannot be mended at all, and the latest versions are lost although the operator did everything right. This bug needs that damage, an earlier forced start and a mistake.

**What a fix needs.** A forced start would have to give the history a new id, which every replica takes on as it is refilled. That changes the peers' protocol, and the bug was found too late to try it.

**The test.** `a_snapshot_is_not_taken_from_a_history_that_a_forced_start_gave_up` in [the store's tests](../crates/io/replica/src/store/tests/repair/other_snapshots.rs) is expected to fail.
