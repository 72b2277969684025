# A read-only kit can show an older version as the newest

**This bug is open.**

**How it shows.** An independent review recorded it (K28). One command shows version 2. A later one reaches a node that is behind, and shows version 1 as the newest.

**The cause.** A command keeps the newest version that it has seen in the kit's folder. If it cannot write there, it only warns.

**The planned fix.** With such a kit, read through a majority of the replicas, or fail.

**The test.** `test_a_read_only_kit_never_shows_an_older_version_as_the_newest` in [`test_open_access.py`](../python/tests/test_open_access.py).
