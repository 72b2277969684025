# One lost old version keeps the later ones out of the archive

**This bug is open.**

**How it shows.** An independent review damaged an old version's file on every node. `cluster archive` then stopped at that version, each time. Nothing more is lost, but the nodes' disks go on filling.

**The cause.** The ledger records one number for each study, below which every version is archived. So it cannot leave one out.

**What was tried.** The command now names the file, and goes on once that has been put back from a backup. The bug remains for a version that no backup has.
We considered passing over a version that no replica lists, and rejected it. A replica also strikes off a file that it cannot read, perhaps only for its permissions, and would later delete that sound file as archived.

**The planned fix.** The operator's signed order names the versions to give up, and the audit log records them.

**The tests** are in [`test_lost_versions.py`](../python/tests/test_lost_versions.py). `test_later_versions_can_be_archived_although_an_old_one_is_damaged_on_every_node` is expected to fail.
