# After a restore, one colluder can get an outlier's update

**This bug is open.**

**How it shows.** An independent review recorded it (K11). A study goes back several versions and makes them again. One site overstates its own size, which moves the median. An outlier is then clipped differently in two sums over the same sites, and their difference has a cosine of 1.000000 with its update.

**The cause.** The later versions are clipped as before only while the two runs' median sizes are alike. The retry rule now [refuses to open a saved set again](bug-repeated-step-shows-records.md), so this needs the root's waiver. Without one, the two sums also differ in at least three sites, and an outlier can still be most of their difference.

**The planned fix.** Always impose the earlier run's bounds, although they may clip the new run.

**The test.** `a_site_that_moves_the_median_after_a_restore_gets_no_outliers_update` in [`encoding/colluders.rs`](../crates/core/secagg/tests/encoding/colluders.rs). It plays the encoding alone, without the retry rule.
