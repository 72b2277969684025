# One census gives a node each hospital's exact count

**This bug is open.**

**How it shows.** An independent review found it (V8). Six hospitals reported a feature that is 1 for a patient who died. From the one sum, a node that knew their numbers of patients read every hospital's number of deaths, in 10 of 10 censuses. It takes a small study, and only nodes see that sum.

**The cause.** Each site sends every bit of its squared mean, so the sum's low bits are a checksum of the sites' means.

**The planned fix.** Fill the digits below float64's last with random ones. In the review's trial the attack then solved no census, and no format changed.

**The test.** `the_last_digits_of_one_sum_do_not_give_each_hospitals_number_of_cases` in [`evaluation.rs`](../crates/core/model/tests/evaluation.rs).
