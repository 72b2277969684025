# A sum that is only just balanced is still nearly its heaviest site's update

**This bug is open.** It is what is left of [a sum that was one site's update](bug-one-site-sum.md) (K34).

**How it shows.** Weights of 80 and six times 2 pass the rule of nine tenths. If the updates are unrelated, the step has a cosine of 0.998 with the heavy site's. The same limit holds for [combinations of sums](one-gate.md), in which colluders also count as sites that hide.
Combinations beyond the search's limit are not weighed, and sites do not remember the cap.

**The cause.** The rule adds up the other weights, whereas unrelated updates add up as squares. Any limit lets the case just below it through.

**What was tried.** Nothing in this release. A limit on the squares would lower the cap in more studies, and hospitals have approved charters that say nine tenths. A `max_samples` near a typical site's count avoids it.

**The test.** `no_saved_step_is_nearly_the_heaviest_sites_update` in [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs).
