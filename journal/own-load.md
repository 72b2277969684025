# A node's own load is no sickness

**The problem.** With 300 sites and 100M parameters on separate machines, healthy nodes stepped aside six times in three rounds, for 7 to 20 s each (SP-2). The logs showed two causes.

- **The disk.** A wait was excused only by the bytes of calls that were under way. Finished writes leave gigabytes in the page cache, and the next write or sync waits behind them. Nodes flush at different moments, so one soon looked ten times slower than its peers.
- **The link.** A test measured 45.8 Mbit/s while that node was sending 6.9 Gbit/s of first models. A link is the best of three tests, but those could be a second apart, and so within one burst.

## The disk

A wait for the disk now counts as none if it is shorter than the time to write out the last 35 s of writes at 100 MB/s, and at most 15 s. The same goes for an entry of the log, which is on that disk.

| Option | Verdict |
|---|---|
| Add unsynced bytes to those that are under way, at the 20 MB/s that we allow a poor disk | Three gigabytes would excuse a hung disk for 150 s. |
| Track each file's unsynced bytes | It is exact only until the kernel writes them out unasked, and it costs a table on every write. |
| Read the kernel's count of dirty pages | A hung disk keeps its pages dirty, and so would excuse itself. It also counts other programs and disks. |
| **The bytes written lately, with a limit** | Chosen. It needs one counter. A disk that is really slow takes few bytes, and so soon loses its excuse. |

**The cost.** A disk that hangs after 1.5 GB of writes is found after 18 s, where it took 3 s. A node that writes a few megabytes a round has no excuse to speak of. The round's clock still stops by the plain waits.

## The link

No test begins while either end has carried over 12.5 MB/s for its callers in the last two seconds. A result below that speed is dropped if either end was busy by its end.
That rate is the fastest at which a link can be found thin, so a thin link is never busy, however full it is. Our first idea was to skip tests during any transfer, but a thin link always has one.

The count leaves out the calls that a node makes itself, such as its copies of batches. Uploads and downloads are most of a large round.

## What is shown, and what is not

The tests in [`load.rs`](../crates/apps/coordinator/src/health/sickness/load.rs) show both rules and their limits. The scenarios `sick_disks` and `sick_links`, and ten seeds with a sick node, still pass.
**We did not repeat the run of 300 sites,** which needs separate machines, and we could not make a healthy node step aside on one machine. So the gain of about a minute of absence in three rounds is inferred from that run's logs.
