# A punctual site can be left out of a round in which nodes keep failing

**This bug is open** for a long run of failures. The cases that showed it are fixed.

**How it showed.** An independent review listed it from reading (K83). With a box of ten minutes, a site's node failed three times in a row. The round closed 20 s after the third failure, although the site needs 44 s to move. And in a first round with a box of 100 s, three sites of twelve whose transfers take 180 s were left out after 111 s.

**The cause.** A round gave lost time back at most twice. Its deadline was fixed in the invitation, and came from transfer times that sites had reported in earlier rounds.

**The fix.** Failures now count in full until the round is half as long again. With that box, each of five nodes can fail in turn. The first round closes by the deadline that the sites' reports during it call for, within the charter's limit. Those reports describe later rounds, whose transfers are shorter, so a very thin link can still miss round 1.

**The cost.** If a node keeps failing and a site hangs, such a round lasts 16.5 minutes in place of 12.7. A first round can last as long as the second.

**Why some limit must stay.** The leader cannot tell a site that is on its way from a failed node from one that hangs. If every failure gave time back, one failing node and one hung site would hold a round for ever.

**The tests.** `a_site_gets_the_time_to_leave_each_of_five_nodes_that_fail_in_a_round` and `the_first_round_waits_for_a_region_with_thin_links` in [`ledger/node_failures.rs`](../crates/core/ledger/tests/ledger/node_failures.rs) show the fix. `a_site_gets_the_time_to_leave_the_sixth_node_that_fails_in_a_round` in [`ledger/open_rounds.rs`](../crates/core/ledger/tests/ledger/open_rounds.rs) is expected to fail. The review also notes that the satellite sites' counted share fell from 0.93 to 0.82 in one run of `scaled_rush.toml`. We did not repeat that.
