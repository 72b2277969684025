# `audit verify` takes the weight of an absent site on trust

**This bug is open.** It is what is left of the verifier's gaps around weights (K85), of which [the other is fixed](bug-terms-differ.md).

**How it shows.** A coordinator that lies invents a large weight for a site that never uploads, and lowers the cap for it. The log verifies.

**The cause.** The lines `cap_lowered` and `cap_raised` list weights, and the sites' signed dealings are not in the log. The verifier can compare them only with the weights in `accepted` lines.

**A fix left to try.** Those lines could carry the signed dealings. For a large cohort that needs several lines.

**The test.** `a_cap_for_the_invented_weight_of_an_absent_site_is_rejected` in [`weights.rs`](../crates/io/audit/tests/verify/weights.rs).
