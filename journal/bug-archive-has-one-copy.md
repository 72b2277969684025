# One flipped bit in the archive lost a version

**How it showed** (P7, K21, C13). After `cluster archive`, no node could serve a version whose file in the archive was damaged, and a backup that was made afterwards lacked it. If no peer answered at the moment of archiving, a folder that only one machine had also passed for a shared one.

**The cause.** The nodes dropped a version once one store had it. Nothing checked that copy later, and backups left archived versions out. Only the peers that were running were asked whether they saw the store.

**The fix.**

- The archive has two stores, `--archive` and `--second-archive`. A version leaves the nodes only when it has been read back from both, and a majority of the replicas find it in both. A probe file shows whether the two are one store under two names.
- A node checks a copy before it sends it, and otherwise takes the other. A lost copy is made again when a read finds that, and by a weekly check on the leader.
- A backup holds the archived versions. They are fetched after the ledger is written, so that an archive in trouble fails the command and still leaves a backup that can be restored.

`cluster restore` does not put archived versions on the node, whose disk may be too small for them. If the archive is lost too, [one line](../docs/operations.md#archive-old-versions) fills a store from the backup.

**The tests** are in [`test_archive.py`](../python/tests/test_archive.py). That of the peers that are away is in [`test_slow_archive.py`](../python/tests/test_slow_archive.py), since it needs a store that it can hold up.

**The cost.** Archiving needs a second store, and twice the space. A node that has only one still reads from it. Backups grow by the archive's size. A download reads its copy twice, and each weekly check reads both stores.

**An independent review** switched off the second read, the mending and the weekly check, and a test failed for each. It found two flaws, which are mended and have tests in `test_archive.py`. A copy that gave an I/O error, as a bad sector does, was never made again. And `cluster archive --before` never ended if its number lay in the gap that a restore leaves, or at the end of that gap.
It also found that [a lost version stops archiving](bug-lost-version-blocks-archive.md).
