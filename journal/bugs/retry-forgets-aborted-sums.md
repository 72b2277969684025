# The retry rule forgot aborted sums, so a restore could expose a site

**How it showed** (V4, P4). A sum was rejected, a safe retry was saved, and the root restored the version. The next sum differed from the rejected one by one site, whose update came out with a cosine of 1.000000.
No waiver, deadline or conviction was involved, and `audit verify` passed.

**The cause.** The first save in an era dropped that era's aborted sums, in the ledger and in the verifier. That was meant to end the exemptions of [the deadline](retry-exemptions.md). But the nodes and the `--validate` command had seen those sums.

**The fix.** In format 7 no sum is forgotten. The promise checker now follows restores too, where it used to compare only sums on the same version number.

**The tests.** `an_aborted_sum_is_not_forgotten_when_its_retry_is_saved` in `--test ledger`, and `an_aborted_sum_still_binds_after_its_retry_was_saved` in `--test verify`. Each also shows that format 6 allows the unsafe set.

**The cost.** The ledger keeps one more bit for each site and aborted sum. A repeated step has fewer sets to choose from. Sums that a cluster forgot in format 6 stay forgotten.

**The independent attack.** The review's case now waits, with real processes. Random histories with restores at each stage of a round found no needless wait.
