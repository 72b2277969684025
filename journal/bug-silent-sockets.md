# Silent sockets from one address delay every new connection

**This bug is open.**

**How it shows.** An independent review found it (S7). A stranger held 9,000 silent sockets to each node. `wardround status` then took 4 to 21 s in place of 0.2 s, and a restarted node once took 35 s to be ready. Rounds went on.

**The cause.** When the pool of handshakes is full, the node accepts nobody until the flooder's oldest socket has had its grace period.

**The planned fix.** When the pool is full, drop a newcomer from the address that holds the most, and let any other take the place of that address's oldest at once.

**The test.** `a_member_does_not_wait_for_the_silent_sockets_of_another_address` in [`serving.rs`](../crates/io/net/tests/serving.rs).
