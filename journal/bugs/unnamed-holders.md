# A needed holder that withholds its shares is not shut out

**This bug is open.** Such a holder is now named.

**How it showed.** An independent review listed it from reading (K62). One holder of three stays online, and refuses to confirm about every second seal. After five lost rounds its standing is still clear. With differential privacy, each such round spends budget.
`status` named it only if it cost two rounds of one version.

**The cause.** A holder that withholds looks like one whose link has failed, and the ledger forgot each failure with the next version.

**What is fixed.** The ledger counts the rounds of the whole study that failed for want of each site's shares. From the second on, `status` names the site until the next version is saved. No decision depends on that count, so an honest site loses nothing by it.

**Why shutting it out is no fix.** We played 20 sealed rounds with one such holder. It cost 11 rounds among 3 sites, and none among 4, 5 or 12. So one holder does harm only where the study needs every holder, and without it that study saves nothing at all.
A larger study is harmed only if nearly half of its holders fail together, which is what an outage looks like. And a limit of five lost rounds would, within 100 rounds, shut out 98% of the needed honest sites that miss a tenth of their confirmations.

**The tests.** `a_holder_that_costs_one_round_of_each_version_is_named_with_the_second` in [`ledger/late_sites.rs`](../../crates/core/ledger/tests/ledger/late_sites.rs) shows the fix. `a_holder_that_withholds_its_shares_is_named_within_five_lost_rounds` in [`inquest/open_bugs.rs`](../../testing/dst/tests/inquest/open_bugs.rs) asks for a change of standing, and is expected to fail.
