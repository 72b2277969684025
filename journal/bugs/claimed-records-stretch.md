# A site that claims many records holds a round for ten boxes

**This bug is open.**

**How it shows.** An independent review listed it from reading (K62). One site of five claims the largest weight that the charter allows, and never uploads. The round has its quorum at once, and closes after ten boxes. The wait returns after 1, 2, 4, 8 and 16 misses, and then after every 32.

**The cause.** A site with 30% of the records is worth waiting for, and nobody can check a sample count.

**Why no rule for waiting can end it.** Take an honest hospital with that many records, which delivers after nine boxes. Until then it sends exactly what the liar sends. A rule that closes on the liar sooner therefore leaves a third of the records out of every version. Only outside knowledge tells them apart, such as a size that the root signs for each site, and that would be a new term of the charter. `max_samples` limits the claim, and the wait stays within the promised ten boxes.

**What a shorter wait would cost.** We modelled an honest large hospital whose times have the brief's tail, with the 99th percentile at 20 times the median.

| It is awaited for | 1.5 boxes | 2 | 5 | 10, as now |
|---|--:|--:|--:|--:|
| Rounds that count it, if its median is one box | 62% | 70% | 89% | 96% |
| If its median is three boxes | 30% | 38% | 65% | 83% |

**The test.** `a_site_that_only_claims_many_records_does_not_hold_a_round_for_five_boxes` in [`ledger/open_rounds.rs`](../../crates/core/ledger/tests/ledger/open_rounds.rs).
