# One missing store of the archive kept every node from starting

**Who found it.** An independent test of the operator's tools (S6). A test of the fix found that it missed a path with `..` (QD4).

**How it showed.** One of the archive's two folders was not mounted. Running nodes outlasted that, but each one that restarted exited, so a power cut stopped all studies. A running node could also make the folder again, on its own disk, and count that as the second copy.

**The cause.** The library refuses to open a folder that is missing, and makes one when it writes.

**The fix.** A node warns, starts, and uses the folder once it is back. It writes only into a folder that exists.

**The test.** `test_nodes_start_while_one_store_is_away_and_use_it_once_it_is_back` in [`test_archive.py`](../../python/tests/test_archive.py).

**The cost.** A mistyped folder now shows as a warning at the start, and as an error only in `cluster archive`. An empty mount point still passes for the store, so name a folder inside the mount.
