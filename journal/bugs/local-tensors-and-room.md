# A restore reset local tensors, and kept ones filled a quota

**Who found it.** An independent test of the fixes (Q1, Q5). Both follow from [keeping local tensors](local-tensors-deleted.md).

**How it showed.** Under a keep rule, restoring an older backup brought back a version whose local tensors every site had deleted. And under a quota, the kept files grew until no write succeeded, so the site withdrew from every round.

**The cause.** A site deleted a file as soon as the study deleted its version, although a backup may hold that version. It judged its room by the count of free bytes, which does not show a quota.

**The fix.** One loop deletes, and only for lack of room. The files of deleted versions go first, and may take 256 MiB. The site also asks the disk for spare room by a trial, before any real write can fail. The trial is spread over 16 files, since one large file ended an agent under `ulimit -f` (QB4).
A restore from before those 256 MiB still found no file, until [the cluster named the versions of its backups](old-backup-lacks-local-tensors.md).

**The tests** are `the_files_of_deleted_versions_stay_only_while_they_are_small`, `older_files_never_fill_a_quota` and `test_a_site_keeps_the_local_tensors_of_the_best_version_and_those_that_a_backup_may_need`.

**The cost** is up to 256 MiB at each site, and one trial write in each round of a study with local tensors.
