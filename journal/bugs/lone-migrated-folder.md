# A folder that was migrated from stale reports could become the cluster

**This bug is fixed.** Release 0.4.0 has it, and [the journal](../attacking-the-migration.md) had admitted it (K7).

**How it showed.** A node that was down while a migration was cancelled can be migrated later from the first attempt's reports, to an older version. It cannot notice, because it is given just what a sound migration gives it. Its cluster id then differs from the others'. If the operator emptied the other folders, the cluster started from the older version.

**The cause.** A migrated log was treated like a restored one, which is meant to spread from one folder.

**The fix.** A migration gives a majority the same log. So a migrated folder that no leader has added to does not start beside a majority of empty ones, unless it has `accept-loss`. The runbook says to keep the id that most replicas have. The stale folder itself holds nothing that the others lack.

**The test.** `test_one_migrated_folder_beside_empty_ones_starts_no_cluster`.
