# A waiver for one site exposed another that had stopped moving

**Who found it.** We did, by reading. It was our wrong guess at the cause of [another leak](waiver-outlasts-its-steps.md), but a test showed that it was real too.

**How it showed.** An idle site was counted in a lost sum, and left under a waiver. In the retry another site was idle. The two sums differed by that site's update, and no waiver named it.

**The cause.** The gate trusts equal counts of idle sites in a retry by the same sites. It ignored exempt sites when it compared the sets, though it had counted them among the idle ones.

**The fix.** The sets must be the same with their exempt sites.

**The test.** `an_idle_site_that_leaves_under_a_waiver_does_not_excuse_another_that_stops_moving` in `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`).

**The cost.** If a lost sum had an idle site and one of its sites is gone, a small study needs a waiver for all of them.
