# A stranger can grow the audit log without limit

**This bug is open.**

**How it shows.** An independent review found it (K12). One caller with no credential added 6 lines a second. That is 127 MB a day on every replica, and the log is never shortened. A full disk stops a node, and equal disks fill together.

**The cause.** Each node records strangers' refusals at a fixed pace of two lines a second, for as long as they come.

**The planned fix.** Lengthen the wait between lines while a flood lasts, and meanwhile close strangers' connections without a verdict.

**The test.** `test_a_stranger_that_keeps_calling_soon_stops_adding_audit_lines` in [`test_open_access.py`](../python/tests/test_open_access.py).
