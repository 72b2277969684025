# Attacking the migration and the forced starts: an independent review

The question was whether all that release 0.3.0 stored opens whole, whatever the operator gets wrong, and whether [the ids of histories](bugs/mending-across-a-forced-start.md) lose anything that 0.3.0 kept.
The reviewer wrote none of that code. Each history was made by the real 0.3.0 program, and was migrated as [the guide](../docs/upgrading.md) says. Most were killed in the middle of a round.
A history held if its study went on, the log verified against an earlier export and every site's receipts, a hospital's `report` passed, and no site or node raised an alarm.

## What held

| Kind | Cases |
|---|---|
| Clusters | Five replicas and an aggregator, after a replacement and two rotations, with three nodes lagging. A kit issued after two rotations. A revoked node, site and reader. A replica that had missed a growth, during another change. Rotations and replacements worked afterwards. Clusters of `dev` with one and three replicas started again. |
| Studies | FedAdam with metrics, local and frozen tensors and a pending amendment. The six weights that we compared, and every local value, equalled those of a run that stayed on 0.3.0. A private study ended at exactly its budget, with the aborted upload counted. Finished, stopped and merely signed studies, and a series in its second run. Eight random kills among spot checks. A rejection by `--validate`. |
| Opened sums | The retry rule held the study for the missing site, both after a migration and after the restore of an old backup. |
| Restores | A restored cluster before its first start, before its waiver, after it, and restored twice. The first cannot be migrated, and its backup was restored again. A backup of 0.2.0 that 0.3.0 had restored, in both formats. Going back to an archived version. A new backup into an old one's folder. |
| Mistakes | Old nodes that were still running or were started again, an agent that was upgraded too early, swapped folders, an old copy beside a healthy node that was called lost, and missing or damaged logs, audit logs and models. Each was refused, or lost nothing. |
| Interruptions | 227 runs were set to be killed at a system call, and 226 to find the disk full from some call on. A second run always gave the same cluster id and audit log. |
| Mending | 170 random sets of lost pages and files after a forced start, often beside the given-up folders. In 110 all logs were whole or mended, and the cluster then had every line. The other 60 were refused. No log took a given-up entry. |
| Clocks | `--trust-disk` on one node of a running study, with its clock right, or 5 minutes, a day or 55 years behind. A node that is years ahead does not start, since its membership has ended. |

## What did not

**Reports from a cancelled attempt were accepted.** At the second attempt each machine rewrites its own report, and still has its peers' old ones. If the operator forgot to copy the new ones, each node took its own log for the best.
One that lagged was migrated to version 3 of 6 with no way back, and the command reported success. The cluster ids kept the nodes apart, so nothing was lost unless the operator then kept the wrong folder.
A cluster that has run again has had an election, and a majority has entered its term. So `migrate` now refuses reports of which most are from before the best log's last term.
A node that was down for all of that run cannot notice, but such nodes are a minority. The nodes' lists of each other's starts would show even one stale report. We did not use them, since a peer stores a start before the node itself does, so a crash would look stale.

**A forced start by mistake no longer undoes itself.** Two volumes were not mounted, so the cluster started from the third disk, which lagged by a version. Then the volumes were put back.
In 0.3.0 the two logs won if they were two or more elections ahead, and lost if they were in the same term. Now the new history always wins, and the two nodes stop.
That is safer, since the new history may have saved versions too. But the message told the operator to start both on empty folders, which gave the version up for good. It now points to [steps that undo the start](../docs/runbook.md#a-forced-start-gave-entries-up), and a test follows them.
A node does not stop if the given-up entries were not in its snapshot yet, or if the new history's snapshot is beyond its own. It then sets its lines and models aside, and its log is replaced. That is [an open bug](bugs/unmounted-volumes.md).

**One wrong bit in the end of an audit log could raise a false alarm,** in 0.3.0 too. The node mended the line, but kept the damaged one and logged that the cluster had forgotten it.
A line that differs from the log's in one byte now counts as back, since another history's line has its own salt or signature. Wider damage that leaves valid JSON still raises the alarm. Judging lines by the index instead would let a damaged index hide a true alarm.

**A node could begin to serve without a study's newest model,** in 0.3.0 too. Its catching up took a missing file for one that was being written while a peer was asking for it, and counted it as fetched. We saw a cluster begin to serve from a survivor that lacked that file, which fits this cause.
The same answer could let a node vote early. It now waits for the file's turn on the disk, and fetches the file if it is still missing. Other such starts [waited without saying why](bugs/lost-model-unexplained.md).

We first guessed that the migration must keep the former sets of replicas. It need not, because their old folders have another cluster id.
