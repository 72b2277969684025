# A commit takes one round trip, and still two syncs

**The problem.** A small round spent 35 round trips between replicas and 45 syncs in a row. Most of that is the number of commits. But each commit also took two round trips at the leader, where Raft needs one.

**The cause.** We used `openraft`'s default transport, which sends one append at a time. After each commit it sends an empty append to announce it. The next proposal comes right then, and waited a whole round trip for that answer.
The leader's own sync already overlapped replication. The witness, the milestone and the audit lines add no sync to a commit: the first is in memory, and the others are synced at most once a second.

**What each change gains by itself.** These are medians of 20 commits in ms, from `commits_with_round_trips_of_100_ms_and_slow_syncs` in the replica's `figures.rs`. A round trip takes 100 ms and a sync 30 ms, so the figures count steps even on a busy machine.

| | One after another, at the leader | At a follower | 2 ms after another, at the leader |
|---|--:|--:|--:|
| Before | 271 | 272 | 371 |
| Only pipelined appends | 169 | 272 | 233 |
| Only no wait for other proposals | 271 | 271 | 367 |
| Only one sync for each write, which we gave up | 238 | 240 | 322 |
| All three | 136 | 239 | 164 |

**Pipelined appends.** Up to eight appends, or 4 MiB, are on their way to a follower, so a proposal and the news of a commit both leave at once. Each takes its own HTTP connection and may overtake another. The leader marks those that may, and the follower holds such an append until the entry before it has come.
Every reply still passes the tally that the recovery gate relies on, and the model checker already delivers messages in any order. A proposal at a follower still takes two round trips, one of them to the leader.

**No wait for other proposals.** A proposal used to wait up to 10 ms for the entry in flight, in order to share the next one. It now waits only when four are in flight. That gained nothing that we could measure: `far_rounds.toml` took 85.4 s against 86.4 s on a busy machine, with 1.5% more entries.
We kept it, since a stage's messages are now gathered before they are proposed, and a second wait can only add to a round.

**One sync for each write failed.** The log has two files, which are synced one after the other. We built a store that syncs only one, writes the other, and begins the next write with that other. Only one file ever had unsynced writes, and the log's syncs were halved.
But `a_wrong_bit_in_the_last_record_after_a_power_cut_is_not_taken_for_a_torn_write` failed, and rightly. After a single sync, a crash may have kept any subset of its pages. So a confirmed record that is damaged later looks exactly like one that was torn and never confirmed.
We had guessed that the recovery gate covers this, since it takes every disk for old after a power cut. It does, except under `--trust-disk`, where [the node would drop a confirmed entry without a word](bugs/power-cut-hides-damage.md). Syncing both files at once has the same flaw.
Telling the two apart needs a write that is ordered after the record, so two syncs stay. The code is in the commit "replica: sync one of the log's two files for each write", and the next commit takes it out.

**Sockets.** Both ends already switch Nagle's algorithm off, and connections stay open from one small round to the next. Linux restarts a connection slowly after it has been idle, unless it uses BBR. No socket option prevents that, so the operator's manual and `compose.yaml` set `net.ipv4.tcp_slow_start_after_idle` to 0. We have not measured that.

**The syncs of a round.** With each stage committed once, but sums not yet in the log, a round of `far_rounds.toml` made 116 syncs at the three nodes: 71 for log writes, 17 for compaction, 16 for batches, 6 for models and 3 for milestones, and a few at the start. Five commits would make the first 30.
Compaction and milestones cost about 20 a second, whatever the pace of the rounds.
