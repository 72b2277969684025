# Under a keep rule, restoring an old backup can reset a site's local tensors

**This bug is open.** It is left over from [the fix that keeps some files of deleted versions](bug-local-tensors-and-room.md) (Q1).

**How it shows.** A study deletes versions after a backup, and their local tensors take more than 256 MiB at a site. After a restore of that backup, the site goes on from earlier values, such as the first model's, and says so in its log.

**The cause.** A site cannot know which backups exist, so it deletes the oldest files of deleted versions beyond that room. Local tensors exist nowhere else.

**What is left to try.** The cluster could tell the sites which versions were the newest at a backup. That has not been tried.

**The test** is `test_a_restored_backup_has_its_local_tensors_even_if_later_ones_were_large` in [`test_open_clients.py`](../python/tests/test_open_clients.py), which is expected to fail. It pads two later files in place of training large tensors, and passes without the padding.
