# One real-valued figure in a hundred was blurred as a count

**How it showed.** An independent test of the clients (G13) reported 800 random sums near 12,000, and means over 20,000 records. Eighteen were wrong, such as 38,498 for 38,573.

**The cause.** The agent took a total for a count if it was within 0.005 of a whole number, to allow for trainers that work in float32. One real number in a hundred is.

**The fix.** The tolerance is now 2e-6, or 1e-4 for a number that float32 holds exactly. A mean that is reported as an array needs no guess, since [the package says which values it has](coded-flags.md).

A real number in float32 can still be exactly what a count would give. That happens to one in a thousand totals near 12,000, and nothing in the number tells the two apart.

**The test** is `real_numbers_are_not_blurred_for_lying_near_a_count` in [`evaluation.rs`](../../crates/core/model/tests/evaluation.rs).

**The cost.** A share of over some hundred hits that a trainer has added up from float32 parts, and reports as one number, may now miss the tolerance. Only its records are then blurred.
