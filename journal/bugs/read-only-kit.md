# A read-only kit could show an older version as the newest

**How it showed** (K28). One command showed version 2. A later one reached a node that was behind, and showed version 1 as the newest.

**The cause.** A command keeps the newest version that it has seen in the kit's folder. If it could not write there, it only warned.

**The fix.** A command first looks whether it may write to the kit's folder and to the records in it. If not, it asks for the status with `current=true`.
The node then answers only once it has all that was committed before the request, so no later command can be given anything older.
If the kit looked writable and the write fails all the same, as on a full disk, the command fails and shows nothing.

**The test** is in [`test_read_only_kits.py`](../../python/tests/test_read_only_kits.py).

**The cost.** With a read-only kit, `status`, `study list` and the `model` commands need a majority of the replicas, and take a round trip or two longer.

**An independent review** read the fix, and saw the test fail with it switched off. Such a kit was [not told of a restore](restore-unnoticed.md), which is mended.
