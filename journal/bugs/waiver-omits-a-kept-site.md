# After going back, a study with named sums asked for a waiver that could not help it

**Who found it.** [The seeded histories of an operator's acts](../operators-in-the-tests.md).

**How it showed.** A site was revoked, and the root's waiver let the study go on without it. The operator later went back to the last version that this site had helped to make. `status` then asked the root to give up the protection of all the *other* sites. Once the root had done that, it asked for a waiver that names nobody, for ever.

**The cause.** Such a study keeps to the sites of the version before. The search for the least waiver looked only at the sums on the present model, and the revoked site was in none of them.

**The fix.** Each waiver that the search tries also names the kept sites that are gone.

**The test** is `a_study_of_sums_that_repeats_the_step_at_which_a_site_left_needs_a_waiver_for_that_site_alone` in [`going_back.rs`](../../crates/core/ledger/tests/ledger/going_back.rs).

**The cost.** None. Only the advice has changed, and the rule has not.
