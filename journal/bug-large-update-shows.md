# A version can be nearly the update of a large site that is not clipped

**This bug is open.** It is what is left of [a sum that was one site's update](bug-one-site-sum.md). The case that first showed it is mended.

**How it showed.** An independent review found it. Three of four sites moved the model by 1e-7, and the fourth by 1e-3. Another hospital read that site's update from the first version, with a cosine of 1.000000.

**The cause.** Any update that is not zero counts as a move. In a study's first round no bound had been learned, so the large update was not scaled down. In later rounds it was scaled down only to the bound, which is 45 times the others' size.

**What is mended.** Both changes are for a study that clips outliers, as it does by default, and that began in format 7.

- An outlier is scaled down to the last version's median, and not to the bound.
- If a first sum would have an outlier with nine tenths of its size, the round is repeated unopened as `one_update_dwarfs`, with the bound and the median that its reports give. That happens at most once in a study, so a hostile site gains little.

**What is left.** A sum still shows a large update that nothing clips.

- The site is below the bound. One that is 30 times as large as three others has a cosine of 0.998 with the sum. Two large sites lift the bound, if the charter tolerates one colluder.
- The charter has `clip_norm = "none"`, or a number far above the other updates.
- The large update first comes in the retry of an opened first sum. A narrower bound could then reveal a site exactly, by the difference of the two sums.
- Most sites did not move in the last version, so its median is zero. An outlier is then scaled down only to the bound.

**What was tried for those.** We built a repeat for every sum in which one site has nine tenths of the size, in any round and at most twice for a version. It narrowed the bound to four times the others' size, and scaled the site down to theirs.
That hid a site that was 40 times as large, but it failed five tests of the `encoding` suite, and we did not keep it. Three show why:

- An honest main hospital that was 30 times as large as the others was clipped in every version.
- Two honest giants that took turns had the bound narrowed and widened again and again, where they cost one repeat today.
- One hostile trainer beside an honest outlier cost 241 repeats in 60 versions, where it costs 5 today.

The leader could instead abort such sums. But one site could then stop every round by sending a large update, and the masks hide which site that is.

**The planned fix.** There is none for the rest. `clip_norm = "median"` scales every large update down, and [differential privacy](../docs/privacy.md) bounds the leak.

**The tests.** [`encoding/dwarfing.rs`](../crates/core/secagg/tests/encoding/dwarfing.rs) and `test_a_version_is_not_the_update_of_the_one_site_whose_step_dwarfs_the_others` in [`test_one_sum.py`](../python/tests/test_one_sum.py) show what is mended.
`test_a_version_is_not_the_update_of_a_large_site_that_is_not_clipped` in [`test_open_sums.py`](../python/tests/test_open_sums.py) is expected to fail.

**The cost.** An honest outlier counts as much as an ordinary site, where it counted 45 times as much. A small study that has one from the start repeats its first round. The calibration has one more field, and the audit log one more cause.
