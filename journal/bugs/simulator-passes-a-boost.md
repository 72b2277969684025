# The simulator passes a version with a boosted update

**How it showed.** An independent review found it (G4). A small site sent 20 times its bound, two versions were 33% off the honest step, and the simulator exited with 0.

**The cause.** It worked out the true mean from what the booster had sent.

**The fix.** A saved version with a boost is a violation, unless the audit log [marks it as spoiled](spoiled-version-built-on.md) by that site. [The boost itself](hidden-boost.md) can still be saved, so the simulator now reports that bug in the worlds that have it.

The simulator also got an operator, who resumes after such a mark, and a root, which signs a waiver where no safe set of sites exists.

**The tests.** `the_simulator_does_not_pass_a_version_with_a_boosted_update` and `the_root_signs_the_waiver_that_a_study_with_no_sites_to_spare_needs` in [`sim.rs`](../../testing/sim/tests/sim.rs).

**The cost.** None to the product.
