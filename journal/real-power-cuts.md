# The chunk store under real power cuts

## The question

Does a study of 20M parameters keep every promise, and every saved step stay right, when the nodes' machines lose power at the upload peak and during the save, one at a time and all at once, and when the network between them is cut?

One machine cannot tell us. Its power losses are our own model of a file system, which undoes only the writes that went through our own disk interface, and its partitions are our own proxies.
Three replicas need a kernel and a disk each, and the sites and the record need one that stays up. So four machines are the fewest that can answer it.

## The answer

**It does.** Two runs of `scenarios/real_faults.toml` each saved 40 versions under FedAdam, through 21 power cuts and 6 partitions in all. No round was aborted, every site was counted in every version, and nobody had to step in.
The checker found no violation, all replicas served the same bytes for every version, and the largest error of a step was 4.0e-4, against a limit of 1e-3.

The first run, of `f02396cb`, found one bug. The second, of `3f2ed1fa`, came after its fix and after [that for full disks](soak.md#what-it-found).

## The conditions

Three virtual machines with 4 AMD EPYC cores ran a node each, on ext4. One with 8 cores ran the eight sites, a reader and the simulator. We used the optimized test build, with its assertions, and set the clocks to within a millisecond.

- **A power cut** killed the node without closing its connections, and dropped the file system's unsynced writes. The kernel kept running, so we removed the node's witness and emptied the page cache before we started it again, 3 s later.
- **Such a cut is gentler than the worst.** It tears no block of 4 KiB, and any sync saves all new names. A missing sync of a folder could therefore go unnoticed here. The simulator's own disk covers that.
- **A script followed the record,** and set each fault off when four sites had begun to upload, or when the holders had released their shares. The fault took up to a second to arrive, so we read its true moment from the audit log afterwards.
- **The traffic went through tunnels** that share the cores, so the times are rough.

## The figures

A round without a fault took about 5.3 s. Each figure is the length of one round that a fault hit. A star marks a fault on the leader.

| Fault | Moment | First run, s | Second run, s |
|---|---|---|---|
| One node loses power | Upload peak | 5.2, 8.2, 8.3* | 9.6*, 8.5*, 8.2 |
| | Save | 6.7, 7.5*, 7.9* | 6.4*, 7.0*, 5.7 |
| All lose power | Upload peak | 10.0 | 12.5, 9.9 |
| | Save | 10.8, 12.0 | 11.4, 11.2 |
| | Under a second after a save | 12.8 | 14.4 |
| One node is cut off from its peers for 15 s | Upload peak | 6.4* | |
| The same in one direction | Save | | 6.1 |
| The same, and from the sites too | Save, and then upload peak | 7.5* | 10.4 |
| Each node is alone for 15 s | Save, and then upload peak | 21.9 | 20.4 |
| Each node in turn is stopped and started | Upload peak | 6.3, 6.3 | 6.4, 5.7, 5.4 |

In a round with a power cut at the peak, the sites sent 1.03 to 1.24 times their uploads' bytes. With a rolling restart they sent at most 1.01 times as many.

## The bug

After all nodes had lost power at the peak, they logged five errors that said that a file "is damaged, so it is dropped". Those were unfinished uploads, whose chunks' hashes had reached the disk while some of their bytes had not.
A node cuts such a file back to its last good chunk before it adds to it. But it did not do so before it sent the file to a peer, to which the site had moved. It then found the torn chunk, dropped the whole file and raised a false alarm about its disk.

No simulated power loss had shown this, because our disk undoes *all* unsynced writes, where a real one keeps some. A node now checks the file in both cases, and the second run logged no error.
The test is `an_upload_whose_end_a_power_cut_has_torn_goes_on_at_another_node_and_raises_no_alarm`, which failed before the fix.
