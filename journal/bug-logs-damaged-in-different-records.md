# Logs that were damaged in different records lost versions, although every record had a good copy

**This bug is open.** It is mended where a bad record keeps its checksum, and not where that is lost too.

**How it showed.** With real processes, one bit was flipped in each replica's log, each time in a different record. The replicas stopped, and only a backup brought the cluster back, without what came after it.
With two such logs of three, the operator could only choose the third, which may lag.

**The cause.** A replica sets its whole log aside for one bad record, and expects a peer to have a whole one.

**The fix, in part.** `wardround cluster mend-logs` works on the folders of stopped nodes ([`mend.rs`](../crates/io/replica/src/store/mend.rs), and [the runbook](../docs/runbook.md#when-most-logs-are-damaged)). A running node uses none of its code, and only adds a line to its note of a loss.
The replicas group their entries into records differently, so it cannot copy a record. It guesses the bad one from the votes, entries and snapshots in all the files, and accepts a guess only if it has the BLAKE3 checksum that the bad record still carries.

**Why that is safe.** The mended file has the very records that its node wrote, with its vote, its term and its uncommitted entries. So the other files need not be trusted, and the node passes [the recovery gate](recovery-gate.md) as after a power cut.
A file that was set aside comes back only if the node has stored no vote and no entry since.
Mending does not make a file newer than it was. So that file must also be all that the node has lost, which [the note of its loss](bug-missing-logs-follow-a-laggard.md) says by not being empty. It is empty if the damage came during a refill, or if a later `log.wal` has gone missing.

**What is left.** The command leaves a log as it is if:

- a bad record has lost its checksum or its length, as when its first page is erased or the file is cut off before it. Most records fit into one page, so the loss of a whole page usually does that;
- the file's first page, which says where the log ends, is bad too. Unless the bad record is the first, that looks like a crash: the command calls the log not damaged, and its node takes it for a shorter one, as it would an old disk;
- the record holds something that no other file has, such as a snapshot that was taken at another entry, or a vote that no peer shares.

**What was tried for that, and not kept.** A second program merged the whole records of all the files. It followed the best log back from its last entry to a snapshot, and gave every replica that log, with its vote spent in a new term.

| Damage, in a different record of each of three logs | Guessing, which is kept | Merging |
|---|---|---|
| A bit, in the middle of the log | All came back | All came back |
| A bit, in the first, a middle and the last record | All came back | Refused |
| A page, in the middle of the log | Refused | All came back |
| A page, in the first, a middle and the last record | Refused | Refused |

Each case ran once with real processes. "All came back" means every version and enrolment, and that the study went on. Merging has two faults:

- **It took a forged entry for a real one.** To find the record after a bad one, it must try each page, and the checksums have no key. In a test, a command held bytes that looked like a sealed record, and the record around it was damaged. The merged log then had an entry that no leader had made. Sites supply some of the bytes of commands.
- **It cannot know what a lost last record held.** Going on without it would need the operator's word on the other disks, as `--trust-disk` does.

A full fix is possible. It needs records whose checksums cover their place and a secret of the file, which is a new format for the log.

**An independent review** attacked the command with real processes, and made it lose a committed enrolment. Two replicas had once recovered from damage, and still had the files that they set aside. Then their logs went missing.
The command brought the old files back and cleared the notes of the loss, so the cluster followed a replica that lagged, where it would have stopped. The note now says whether that file is all that was lost, and the same case stops again.
`test_a_damaged_log_from_before_the_last_loss_does_not_come_back` failed before, and the store's tests also cover damage during a refill.

- No log was harmed by a write that failed or was killed halfway, by a folder that was named twice, or by the folders of another cluster. A file that root mends belongs to root, so the runbook's third step is needed.
- In a study with no replica behind, each of 220 records was mended after a bit was flipped in it alone.
- With one replica a version behind, and a bit flipped at the start or the end of two or three logs, the cluster came back in none of four runs, and stayed stopped. The end of a round leaves a log of one record, a snapshot, which cannot be guessed if no other file has the same one.

**The tests.** [`test_damaged_logs.py`](../python/tests/test_damaged_logs.py) has three damaged logs, and two beside one that lags. Its `test_logs_that_have_lost_the_first_page_of_different_records_are_mended` is expected to fail.
[The store's tests](../crates/io/replica/src/store/tests.rs) damage every page of a log in turn, and require the very same bytes back, or an untouched file.

**The cost.** An operator must bring the logs together on one machine. Nothing else changes.
