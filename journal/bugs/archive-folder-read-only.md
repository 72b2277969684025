# The documented archive folder was read-only for the node's service

**How it showed** (O8). An independent review followed the guides under systemd. `cluster archive` failed with "Read-only file system".

**The cause.** The unit has `ProtectSystem=strict`, and had no `ReadWritePaths`.

**The fix.** The unit lists the two documented folders, each with a dash, so that it also starts on a machine without them. It starts after remote file systems are mounted. The unit and [the guide](../../docs/operations.md#archive-old-versions) say what to change for other folders.

**The test** is `test_the_nodes_unit_lets_it_write_to_the_documented_archive_folders` in [`test_archive.py`](../../python/tests/test_archive.py). It only reads the unit and the guide.

**The cost** is none.
