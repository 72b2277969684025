# Five ways in which milestones failed

**These bugs are fixed.** Release 0.4.0 has them, and 0.5.0 the one at the end. Independent tests of the storage (L6, L8) and of the operator's tools (O19) found three, and [the journal](unmounted-volumes.md) had admitted the others (K4).

| How it showed | The cause | The fix |
|---|---|---|
| With no volume mounted, the nodes founded a second cluster, signed a second audit log and overwrote their milestones (L6). | A milestone of another cluster id meant nothing. | One kit that has confirmed something forbids a founding. Folders from before a restore also wait if more kits name another cluster than theirs. `accept-loss` overrules both. |
| One flipped bit in one milestone kept every restarting node out (L8). | It had no checksum, and peers believed it. | It has one. A damaged file is mended from memory. Failing that it counts like another cluster's, so it forbids a founding, and needs one sound kit beside it. |
| An older `milestone.json` of the same boot passed for exact (K4). | Exactness was judged by a boot id inside the file. | Each note is also written beside the log's witness, in memory. Only that copy is exact, and it wins over an older file. The boot id is gone. |
| A forced start could not be undone once it had logged a line (O19). | The kits then held the forced history's higher term. | A milestone also keeps the place that was reached before the latest forced start. With `--trust-disk`, logs from before that start need only reach that place. |
| Nodes whose kits had always been read-only founded a second cluster when no volume was mounted (K4). | No kit had recorded the first. | A founding needs one kit that can record it, or else `accept-loss`. Every founder must answer, so that one kit forbids the next. |

**Options that we dropped.** Letting `--trust-disk` discard any milestone of a later history is shorter. But after one harmless forced start, the kits would then have let through every older copy of a disk, for good.
Treating a damaged file as missing would let a single replica found a new cluster on an unmounted volume. Letting *any* foreign kit object to running folders would stop a restored cluster whose slowest node was killed before its first start.

**A false alarm went with it.** In an ordinary restore, the last node to start often logged an error that advised `accept-loss`. It saw the second node, which was still copying, as part of an emptied majority. It still waits for that copy, but now in silence.

**The cost.** Starting from nothing needs `accept-loss` if the kits are used, or are all read-only. The shipped deployments have writable kits, and a cluster that already runs needs no step. Two empty folders follow a survivor by themselves only if the witness's folder has outlasted the node, so a container needs `RUNTIME_DIRECTORY` on the host's tmpfs, and `--data` must keep its path. Each entry with an audit line costs one more write to memory.

**Kits that are copied afresh.** With those and no volume, release 0.5.0 founded a second cluster. We had argued that no step could help, since the machines could be put back to just after it. That holds only for a step that leaves a file. Now [only an operator founds a cluster](../founding.md), and nodes keep the order in memory. `test_nodes_whose_kits_are_put_back_to_before_the_first_start_found_no_second_cluster` passes.

**What no rule can tell.** All kits and disks may go back together to a moment after the founding, as with snapshots of whole machines. Compare two runs. In one, the machines lose power at that moment and start again. In the other, they first run on, and are then put back.
Every node has the same bytes in both runs, and hears only the others. The nodes must go on in the first, so they do in the second. The README lists this as [old copies of a whole cluster](copies-of-removed-nodes.md).
Such nodes [begin a history of their own](restored-machines-reuse-ids.md), so that the two logs are never joined. [Asking the sites](copies-of-removed-nodes.md#asking-the-sites-does-not-close-it) would not stop them.

**The tests.** [`milestone/tests.rs`](../../crates/apps/coordinator/src/startup/milestone/tests.rs) flips every bit and has each rule. `test_with_no_volume_mounted_the_nodes_found_no_second_cluster`, `test_nodes_whose_kits_were_never_writable_found_no_second_cluster` and `test_a_forced_start_is_undone_as_the_runbook_says_even_after_it_has_logged_something` use real nodes.
