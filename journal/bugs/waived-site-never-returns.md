# A site that a waiver named was not invited again after a lopsided round

**Who found it.** An independent test of the core (YB6).

**How it showed.** In a study with named sums, the largest site failed and the root signed the waiver for it. The others were lopsided, so a round was aborted. The site was mended, but no later round invited it, and all were aborted.

**The cause.** After such an abort, the leader invites only the sites of the earlier sums. It took those to be the sites that the rule protects, which a waived one is not.

**The fix.** It invites every site that those sums counted.

**The test.** `with_named_sums_a_waived_site_that_is_back_is_invited_to_balance_the_others` in [`heavy_sites.rs`](../../crates/core/ledger/tests/ledger/heavy_sites.rs). The fix has no cost.
