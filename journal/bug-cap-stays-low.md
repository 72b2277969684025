# Some caps on weights never rise again

**This bug is open.** It is what is left of [weights that were flattened for good](bug-idle-sites-flatten-weights.md).

**How it shows.** One site of 80 samples and six of 2 are just balanced. One round without some light sites lowers the cap to 2, and it stays there when they return. In a study with named sums no cap rises.

**The cause.** The sums under the two caps would differ by the heavy site's update alone. [Raising the cap](raising-the-cap.md) has the options. Waiting for the absent sites before the cap falls would help here, and has not been tried.

**The test.** `one_passing_absence_does_not_lower_the_cap_of_a_lone_heavy_site_for_good` in [`heavy_sites.rs`](../crates/core/ledger/tests/ledger/heavy_sites.rs).
