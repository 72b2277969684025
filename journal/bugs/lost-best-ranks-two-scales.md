# Once the best version was lost, a version beat an earlier one that its own sites preferred

**Who found it.** Our seeded histories with an operator (seed 5), after a change to the gate had given that seed another course.

**How it showed.** A study went back, lost its best version to a keep rule, and then undid the way back. The next best had a figure of 0.56 from all sites. A later version with 0.44 from the same sites replaced it, although more was better.

**The cause.** A set's first figure can be ranked as it is, and also be the baseline from which its later figures are measured. Those two scales agree on who beats the best version, but not on the order of the others.

**The fix.** A figure that is worse than its ranked baseline gets a score that is worse by at least as much.

**The test** is `once_the_best_is_lost_no_version_beats_an_earlier_one_that_its_own_sites_prefer` in [`choosing.rs`](../../crates/core/ledger/tests/ledger/choosing.rs). The fix has no cost.
