# `--trust-disk` and the runbook's steps can lose versions that could be kept

**This bug is open.**

**How it shows.** An independent review found five cases (R6, P3). All but the last also need a replica that lags.

| Case | What happens |
|---|---|
| `--trust-disk` on an empty folder | The node votes for the replica that lags, and saved versions are withdrawn. |
| A silent replica is started empty, beside one on an old disk | The same, although the runbook presents this step as safe. |
| Two replicas have damaged logs | They follow the one that lags, with no operator involved. |
| One bit is wrong in a log's last record | It passes for a torn write, even after a clean stop. With `--trust-disk`, a confirmed entry is lost. |
| Two of three disks are lost | The runbook says to restore a backup, although the surviving disk may hold every version. |

**The cause.** The recovery gate takes the best log among the voters that answer, even if a majority of them have lost theirs. `--trust-disk` does not look at whether the disk is empty. The log's mark of what is durable lags by one record.

**The planned fix.** Refuse `--trust-disk` on an empty folder. Require the operator's word when a majority report lost logs, or when an empty log answers a recovering node. Write the mark after the sync. Have the runbook try a surviving disk before a backup.

**The test.** [`test_open_disks.py`](../python/tests/test_open_disks.py) has one for each case. That of the runbook only reads its text, so the fix should also run the new steps as they are printed. Those of the empty folder and of the last record pass with a trial of their fixes.
