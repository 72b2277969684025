# A log that lagged erased a conviction from the kits

**Who found it.** It was a lead from reading [the note of revocations](restore-forgets-revocations.md), which we then showed on real nodes.

**How it showed.** A site was convicted while one replica was down. The other two lost their disks, and the operator started from the survivor. A restore with their kits then left the site in good standing.

**The cause.** A conviction can be lifted, so the kit took the ledger's convictions in place of its own. It did so even if the ledger had never had them.

**The fix.** The kit drops a conviction only if the node has seen it go. Either its ledger had it just before, or the audit lines that come with a snapshot reinstate the site.

**The tests.** `a_start_from_a_log_that_lags_erases_no_conviction_from_the_kits` in [`convictions.rs`](../../crates/apps/wardround/tests/alliance/operations/convictions.rs) failed before the fix. The other test there shows that both ways still lift a conviction.

**The cost.** A node that crashes between fetching those lines and installing their snapshot keeps a lifted conviction in its kit. A restore with that kit revokes the site, and names it.
