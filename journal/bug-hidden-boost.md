# A patched agent can exceed its bound unseen

**This bug is open.**

**How it shows.** An independent review found it (G4). Beside large hospitals, a site with 0.02% of the records sent 20 times its bound. Two versions were 33% off the honest step, the log said `clipped_sites: 0`, and the simulator reported no violation.

**The cause.** A site clips its own update. The sum is checked only against what all the sites together could have made, and the large sites leave room in that. Only an inquest checks one site, and few rounds have one. The simulator takes what a booster sent for its true update.

**The planned fix.** The simulator will report every saved boost as a violation. Stopping the boost needs an inquest before every save, and that must not stall a round when sites drop out. It has not been tried yet. Until then, a higher `spot_check_rate` finds a booster sooner.

**The tests.** `an_update_of_ten_times_the_bound_is_not_saved_unseen` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs), and `the_simulator_does_not_pass_a_version_with_a_boosted_update` in [`sim.rs`](../testing/sim/tests/sim.rs).
