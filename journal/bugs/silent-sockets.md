# Silent sockets from one address delayed every new connection

**How it showed.** An independent review found it (S7). A stranger held 9,000 silent sockets to each node. `wardround status` then took 4 to 21 s in place of 0.2 s, and a restarted node once took 35 s to be ready. Rounds went on.

**The cause.** When the pool of handshakes was full, the node accepted nobody until the flooder's oldest socket had had its grace period. Everyone else waited in the kernel's backlog, which is one queue for all addresses.
The monitoring port and the dashboard did the same.

**The fix.** [All three](../../crates/io/net/src/entrance.rs) now go on accepting. If the pool is full, a newcomer takes a place at once from an address that holds at least two more than its own. Any other waits in a queue as long as the pool, whose oldest is closed when it overflows.
We had planned to close such a newcomer, but that would turn away an honest crowd behind one address, and let silent sockets lock out the others at their own.

**The test.** `a_member_does_not_wait_for_the_silent_sockets_of_another_address` in [`serving.rs`](../../crates/io/net/tests/serving.rs).

**The cost.** Waiting connections now take file descriptors: up to 4,096, or a tenth of the limit. If more than twice that many dial at once from one address, some must dial again.
A caller that shares a flooder's address, as behind a proxy that hides addresses, competes with it, and so does everyone if the flooder has thousands of addresses.

**An independent review** ran the first reproduction again, with 9,000 sockets for 45 s. `wardround status` took 0.1 to 0.5 s, and a restarted node was ready in 1.0 s.
