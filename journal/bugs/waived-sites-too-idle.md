# Every round was aborted, and no wait shown, once too few of the waived sites moved

**Who found it.** Seed 517 of the ledger's upgraded histories.

**How it showed.** A waiver named the four sites of an earlier sum, and two of them were idle. The rule kept a fifth site out, so every round ended as `too_few_moved`. `status` named no waiver.

**The cause.** The leader allowed for idle sites only while the rule protected a site of an opened sum. But the rule also keeps out a lone newcomer.

**The fix.** It allows for them whenever the rule applies, so `status` asks for a waiver that names the newcomer.

**The test.** `status_names_the_newcomer_that_a_retry_needs_once_too_few_of_the_waived_sites_move` in `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`). The fix has no cost.
