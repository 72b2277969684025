# `audit verify` took the weight of an absent site on trust

**Who found it.** It was left over from the verifier's gaps around weights (K85), of which [the other was fixed first](terms-differ.md).

**How it showed.** A coordinator that lies invented a large weight for a site that never uploads, and lowered the cap for it. The log verified.

**The cause.** The line `cap_lowered` listed weights, and the sites' signed dealings were not in the log. The verifier could compare them only with the weights in `accepted` lines.

**The fix.** The line now has the signed dealings of the cohort's three heaviest sites, which decide the cap. So it stays small for any cohort. Lines of earlier releases verify as before.

**The test.** `a_cap_for_the_invented_weight_of_an_absent_site_is_rejected` in [`weights.rs`](../../crates/io/audit/tests/verify/weights.rs).

**The cost.** About 2 KB for each fall of the cap.
A false weight for a lighter absent site does no more than leaving that site out of the cohort, which a coordinator may do. The weights in `cap_raised` are still its word, but a rise only brings weights nearer to those declared, and no lopsided sum verifies.
