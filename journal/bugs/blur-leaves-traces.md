# Updates with few values can still be read in some cases

**This bug is open.** It is what remains of [the updates with few distinct values](few-values.md) (K33).

**How it shows.** Each version has other factors for [the blur](../blurring.md). If a site's signs stay the same over many versions, the mean of those steps shows them again.
The agent recognizes up to 128 magnitudes in a tensor, given 512 moved values or 16 for each magnitude, unless they all move alike. A tensor of under 16 values, a running statistic, and signs with a strong weight decay are not recognized at all. And where all sites' updates keep a fixed relation other than [that of twins](twins-show-the-blur.md), such as a tie to a slice, only the blur is left of it.

**Why it is not fixed.** Factors that stay the same for a whole study would not average away. But each element would then again have only a few possible values, which many versions show. The factors would also be a lasting bias, where today they are noise.
Noise of mean zero averages away by its nature, so only [differential privacy](../../docs/privacy.md) bounds what many versions show. Without `blur`, the sites withdraw such updates instead.

**The test** is `signs_that_stay_the_same_over_many_versions_cannot_be_read` in [`blur.rs`](../../crates/core/model/tests/blur.rs). `signs_under_a_weight_decay_are_few_valued` in [`digits.rs`](../../crates/core/encoding/tests/encoder/digits.rs) shows the decay.
