# Benching does not find two poisoners

**This bug is open.**

**How it shows.** An independent review listed it from reading (K62). Two sites of twelve spoil the first attempt at each version whenever they are counted. They cost 40 rounds in 40 versions, where one alone is found within seven.

**The cause.** The ledger suspects only the sites that were in every rejected sum. Each poisoner is cleared by a sum that the other spoils while it sits out.

**What a fix would take.** The search would have to allow for several culprits, as group testing does, within the retry rule. That was not built. It would also be slow: a rejected sum rules out only the pairs that sat out whole. This study benches two sites at a time, so the worst case takes 65 lost rounds, one for each innocent pair. Benching four would leave a bare quorum, which any dropout fails.

**The test.** `two_sites_that_spoil_first_attempts_are_found` in [`ledger/rejected_sums.rs`](../crates/core/ledger/tests/ledger/rejected_sums.rs).
