# A backup that follows the cluster

**The problem.** A cluster had no backup unless somebody remembered one, and nothing showed that. A loop around `cluster backup` would not do. Each run wrote two audit lines, fetched the whole audit log, and read every model again, which is 240 GB for 3,000 versions of the brief's model.

## When to run

| Option | Why not, or why |
|---|---|
| On a timer | An idle cluster's log grows for ever, and a quick study is always a period behind. |
| Whenever the audit log has grown | A run's own lines start the next. Without those, each of a round's hundreds of `accepted` lines would fetch the optimizer's state again. |
| Whenever the newest version changes | It misses revocations, which a restore needs most. |
| **The ledger counts the lines that a backup needs** | Chosen. A backup's own lines and checkpoints never count. Refusals and an open round's lines wait up to five minutes, and any other kind starts a run. A new kind is urgent unless it is listed. |

The follower polls `status` each second, which logs nothing, and compares the counts with those in its own snapshot. So two followers do not start each other. It rests for as long as its last run took, up to 30 s. After a failure the pause doubles up to an hour, or up to 30 s while there is news.

## The age

`backed_up` is logged when a run begins, so it cannot show that one has ended. A whole run now reports itself with an order that writes no line. The ledger keeps its time, and the time of the first line that it lacks. The alert needs both to be over an hour. An alert on age alone would fire for an idle cluster, or need a heartbeat in the log.

## The folder's size

A folder kept every version that it had ever fetched. A follower would thus have kept nearly all that a rule for deleting removes. So a followed folder loses what the root has deleted, after the new ledger is on disk. Somebody may follow into a folder that is the last to hold such a version, so the files that were there at first are listed and spared. A restore holds the folder's lock, and a run looks for its models again under that lock.

A run's hold on versions ends with the run. It is prolonged only while the run gets further, so a hung disk no longer holds a rule back.

## Fetching side by side

With 101 small versions and 80 ms round trips through a relay on loopback, 0.5.0 took 9.7, 9.3 and 9.3 s. With 16 at once it takes 1.7, 1.6 and 1.6 s, in an unoptimized build. The two ran at the same time on four busy cores. Large models go two at a time. Archived versions still go one by one, since a run gives up on a silent archive after two in a row.

## What a run still costs

It fetches every study's optimizer state, even an unchanged one, and copies and hashes the folder's audit log locally. Appending in place would save the copy, but a kill could then leave half a line. Each run adds two audit lines and one spent order id, so the log grows only in step with other changes.
