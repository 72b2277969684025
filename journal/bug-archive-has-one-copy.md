# One flipped bit in the archive loses a version

**This bug is open.**

**How it shows.** An independent review found it (P7, K21, C13). After `cluster archive`, no node can serve a version whose file in the archive is damaged, and a backup that was made afterwards lacks it. If no peer answers at the moment of archiving, a folder that only one machine has also passes for a shared one.

**The cause.** The nodes drop a version once one store has it. Nothing checks that copy later, and backups leave archived versions out. Only the peers that are running are asked whether they see the store.

**The planned fix.** A version leaves the nodes only when two checked copies exist elsewhere, and a majority have answered. A read falls back to the second copy, and a backup covers archived versions. Until then, archive only to a store that keeps copies of its own.

**The test.** `test_one_flipped_bit_in_the_archive_loses_no_version` and `test_a_backup_holds_archived_versions` in [`test_open_archive.py`](../python/tests/test_open_archive.py). The unshared folder (C13) was found by reading, and has no test.
