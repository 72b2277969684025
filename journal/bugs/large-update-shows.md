# A version can be the update of one site whose step dwarfs all the others

**This bug is open.** It is what is left of [a sum that was one site's update](one-site-sum.md).

**How it shows.** An independent review found it. Three of four sites moved the model by 1e-7, and the fourth by 1e-3. Another hospital read that site's update from the first version, with a cosine of 1.000000.

**The cause.** Any update that is not zero counts as a move. The default bound leaves an outlier about five times as large as the others, or 45 times in release 0.5.0, which is still most of the sum.

**What was considered.** The size histograms show such a round before its sum is opened, so the leader could abort it. But one site could then stop every round by sending a large update, and the masks hide which site that is.

**What was tried.** Two fixes were built, and neither was kept.

- Every sum in which one site had nine tenths of the size was repeated, with a bound of four times the others' size. An honest main hospital was then clipped in every version, two honest giants had the bound narrowed and widened again and again, and one hostile trainer beside an honest outlier cost 241 repeats in 60 versions, where it costs 5.
- An outlier was scaled down to the median and not only to the bound, and a first round that one would dwarf was repeated. That mended the case above, and was undone because it caused a worse bug.

**An independent review** found that worse bug. Sites cannot check the bound or the median that they are told. A lying coordinator could put the bound just above the smallest update, and the median near zero. All other sites then scaled themselves down to nothing.
Among 16 sites of which one was half as large as the rest, the sum was that site's update, with a cosine of 1.000000. That was possible in any study with the default clipping, however many sites it had.
A floor under the median would not cure it, since whatever hides a large site from the others also lets a coordinator hide the others from a small one. So clipping must never leave a larger update smaller than another.
`no_bound_and_no_median_let_a_lying_coordinator_pick_out_the_smallest_site` in [`encoding/clipping.rs`](../../crates/core/encoding/tests/encoder/clipping.rs) failed with that fix, and now guards the rule.

**A third attempt (K115)** kept a sum closed if its size reports were lopsided, as we do for weights. 33 of the encoder's 158 tests then failed. Honest studies stopped for good, such as one with a main hospital that takes larger steps, and so did small studies with one broken trainer. The masks hide which site to mend, so we did not keep it.

**Why no fix is left.** If the true mean is nearly one site's update, a study can save it, save another step, or save none. The first is this leak, the second is a wrong answer unless the charter asks for it, and the third lets any one site stop the study unnamed.
`clip_norm = "median"` scales every large update down, and [differential privacy](../../docs/privacy.md) bounds the leak.

**The test.** `test_a_version_is_not_the_update_of_the_one_site_whose_step_dwarfs_the_others` in [`test_open_sums.py`](../../python/tests/test_open_sums.py).
