# Migrating the folders of 0.2.0 and 0.3.0

## The problem

Release 0.4.0 rebuilds the round, so its ledger cannot go on applying old entries. Yet a folder that crashed in mid-round must lose no saved version, audit line, revocation, opened sum or spent budget.
Three facts about the old folders decide the design:

- The log's tail holds proposals, whose effects need the whole logic of a round.
- Audit lines after the snapshot are not synced. After a power cut only a replay restores them, and sites hold receipts for their exact bytes.
- No commit index is stored, so one folder cannot say which entries count.

## What replays the log

| Option | Why not, or why |
|---|---|
| Convert the snapshot, and read the rest from the audit lines | The lines may be gone, and lack the optimizer state's hash and the learned bound. Not built. |
| Take a backup, and restore it | It needs a cluster that still runs, drops inquests, skips numbers and needs the root's waiver. Not built. |
| Ship the old program with an export command | A build would need the repository's history. Not built. |
| **Freeze the old ledger in a crate** | Chosen. It costs the lines below, which nobody has to maintain. |

We copied five crates, made every item private, and deleted what the compiler called dead until nothing was left to delete. The roots were `Ledger::apply`, `Backup::restore` and the audit verifier.

| Frozen, without tests | Lines |
|---|---|
| `legacy/ledger` | 5,889 |
| `legacy/protocol`, `model` and `privacy` | 3,406 |
| `legacy/secagg`, much of it only to check old convictions | 2,976 |
| `legacy/audit`, the old verifier's rules | 1,421 |
| `migration/old_log`, the reader of Raft's files | 498 |
| All frozen code | 14,334 |

The living code is 1,126 lines for the migration and its command, and 202 for the ledger's import. `migration/src/convert.rs` is the one file that maps old state to new.

## How the replicas agree

| Option | Why not, or why |
|---|---|
| Seed one replica, as a restore does, and let the others copy it | For a while the only log is on one disk, and a lost replica stops the start. Not built. |
| Let the nodes migrate over the network when they start | It needs no files, but is a second protocol between nodes, for one use. Not built. |
| **Carry a report from each replica to all** | Chosen. A report has the log but no model or audit line: 29 kB for the stored alliance, and 350 kB in mid-round with 300 sites. |

Each machine replays the log with the highest last term and index, with all its entries, as a newly elected leader would. Four rules keep the results equal and complete:

1. Making a report *holds* the folder, so the log cannot move afterwards. The hold is the mark of format 9999, because the old programs heed nothing else. Removing it is also the migration's last write.
2. Every replica must report, or be declared lost. Reports count together only if they name the same lost replicas, and a folder never takes one back. So two nodes that count each other have chosen among the same logs.
3. A folder stores the result before it gives up its log, and from then on reports that result.
4. Most reports must have reached the term of the best log's last entry, which [those of a cancelled attempt](attacking-the-migration.md) have not. The new cluster id is a hash of the result, so nodes that still come to different results do not talk.

The result must also begin with the audit lines that any folder has. That catches old copies of disks, and it checks the frozen ledger against the real old program in every migration.

## What we tried it on

- Three stored alliances, with one folder cut off at each of its roughly 100 writes, by a kill and by a loss of power. The old files are unchanged until the result is stored, and a second run ends with the same bytes as an uncut one.
- 55 clusters of the real 0.3.0 program, whose nodes and agents were killed one by one at random moments. Each study then finished, and every version was worked out again.
- 450 copies of the nodes' folders, taken at random moments while the old simulator played faults. Each was migrated, started, backed up and verified. Over 200 had five replicas, over 30 had suspects, 8 had a lost replica, and 4 were in a change of nodes. None failed.
- In over 40 of all these, the replay made audit lines that no node had written yet.

Migrating three folders took 0.07 s of processor time with 82 audit lines, and 0.15 s and 26 MB with 300 sites and 3,377 lines, in a build for tests. It reads each audit log once and no model. We did not time a log of millions of lines.

## Wrong guesses

- We let a finished study lack its newest version. But no node serves without that of the last study, finished or not. A test that deleted the only copy by accident hung, and the migration now refuses such folders.
- We took a kit's word for which nodes are aggregators. A kit can list a newer replica as one, so the logs now vouch too.
- The files of set-aside audit lines were removed without a sync, and came back after a power cut. That was harmless, and the test of every write found it.
- The first trimming kept 2,500 lines of the encoding. The compiler called them dead only once the items were private, and not just their modules.

## What is not carried over

Strict mode, strikes, the search for a sender of garbage, and the count of failed attempts start afresh. They only save rounds, and the first three end with inquests.
The record of former sets of replicas goes too, since copies of old disks have another cluster id. The `migrated` line repeats the time of the line above it, so that every machine writes the same bytes.
