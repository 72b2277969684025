# A restore revoked members for an earlier cluster of the same kits

**Who found it.** It was a lead from reading [the note of revocations](bug-restore-forgets-revocations.md), which we then showed on real nodes.

**How it showed.** A site was revoked. The operator later began a cluster from nothing with the same kits, and enrolled that site there. A restore of the new cluster's backup revoked the site, and said that it had been shut out after the backup.

**The cause.** `revoked.json` did not say which cluster had made a revocation.

**The fix.** The file keeps each audit log's revocations under the date of that log's first line. A restore leaves out those of logs that began before its backup's. We did not empty the file at a founding, since a founding can be a mistake that a restore of the earlier cluster then undoes.

**The tests.** `test_a_restore_revokes_nobody_for_a_cluster_that_was_given_up_before_its_own_began` in [`test_restored_revocations.py`](../python/tests/test_restored_revocations.py) failed before the fix. The next test there restores the earlier cluster.

**The cost.** The file's form has changed, and no release had the old one.
