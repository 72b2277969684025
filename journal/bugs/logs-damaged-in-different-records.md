# Logs that were damaged in different records lost versions, although every record had a good copy

**This bug is fixed.** Release 0.3.0 mended most of it, and left three cases. [The last section](#pages-that-say-what-they-are) says how 0.4.0 closed those, and which of the rules below went with them.

**How it showed.** With real processes, one bit was flipped in each replica's log, or one page erased, each time in a different record. The replicas stopped, and only a backup brought the cluster back, without what came after it.
With two such logs of three, the operator could only choose the third, which may lag. A log whose first page was bad beside a later record passed for a shorter log.

**The cause.** A replica set its whole log aside for one bad record, and expected a peer to have a whole one. And only a record itself said what it held, so nobody could know what a lost one had been.

**The fix** has three parts.

1. **Each replica keeps its log twice**, in `log.wal` and `log.wal.fresh`, and confirms a write only when both have it. At its start it takes each record from whichever file has it whole, and [writes both anew](../../crates/io/replica/src/store/file.rs) if they differ.
   So damage to one file needs no operator and no peer, even if that file is cut short or missing, or is one snapshot that no peer shares. Nor does a bad page in each file, unless it is the same page.
2. **The [mark](../../crates/io/replica/src/store/mark.rs) says what the log holds.** The mark is a file's first page, and used to say only where the records end. It now also has the vote, the indexes of the entries, a checksum of the entries and one of the snapshot.
   If both files have lost the same record, [`wardround cluster mend-logs`](../../docs/runbook.md#when-most-logs-are-damaged) looks for the entries and the snapshot in the files of all the replicas, and [puts the log together again](../../crates/io/replica/src/store/mend.rs).
3. **A log can take another snapshot than its own.** Replicas take snapshots at different entries, so a lost snapshot may have no exact copy, and a peer may have purged a lost entry.
   The command then [joins the nearest snapshot of the same cluster to the entries after it](../../crates/io/replica/src/store/remains.rs). For that, each mark has an *outline* beside it, which says how far the snapshot reached, where each term began, and in which pages records begin.

**Why that is safe.** A log that was put together from its own snapshot counts only if it matches one of its node's marks, and each mark covers every write that was confirmed. So it has that node's vote and all its entries, committed or not, and the node passes [the recovery gate](../recovery-gate.md) as after a power cut.

- No other source need be trusted. Bytes of a command that look like a record do not match the mark. Nor does a mixture of the files from before and after a purge, which a crash can leave side by side.
- The first file is synced before the second is touched. So a crash tears one file at most, and the other has all that was confirmed.
- A copy of the mark follows the last record. If both first pages are lost, it shows that no record is missing at the end, and the log can be mended from it.
  That copy names its own place in the file. If a command has bytes that would pass for it, the node first writes an empty record, so that they come to lie elsewhere.
  Release 0.2.0 does not do that, so the copy counts only if there are two files and neither begins as that release's do. A folder that 0.2.0 left in the middle of a purge, and that has then lost both first pages, cannot be told apart.
- A log that was set aside comes back only if the node has stored no vote and no entry since, and if that log is all that the node has lost. [The note of its loss](missing-logs-follow-a-laggard.md) says so by not being empty.
  A crash while the log was being set aside used to pass for a second loss. The node now first makes the file `log.wal.successor`, in which it later builds its empty log. While that file is there, no other log has existed, so the loss is still the first.
- Release 0.2.0 still reads `log.wal`, since all that is new lies where it expects padding. It removes a file called `log.wal.fresh` when it starts, which is why the copy has that name: going back leaves no old copy behind.

**Why another snapshot is safe.** No checksum vouches for it, so the argument is Raft's: in one cluster, an entry's id stands for that entry and all before it, and a snapshot holds only what is committed.

- The mark and its outline give the id of the last entry that the node had, in its log or in its snapshot. The command walks back from there to the snapshot, and fails if an entry is missing. It drops only entries that the snapshot covers or has overruled.
- The node keeps its vote. If the snapshot is from a later term, the node enters that term with its vote spent.
- Only folders with the same [cluster id](../../crates/apps/coordinator/src/startup/cluster_id.rs) count, and each founding or restore draws a new one. Of each folder only the latest log counts. If two entries have one id and differ, no other snapshot is used at all.
- A record counts only if it follows the file's first page or another record that counts, or if the file's outline says that one begins there. So a command's bytes never do.
- A forced start on an old disk keeps the cluster id, but begins another history. The runbook therefore forbids mending with logs from before it. The command notices such a log only if an entry conflicts, and otherwise gives it a snapshot of the other history.

**What release 0.3.0 left.** The command left a log as it was, and said so, in the cases below. Nothing is lost while a majority of the logs are whole or mended, so each must strike most replicas.

- **Every copy of something is destroyed.** That is an entry which no file has and no snapshot that is left covers, or all four copies of a log's mark, which alone says how its node voted and how far it had come. Then [no fix is possible](every-copy-lost.md).
- **One file is gone altogether, and the other has lost its first page and a record.** The mark after the last record is still there, but nothing shows that it is one. Release 0.2.0 keeps a single file, and stores any command as it is.
  Take such a file whose last record begins in the lost page, with a command that holds all the bytes from there to the end of that mark. After the same damage the two files are alike, although this node had another vote and other entries.
  No reader can be right about both, so a fix needs evidence from outside the file, or an end to reading the logs of 0.2.0.
- **The outline does not reach back far enough.** It must fit into a page, so it has the last 50 terms and the last 75 MiB of a file. That matters only if another snapshot is needed, and the entries after it go back further. Every round's end starts a new file.

A log that was damaged before this release first started on it has no copy and no such mark. It is set aside and refilled from a peer, as in 0.2.0.

**What was tried before.** Two earlier versions of the command left the format alone.

| Version | What it could not do |
|---|---|
| Guess a bad record from the peers' entries, until the guess has the record's checksum | Mend a record that had lost its checksum, as most do with one page. With one replica behind and logs of one snapshot each, it brought the cluster back in none of four runs. It is removed |
| Merge the whole records of all the files | Know what a lost last record held. It also took a command's bytes for a record, and so made an entry that no leader had |

An independent review made the first version lose a committed enrolment, by having it bring back a file from an earlier loss. The rule about the note comes from that, with `test_a_damaged_log_from_before_the_last_loss_does_not_come_back`.

**The tests.** [`test_damaged_logs.py`](../../python/tests/test_damaged_logs.py) erases pages under real nodes, in one file and in both: in the first, a middle and the last record, with the mark, and beside a replica that lags.
[The store's tests](../../crates/io/replica/src/store/tests/repair/mod.rs) erase every pair of pages, and every set of pages around a purge. They also forge a record inside a command, and give logs different votes and entries.
[Others](../../crates/io/replica/src/store/tests/repair/other_snapshots.rs) mend from earlier and later snapshots, and refuse those of another cluster, of an earlier loss and of a command. `test_damaged_logs.py` does so under real nodes with an earlier snapshot, a later one and another cluster's id.

**The cost.** A write to the log still takes two syncs: one for each file, where the record and its mark had one each. It writes each record twice, with one more page for the mark, and the log takes twice the space. A purge writes two files, and so does a start that finds them different, which therefore needs free space of the log's size. Its time was measured only [together with other fixes](../cost-of-the-fixes.md#speed).
The outline takes no further page or sync. A log that is mended from an earlier snapshot holds purged entries again until its next purge, and one that is mended from a later snapshot starts only once a peer has sent it the audit lines.
Both files are on one disk, so this does not help against the loss of that disk. For `mend-logs`, an operator must bring the logs together on one machine.

**An independent review** lost a saved version with a `log.wal` that was whole but old, as after writes that a disk has dropped. The node took that file, and overwrote the current one. Two such replicas then went on with a third that lagged.
A start now takes the later of the logs that the two files describe, and `mend-logs` tries the later mark first. For that, each start reads the records up to three times.
`test_two_nodes_whose_first_files_are_old_lose_nothing_beside_one_that_lags`, `a_file_that_is_whole_but_old_does_not_replace_the_newer_one` and `a_log_is_mended_to_the_later_of_its_two_marks` failed before.

The rest held. The review killed all three nodes 50 times, in rounds and in starts, and after every second time removed, cut or garbled one file on most of them. It switched between release 0.2.0 and this one seven times on the same folders, and it cut the power at each call of a repair.
The tests in which nodes repair their own logs fail if the second file is not read. It also found that a crash while a log was being set aside kept it from being mended, which `a_log_can_be_mended_after_a_power_cut_while_it_was_being_set_aside` shows.

**A second review** lost a saved version with one file that was whole but old, beside a current one with a bad record. The node took the old log, although the other mark showed a later one, and `mend-logs` would have done the same.
Such a log now counts as damaged, and the earlier mark is not used, even if the later one is left only after the last record. The exception is what a crash explains, which is a first file that is one record ahead. A crash in a purge, followed by damage to the new file, thus costs a refill from a peer.
The review also found that a node stopped if reading one file gave an error, as a bad sector does. It now goes on if the other file is whole. The tests are `an_old_file_does_not_stand_in_for_a_later_one_that_is_damaged` and `a_file_that_cannot_be_read_is_made_again_from_the_other`.

**A third independent review** lost a saved version under real nodes with an old file beside a current one that had a bad sector, since the whole of that file then counted as missing. Now only the pages that cannot be read do, and a file that cannot even be opened stops the node.
In the store's tests it also found three faults that are mended. An old file passed for the log if a new leader had replaced its entries with fewer. A log that was set aside came back after release 0.2.0 had run on the folder and lost its own log. And `log.wal.successor` alone hid that a log was missing. [The four tests](../../crates/io/replica/src/store/tests/repair/old_files.rs) failed before.
It killed all three nodes 25 times, and no crash passed for damage. It confirmed that `mend-logs` [accepts a folder from before a forced start](mending-across-a-forced-start.md), which only the runbook forbids.
One more case was left, which the review found by reading: the node crashes while it sets its log aside, release 0.2.0 runs next, and that release's log is then deleted. `mend-logs` would bring the earlier log back.

**A fourth independent review** killed three real nodes together 44 times, with 53 torn writes and 66 faults of one file (a bad sector, a zeroed, garbled or stale page, or a file that was cut short, old or missing), and no log passed for damaged and no saved version was lost.

## Pages that say what they are

The three cases were a lone file without its first page and a record, a log that came back after a spell on release 0.2.0, and an outline that did not reach back far enough.
The first two ended with the reading of that release's logs. Only [the migration](../../crates/apps/migration/src/old_log/files.rs) reads them now, and it refuses a lone file that has neither its first page nor a mark. A running node counts such a file as damaged too, where 0.3.0 took it for a crash.

For the third, the plan was to take a snapshot before the outline ran out. That adds a rule, and cannot always work: a snapshot covers only committed entries, and fifty leaders in a row can each add one that is not.
So we asked why there was an outline. Its bitmap told a record from a command's bytes, and its terms told which entry came before which. Both now follow from the file itself.

- [Each page](../../crates/io/replica/src/store/pages.rs) has its own checksum, and says whether it is a mark or which part of which record. A command's bytes never begin a page, so nothing can be forged, however much is lost.
- Each record names the entry that its own follow.

That removed the outline with both its limits, the empty records that moved a forged mark out of place, and the search for the page at which to splice two damaged copies of a record.
The search could change files only once within a record. A node now repairs any damage that leaves each page whole in one of its files, even every other page in turn. The second file is now called `log.wal.copy`.

A page holds 4,000 bytes of a record, so large records take 2.4% more room, and each byte is hashed once more. A write takes the same syncs as before.
We ran `figures::proposals` five times in turn with release builds, on a machine that was busy with other work. The ranges overlap.

| Median, and range | Before | After |
|---|---|---|
| One proposal on the leader | 2.2 ms, 1.5 to 2.5 | 1.9 ms, 1.5 to 2.5 |
| 3,000 proposals of 20 kB at once | 613 ms, 510 to 732 | 654 ms, 549 to 779 |

`a_log_that_has_lost_one_file_and_the_first_page_and_a_record_of_the_other_is_mended` was the expected failure, and `test_two_logs_that_have_lost_one_file_and_two_pages_of_the_other_are_mended` shows the same under real nodes. It fails on release 0.3.0.
`a_log_is_mended_from_another_snapshot_however_many_terms_and_bytes_follow_it` has 120 terms and 80 MiB.
Every promise held in the episodes `damaged-logs`, `damaged-logs-in-every-file`, `old-file-beside-a-damaged-one` and `lost-snapshots`, which saved 82 versions through 66 kills. What remains is [the loss of every copy](every-copy-lost.md).

**Why some logs stay unmended.** An independent test of release 0.4.0 could not mend every log in 12 of 48 rounds, and its logs were not kept. So we killed three real replicas ten times during a study, and damaged copies of their logs in 300 ways, with one or two pages erased in both files of one to three replicas.
Of the 572 logs that were hit, 482 were mended and 3 needed nothing. The other 87 were all in trials that hit every replica, and each had lost bytes that no whole record in any log still had. The runbook names that limit. The command does not piece a record together from the pages of several replicas.
