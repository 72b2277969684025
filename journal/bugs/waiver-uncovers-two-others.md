# A third sum under a waiver left two other sites' updates

**Who found it.** Our seeded histories, in `make searches`. Two of the 3,000 in which going back halves the learning rate leaked, and we traced seed 1006.

**How it showed.** Three sums are opened on one model. The first has sites A, B and C, and the second has A, B, D and E. The third repeats the first under another rate, which clipping makes C follow otherwise than A and B.
The first and the third then give C's update, and so the sum of A and B. What is left of the second sum is D and E alone, so E can work out the update of D, whom no waiver names.

**The cause.** The gate chose the combinations that it weighs by the sums' weights, which are equal in the first and the third. It allowed for a changed term in the site that is exposed, but not for one that lets a reader cancel a site that hides others.
The same mistake took only three sites. A waiver for one that the time box had cut short gave its update, and so the sum of the other two.

**The fix.** If a site's term may have changed between two sums, and too little hides that change, the gate takes its update for known. It refuses a sum if some protected site is then no longer hidden, in the new sum or in the earlier ones. That also holds after the waiver has ended.
`status` then asks for a waiver that names more sites. The seal and `audit verify` know less about changed terms than the gate, and could refuse a sum that it allows, so they leave this check out.

**The tests** are `nor_does_one_in_which_waived_sites_repeat_their_sum_under_another_rate` in [`histories`](../../crates/core/ledger/tests/ledger/histories/mod.rs), and the last two in `other_training.rs` (`crates/core/ledger/tests/ledger/other_training.rs` at `0ce5907`).

**The cost.** Some waivers must name more sites, and among three they must name all. [The gate's entry](../one-gate.md#after-the-last-fix) has the measurement. A verdict on changed terms takes up to five more searches.
