# A punctual site was left out of a round in which nodes kept failing

**How it showed.** An independent review listed it from reading (K83). With a box of ten minutes, a site's node failed three times in a row. The round closed 20 s after the third failure, although the site needs 44 s to move. And in a first round with a box of 100 s, three sites of twelve whose transfers take 180 s were left out after 111 s.

**The cause.** A round gave lost time back at most twice. Its deadline was fixed in the invitation, and came from transfer times that sites had reported in earlier rounds.

**The fix.** Failures now count in full until the round is half as long again. With that box, each of five nodes can fail in turn. A sixth still left the site out, so a second change lets failures count up to ten boxes while an awaited site says that it has finished training. The first round closes by the deadline that the sites' reports during it call for, within the charter's limit. Those reports describe later rounds, whose transfers are shorter, so a very thin link can still miss round 1.

**The cost.** If a node keeps failing and a site hangs, such a round lasts 16.5 minutes in place of 12.7. If that site hangs in its upload, or lies about its work, the round lasts the full ten boxes. A first round can last as long as the second.

**The limit that stays** is the promise that no site holds a round beyond ten boxes. The leader cannot tell a site that is on its way from a failed node from one that only says so.

**The tests.** `a_site_gets_the_time_to_leave_each_of_five_nodes_that_fail_in_a_round` and the two tests after it in [`ledger/node_failures.rs`](../../crates/core/ledger/tests/ledger/node_failures.rs) show the fix. The review also notes that the satellite sites' counted share fell from 0.93 to 0.82 in one run of `scaled_rush.toml`. We did not repeat that.
