# Removed nodes could form a second cluster

## How it showed

An independent review (K22) found this among the limits that the documents admitted. We reproduced it in the simulation: three founders are replaced, and are later started on old copies of their data folders, with kits that list only each other, as pinned kits do.
They elected a leader and committed entries beside the real cluster. One such node can also help a replica with an old disk through the recovery gate.

## The cause

Only the log said that a node had been removed, and the log is in the folder that may be emptied or put back.

## The fix

A node that learns of its removal writes `removed.txt` into its kit. A node whose kit has that file stops Raft before it serves its first request, whatever its data folder holds. It still tells callers where the others are.
`cluster restore` refuses such a kit.

A node that never hears of its removal, or whose kit is read-only or is put back too, has no such file. [That part cannot be fixed](copies-of-removed-nodes.md).

## The tests

The script `removed-founders` forks the log with the planted bug `removed-node-votes`, and keeps every promise without it: `cargo test --workspace --test seeds removed_nodes`.
`a_removed_node_keeps_that_in_its_kit_and_says_so_when_it_is_started_on_an_empty_folder` runs real processes.

## The independent attack

It found [a further case](copies-of-removed-nodes.md) of a node that never hears of its removal. It also found that the steps of a restore still offered such a kit for use, and mended them.

## The cost

One small file is written once. The kit of a removed node cannot serve again, even in a cluster that is restored from a backup of the time before its removal.
