# A replica that starts with a wrong clock, while another is down, misdates audit lines

**This bug is open.** It was known (K23), and an independent test of the core showed it (YC8).

**How it shows.** One replica of three started with its clock an hour ahead, while another was down. It was elected, and dated its lines an hour ahead until the third replica returned.

**The cause.** A node starts from its own clock, and only [a majority](clocks.md) can move its count. Two clocks that disagree are no majority.

**Why no whole fix is possible.** After both have restarted, they see the same whether one clock is an hour ahead, or the cluster was down for an hour and the other clock is behind. So any choice is wrong in one of those cases.
Taking the earlier clock would let a machine that has reset to 1970 mislead the sound one too. Waiting for the third replica would stop a majority from working.
If only the wrong one has restarted, the other still has the agreed time. Its reports do not say so, and we have not changed them for that case.

**The test.** `a_node_that_starts_with_a_wrong_clock_beside_a_dead_node_goes_by_the_right_one` in [`clock.rs`](../crates/core/identity/src/clock.rs) is expected to fail.
