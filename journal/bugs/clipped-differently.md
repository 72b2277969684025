# After a restore, one colluder could get an outlier's update

**How it showed.** An independent review recorded it (K11). A study went back several versions and made them again. One site overstated its own size, which moved the median. An outlier was then clipped differently in two sums over the same sites, and their difference had a cosine of 1.000000 with its update.

**The cause.** The later versions were clipped as before only while the two runs' median sizes were alike. That was meant to keep the bounds of a run that had gone wrong from spoiling its replacement, but one site can make two runs look unlike.

**The fix.** The earlier run's bounds always hold. Entries of format 6 keep the old rule.

**The test.** `a_site_that_moves_the_median_after_a_restore_gets_no_outliers_update` in `encoding/colluders.rs`.

**The cost.** If the earlier run's updates collapsed, its bounds can clip the new run until that has got as far. That happens with `clip_norm = "median"`, or in a step in which the earlier run clipped a site. In the second case, a round that would clip more sites than the charter allows [is repeated as `bounds_fixed`](unfair-clipping.md) until the root signs a waiver.

**An independent review** only read the fix, and found no way around it beyond what this page says.
