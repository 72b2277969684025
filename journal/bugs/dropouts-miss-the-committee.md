# On a busy machine, the last round's dropouts missed the committee, and the next dropouts cost a round

**Who found it.** Our own test of `cold_restarts.toml`, which failed now and then under load (K94).

**How it showed.** Six of 16 sites drop out of each round, and the scenario allows no abort. On a starved machine, rounds ended as `too_few_confirmations`. The next attempt saved the version, so only time and training were lost.

**The cause.** The leader waited [one second](small-committee.md) for the keys of the last round's dropouts. They have to reconnect first, which took them longer. So the committee had 11 to 13 holders, and it takes 14 to survive six dropouts.

**The fix** is in [`setup.rs`](../../crates/core/ledger/src/scheduler/setup.rs). The dropouts get three seconds, the time that a site has to reach another node, if the committee could survive as many dropouts again with their keys and not without them. Otherwise they get one second, as before.
We had [built this wait before](../second-sweep-after-the-fixes.md#two-tests-that-fail-under-load), but had no evidence for it, because the load changed between the runs. This time we started the old and the new code together on one core, beside 8 to 30 busy loops.

| | Runs | Runs that lost a round | Rounds lost |
|---|--:|--:|--:|
| One second | 19 | 11 | 17 |
| Three seconds where needed | 19 | 0 | 0 |

Thirteen of the 17 rounds ended as `too_few_confirmations`, and four as `too_few_uploads`. In the three of those four that we read, the cohort had closed without one or two sites. The longer wait for keys gives such sites more time too, but it does not aim at them.

**The tests.** `dropouts_get_three_seconds_if_only_their_keys_let_the_committee_survive_as_many_again` in [the ledger's `waits.rs`](../../crates/core/ledger/tests/ledger/waits.rs). The scenario and its test are unchanged.

**The cost.** If such dropouts stay away, the next round's set-up takes up to two seconds longer, while the sites train. One dropout of four sites is such a case, and one of five or more is not. A site that starves for over three seconds still misses the committee.
