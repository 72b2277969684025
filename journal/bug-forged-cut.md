# A forger can hide that a sum clipped honest sites

**This bug is open.**

**How it shows.** An independent review found it while attacking [the fix for unfair clipping](bug-unfair-clipping.md). Two honest sites outgrow the bound, which should have the round repeated with a wider one. A patched agent cancels their size reports.
The sum is saved with both clipped, and the log says that nobody was. The same works for a packed tensor's bound while the bounds are fixed.

**The cause.** The clipped sites' marks cannot be cancelled, so the coordinator notices that the reports do not explain them. But any site can send a false mark without being named.
So the sum is saved, and an inquest follows. If that convicts the forger, the version is [marked as spoiled](bug-spoiled-version-built-on.md), and the study waits.

**What was tried.** For a packed tensor whose bounds are not fixed, the mark now has the round repeated with no bounds on the tensors. That cannot recur, and costs only what a true overflow does.
It does not carry over to the bound on the whole update. Widening that on a mark would let one site lift it for its own poison, and refusing the sum would let one site stop the study.

**The planned fix.** Keep such a sum closed until an inquest has checked the reports, and open it if they hold. No round can wait for an inquest yet.

**The test.** `no_sum_is_saved_in_which_a_forger_has_hidden_that_honest_sites_were_clipped` in [`encoding/colluders.rs`](../crates/core/secagg/tests/encoding/colluders.rs).
