# A punctual site can be left out of a round

**This bug is open.**

**How it shows.** An independent review listed it from reading (K83). With a box of ten minutes, a site's node fails three times in a row. The round closes 20 s after the third failure, although the site needs 44 s to move. And in a first round with a box of 100 s, three sites of twelve whose transfers take 180 s are left out after 111 s.

**The cause.** A round gives lost time back at most twice, so that a node that keeps failing cannot hold it. The deadline is fixed in the invitation, and comes from transfer times that sites report in earlier rounds.

**What a fix would take.** A larger allowance only moves the first limit. For the second, sites would have to measure their links before the first invitation. Neither was built.

**The tests.** `a_site_gets_the_time_to_leave_the_third_node_that_fails_in_a_round` and `the_first_round_waits_for_a_region_with_thin_links` in [`ledger/open_rounds.rs`](../crates/core/ledger/tests/ledger/open_rounds.rs). The review also notes that the satellite sites' counted share fell from 0.93 to 0.82 in one run of `scaled_rush.toml`. We did not repeat that.
