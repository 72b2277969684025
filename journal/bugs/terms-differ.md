# Changed samples, or idle sites, left one site's update as the difference of two sums

**Who found it.** An independent test of privacy (V7, V8, V9). The known issues had the case of three sums (K34), the verifier's gap (K85) and the checker's (K100).

**How it showed.** Each case gave every reader one update, at a cosine of 0.999 or more.

- A site corrected its samples from 300 to 400, and the study went back under `--same-sites`, which promises to show no whole update.
- A site grew from 1,000 to 3,000 samples, and the leader left out three sites of 50 to satisfy the rule. No waiver was needed.
- The three sites by which two sums differed included two that had not moved.

**The cause.** The retry rule weighed only the sites that left or joined, by their last known weights, in pairs of sums, and counted members in place of movers.

**The fix.** [One gate](../one-gate.md) judges every combination by each sum's own weights and its count of idle sites. `status` says which of those stands in the way, and `study sign-waiver` prints what the waiver gives up.
`audit verify` asks the same rule, and now also refuses a repeated set whose weights have changed. The promise checker has a rule of its own for two and three sums.

**The tests.** `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`), [`histories`](../../crates/core/ledger/tests/ledger/histories/mod.rs) and the verifier's `terms.rs` (`crates/io/audit/tests/verify/terms.rs` at `0ce5907`). The reports' three scripts now stop because the study waits, or because `study restore` refuses and names the sites.

**The cost.** Such a study waits for a waiver that names the changed site, or all sites if one was idle, unless it has enough sites to spare. [The numbers](../one-gate.md#what-it-costs) are with the design.
