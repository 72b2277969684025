# Going back past the sites for which the cap fell kept their cap

**Who found it.** An independent test of the core (YB2).

**How it showed.** Three newcomers, one of them heavy, lowered the cap and spoiled a version. The operator revoked them and went back. The next step counted the same seven sites as the version before, with another weight for one. Every reader had that site's update, at a cosine of 0.9997, and the cap stayed low. A rejected model did the same without a restore.

**The cause.** [A needless change of the cap](cap-changed-in-vain.md) was taken back only before the first sum on a model.

**The fix.** It is now also taken back beside opened sums, if the gate allows the sum under the former cap. The gate has each sum's cap on record, and the sites that have left hide what the caps differ by. `audit verify` weighs the two sums in the same way.

**The test.** `a_step_without_the_sites_for_which_the_cap_fell_in_its_first_attempt_has_the_cap_of_before` in [`heavy_sites.rs`](../../crates/core/ledger/tests/ledger/heavy_sites.rs).

**The cost.** One round. Release 0.4.0 promised one cap on a model, except after a restore or a waiver. That promise served to hide updates, and here it showed one, so a rejected sum is now a third exception. If the gate refuses the former cap, the low one stays.
