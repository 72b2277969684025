# Long queues between the replicas pause the log

**This bug is fixed.**

**How it shows.** Three replicas run, and the round trip between them grows to 2 s. No message is lost and no election is held, but nothing is committed until the queues drain.

**The cause.** `openraft` takes no proposal unless a majority has answered a request of the last 0.85 s. [The fix for needless elections](needless-elections.md) found this, and its test then stopped demanding a commit.
If the links are always that slow, [declare their round trip](../../docs/operations.md#slow-networks).

An overloaded machine shows the same. In one run of `waiting_uploads.toml` on a small part of one core, a leader that was in touch refused proposals and reads for six seconds.

**The options.** `openraft` uses one length, its lease, both for that limit and for the time in which a voter refuses other candidates.

| Design | Verdict |
|---|---|
| A longer lease | Every failover would take that long. |
| Answer each heartbeat with the reply to an earlier one | `openraft` would confirm reads by those replies, so a read could be stale. |
| A patched `openraft` | We would have to keep a fork for one condition. |
| A long lease in `openraft`, and our own short one for votes | Chosen. No read relies on a lease, so it touches only progress. |

**The fix** is in [`lease.rs`](../../crates/io/replica/src/lease.rs). A leader takes proposals, and waits to confirm a read, for 6.2 s. A voter's lease is still 0.85 s. After that, it tells `openraft` that the leader has handed over, which is the library's own way to end a lease. Pre-votes change no state, so we answer them ourselves.

**The cost.** If a handover fails and no other voter can stand, the old leader now resumes after up to 6.2 s, where it took 0.85 s. Round trips of over 3 s still stop the log, since calls then time out.

**The test.** `the_log_goes_on_behind_queues_of_two_seconds` in [`elections.rs`](../../crates/io/replica/tests/cluster/elections.rs) was the expected failure. It is an ordinary test now, and also demands a follower's read.
