# The replicated log: storage, elections and proposals

See `recovery-gate.md` for old and empty disks. Alternatives without numbers were argued, not built.

## Decisions

- **The log lives in memory, and the disk is read only at the start**, when all of it is checked. Compaction keeps it
  near 64 MiB at most. So rot can never be served, a leader never reads the disk to feed a follower (the path of `openraft`
  issue 1795), and damage under a running node is repaired from memory. One thread writes whatever has gathered.
- **The file is append-only**, with a checksummed record for each write. It [was a `redb` database](small-rounds.md#an-append-only-file-for-the-log) at first.
- **A purge rewrites the file.** The log is small just then. It holds other writes up for several fsyncs, at most once a
  second; that cost is not measured. The file system's own free blocks are beyond our reach. A file that was set
  aside as damaged is removed at the next purge: when the node takes a peer's snapshot, or a round ends.
- **Our own election timer.** `openraft`'s waits for the lease and then a whole timeout, and knows neither the gate nor
  the disk's speed. Ours asks for pre-votes after 0.9 to 1.2 s of silence.
- **Our own check of the quorum.** A leader that hears no majority for 1.5 s steps down, by the same path as one that
  counted an earlier life. Heartbeats say how long ago the leader heard a majority, so followers know it too.
- **Standard terms**, not `openraft`'s default, which allows several leaders in a term. Callers can use a term as a fence.
- **No batching delay.** Up to 8 entries of up to 64 commands are in flight from a node, and proposals gather only while
  all are out. (They have since been made to [gather briefly](cheaper-rounds.md#smaller-changes).) Outcomes come back from the leader, since a follower may skip the entry by way of a snapshot.

## Figures

`cargo test --release -p wardround-replica --test cluster figures -- --ignored --nocapture --test-threads 1`

All nodes were in one process, with real fsyncs through the faulty disk, and no TLS. **The machine was very busy**: load
67 to 157 on 32 cores. There are no figures from a quiet one yet.

| What | Median | Worst | Runs |
|---|---|---|---|
| One proposal, on the leader | 1.8 ms | 30 ms | 500 |
| One proposal, on a follower | 2.1 ms | 20 ms | 500 |
| 3,000 proposals of 20 KB at once | 0.61 s | 0.86 s | 5 |
| Empty folders to first commit | 0.15 s | 0.23 s | 15 |
| Silent leader to next commit, 3 voters | 1.13 s | 2.41 s | 15 |
| The same, 5 voters | 1.02 s | 1.36 s | 15 |
| The same, with 80 ms round trips | 1.45 s | 1.68 s | 15 |
| The same, and 400 ms more for each fsync | 3.89 s | 6.13 s | 15 |

An election and the commit after it are at least six fsyncs in a row, so on such a disk it misses the 3 s target.

Random faults: `WARDROUND_SEED=$s WARDROUND_FAULTS=250 cargo test -p wardround-replica --test cluster random_faults`, for
seeds 2 to 13, with 3 and with 5 voters and a learner. In 6,000 steps (five in six a fault or a compaction, the rest a
healing that must bring progress), 317,018 commands were acknowledged, and none was lost, repeated or reordered.

## Bugs that tests found

1. **Elections on slow disks did not end.** With 1.2 s fsyncs, `slow_disks_cause_no_election_and_do_not_prevent_one` passed
   at first, then failed on two busy cores, at term 15; 6 of 20 further runs failed. The wrong guess was that only voting
   waits for the disk. Reading the code gave three more waits. A follower writes the winner's vote before it answers the
   first heartbeat, gets no second one meanwhile, and so timed out. A candidate asks for no votes until it has written its own,
   so all the others stood too. And the timer saw a vote only once it was written. Now the allowance lasts until the winner is
   accepted, granting a pre-vote defers one's own, and a write counts from its start. The unchanged test then passed 20 of 20,
   each in 13 to 18 s, where the earlier passes took 14 to 62 s.
2. **Purged entries stayed in the file**, in `redb`'s free pages, key shares and all:
   `a_purged_entry_leaves_no_bytes_in_the_file`. Hence the rewrite.
3. **`openraft`'s futures overflowed the compiler's recursion limit** in a crate that merely awaited ours. They are boxed.

## Losing power

A killed process loses nothing, since the kernel holds its writes. Holding writes back in the process until a sync would
make every kill a power loss, and cost a copy of each 80 MB model in memory. So `disk::faulty` writes through and keeps an undo
journal, in which a fresh file costs 16 bytes. It drops *all* unsynced writes; it does not keep some or tear a sector.
