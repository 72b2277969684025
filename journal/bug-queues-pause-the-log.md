# Long queues between the replicas pause the log

**This bug is open.**

**How it shows.** Three replicas run, and the round trip between them grows to 2 s. No message is lost and no election is held, but nothing is committed until the queues drain.

**The cause.** `openraft` takes no proposal unless a majority has answered a request of the last 0.85 s. [The fix for needless elections](bug-needless-elections.md) found this, and its test then stopped demanding a commit.
If the links are always that slow, [declare their round trip](../docs/operations.md#slow-networks).

**The test.** `the_log_goes_on_behind_queues_of_two_seconds` in [`elections.rs`](../crates/io/replica/tests/cluster/elections.rs) has that demand again.
