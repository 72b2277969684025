# One census gave a node each hospital's exact count

**How it showed.** An independent review found it (V8). Six hospitals reported a feature that is 1 for a patient who died. From the one sum, a node that knew their numbers of patients read every hospital's number of deaths, in 10 of 10 censuses. It took a small study, and only nodes see that sum.

**The cause.** Each site sent every bit of its squared mean, so the sum's low bits were a checksum of the sites' means.

**The fix.** A site fills the digits of a feature's mean and variance that lie below float64's last with secret random ones.

**What remains.** The pooled mean and variance are still true to about 50 bits, and those two figures limit which counts are possible. Among very few hospitals of known sizes they can leave only one answer. Only noise would prevent that, so it is [a known issue](values-show-in-sum.md).

**The test.** `the_last_digits_of_one_sum_do_not_give_each_hospitals_number_of_cases` in [`evaluation.rs`](../../crates/core/model/tests/evaluation.rs).

**The cost.** Each site's mean and variance move by less than their last binary digit. No format changed.

**An independent review** only read the fix. A `mean` under `exact_metrics = true` still has zeros in those digits. By its estimate they give a node about ten bits in all, which could matter among three or four hospitals. It did not try that.
