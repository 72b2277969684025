# A hospital that upgraded one round late made a worse version the best

**Who found it.** An independent test of the operator's tools (SC1). No release had this.

**How it showed.** The first round after the upgrade from 0.4.0 lacked the hardest site. The best version, with a loss of 0.558, then gave way to one with 0.678 on the same sites, and a rule for deleting versions took it.

**The cause.** [The rule for figures of different sites](best-of-other-sites.md) began empty at the upgrade. It took its first figure as it was, and linked all later ones to that.

**The fix.** The rule begins with the figures that 0.4.0 kept, which are the former bests and the latest, and with the sites of their sums. `audit verify` works out the same from the log.

**The test** is `a_site_that_upgrades_late_does_not_choose_the_best_version` in [`choosing.rs`](../../crates/core/ledger/tests/ledger/choosing.rs). The fix costs nothing.
