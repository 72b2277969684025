# With named sums, the waiver that `status` asked for did not end the wait

**Who found it.** An independent test of the core (YC7).

**How it showed.** The largest site's trainer kept failing, while its agent stayed online. The root signed the waiver for that site. The others were lopsided without it, so every round was aborted as `one_site_outweighs`, and `status` asked for nothing more.

**The cause.** A study that keeps its sites may not lower its cap without a waiver for them all. But its retry rule ignored the weights until a sum had been opened on the model, and so took the lopsided set for a way on.

**The fix.** That rule always has the weights. So `status` asks for the waiver that helps from the start.

**The test** is `with_named_sums_status_asks_for_a_waiver_that_helps_if_a_heavy_site_is_online_and_keeps_failing` in [`heavy_sites.rs`](../../crates/core/ledger/tests/ledger/heavy_sites.rs). The fix has no cost.
