# Full links and crowds of handshakes cause needless elections

**This bug is fixed.** Release 0.3.0 has it.

**How it shows.** An independent review recorded it (K19). Sixty sites on links of 5 and 2 Mbit/s with long queues caused 80 and 94 elections, although versions were still saved. With [10,000 sites on one machine](../thousands-of-sites.md), peers waited 82 s behind the sites' handshakes.

**The cause.** Heartbeats share their link and their port with the sites. The throttle on downloads never acts below 32 MB/s, and does not see lost packets. Uploads are not throttled at all.

**What has changed.** A peer [no longer waits for a place behind a crowd at another address](silent-sockets.md). It still does if it shares that crowd's address, as on one machine, or if the crowd has thousands.

**What was tried.** We lowered the floor to 50 kB/s, and ran the real throttle in virtual time. The test below then passes. But the throttle goes by how late the peers' answers are, and a busy machine makes those late too.
With an idle link and every answer 0.4 s late, 300 downloads of 80 MB took 998 s in place of 706 s. With pieces of 16 kB as well, which suit a thin link, even 30 downloads took 926 s in place of 4 s, and slow downloads held up a fast one.
A busy machine is far more common than a node on a link of 5 Mbit/s, and the elections did not stop the rounds.

**The cause that we had missed.** `openraft` keeps one heartbeat in flight to each follower. On links with short queues, as in the stress test at 150 ms and 50 Mbit/s, a full link shows as lost packets. TCP then waits at least 0.35 s, and twice that after a second loss, and no other heartbeat goes out meanwhile.
With long queues, heartbeats came a whole round trip apart. After a second we gave the call up, which closed its connection, so the next heartbeat also needed a handshake.

**The fix** has three parts.

- A heartbeat that is unanswered after 1.5 round trips is sent again on another connection, and any answer counts. Copies are left running for 3 s, so their connections stay open. A peer that has been silent for 1.5 s gets only one a second. The election timeout is unchanged, so a real failover is as quick as before.
- The throttle times empty pings that are handled on the heartbeats' threads. It used to time reports, which wait for the ledger's lock, and so took a busy machine for a full link.
- With pings half a second late, the throttle may go below 32 MB/s, but only to half of the best rate that the link has carried, averaged over 30 s. That bounds the harm when something else, such as uploads, fills the link.

Peers got no port of their own. A new connection between nodes still waits behind a crowd of handshakes from the same address, but a late heartbeat no longer costs its connection. We have not repeated the run with 10,000 sites. Queues of more than 3 s that uploads cause still bring elections.

**The test.** `sixty_downloads_leave_a_link_of_five_megabits_prompt_enough_for_heartbeats` in [`throttle.rs`](../../crates/apps/coordinator/src/resources/throttle.rs). It runs the real throttle against a model of the link in virtual time, and is unchanged.
`connections_that_stall_cause_no_election` and `queues_that_grow_to_two_seconds_cause_no_election` in [`elections.rs`](../../crates/io/replica/tests/cluster/elections.rs) both failed before the fix.
The second was first written to demand a commit while round trips took 2 s. That was a wrong guess: `openraft` takes no proposal unless a majority has answered a request of the last 0.85 s. Such queues therefore still pause the log, but it goes on in the same term once they drain, which is what the test now demands.

**On real TCP,** with 150 ms, 50 Mbit/s and 18 sites, none of 25 rounds had an election. The stress test saw one in 7 of 10 rounds of release 0.3.0, whose uploads were somewhat longer.
A later run had none in 100 rounds. After [far uploads had become faster](../thin-link.md) and [the lease had changed](queues-pause-the-log.md), two runs of 50 rounds had none either. No round was aborted. These were test builds on a busy machine.
