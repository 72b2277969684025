# Benching does not find two poisoners

**This bug is open.**

**How it shows.** An independent review listed it from reading (K62). Two sites of twelve spoil the first attempt at each version whenever they are counted. They cost 40 rounds in 40 versions, where one alone is found within seven.

**The cause.** The ledger suspects only the sites that were in every rejected sum. Each poisoner is cleared by a sum that the other spoils while it sits out.

**What we tried.** We modelled a search for pairs, which always benches the group that holds the most pairs not yet ruled out. A rejected sum rules out only the pairs that sat out whole. The study has twelve sites and a quorum of eight, and we played every pair of poisoners.

| Sites benched | Rounds lost until a sum is clean, on average | At most | Rounds that keep their quorum if a tenth drop out |
|--:|--:|--:|--:|
| 2, as now | 33.5 | 66 | 93% |
| 3 | 11.8 | 26 | 77% |
| 4 | 6.2 | 13 | 43% |

With two benched, no search can do better, since each round tests one of the 66 pairs. With more, it would lose rounds to dropouts in every study whose validation rejects two sums for an innocent reason. So we did not add it.

**The test.** `two_sites_that_spoil_first_attempts_are_found` in [`ledger/rejected_sums.rs`](../../crates/core/ledger/tests/ledger/rejected_sums.rs).
