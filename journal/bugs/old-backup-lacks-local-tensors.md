# Under a keep rule, restoring an old backup could reset a site's local tensors

**Who found it.** It was left over from [the fix that keeps some files of deleted versions](local-tensors-and-room.md), which an independent test had asked for (Q1).

**How it showed.** A study deleted versions after a backup, and their local tensors took more than 256 MiB at a site. After a restore of that backup, the site went on from earlier values, such as the first model's.

**The cause.** A site could not know which backups exist, so it deleted the oldest files of deleted versions beyond that room. Local tensors exist nowhere else.

**The fix.** Every backup begins with an entry in the log. The ledger now remembers which of the deleted versions a backup has listed, and names them to the sites beside the kept ones. That covers all versions of the backup, since a restored study can also go back. The versions that are kept at the upgrade from 0.4.0 count as listed.

We did not simply drop the limit of 256 MiB. A site that ran short of room would then have deleted the backup's file first, as the oldest, and kept the useless ones after it.

Our first fix put both kinds into one list. An independent test (QF1) showed that regular backups then pushed out the file of an old version that the root keeps. A site that is short of room now gives up the backups' files first.

**The tests** are `the_files_of_backups_give_way_to_those_of_kept_versions`, `test_a_restored_backup_has_its_local_tensors_even_if_later_ones_were_large` and `sites_keep_the_local_tensors_of_every_version_that_a_backup_has_listed`.

**The cost.** The ledger grows by one range of numbers for each backup. The cluster never learns that a backup was thrown away, so a site keeps these files until it is short of room, and then deletes the oldest with a warning.
A restored cluster does not know of backups after its own. If one of those is restored later, only the 256 MiB cover it.
