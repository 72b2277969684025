# A third sum under a waiver can leave two other sites' updates

**This bug is open.** Our seeded histories found it in `make searches`. Two of the 3,000 in which going back halves the learning rate leak, and we traced seed 1006.

**How it shows.** Three sums are opened on one model. The first has sites A, B and C, and the second has A, B, D and E. The third repeats the first under another rate, which clipping makes C follow otherwise than A and B.
The first and the third then give C's update, and so the sum of A and B. What is left of the second sum is D and E alone, so E can work out the update of D, whom no waiver names.

**The likely cause.** We have only read the code. The gate chooses the combinations that it weighs by the sums' weights, which are equal in the first and the third. It allows for a changed term in the site that is exposed, but not for one that lets a reader cancel a site that hides others.

**What is left to try.** Nothing has been tried. Once a waived site's term may have changed, the gate could count that site's update as known, as if it were an opened sum of its own.

**The test.** `nor_does_one_in_which_waived_sites_repeat_their_sum_under_another_rate` in [`histories`](../crates/core/ledger/tests/ledger/histories/mod.rs) is expected to fail.
