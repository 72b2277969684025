# With named sums, going back to version 0 dropped three sites for good

**Who found it.** An independent test of the round (W2).

**How it showed.** Eight sites saved two versions, and the study went back to its first model. Every later version counted five, and the pooled count of patients fell from 828 to 510.

**The cause.** The set to keep was read from the era before, and the first era has none. So the retry rule chose a set that differed in three sites, which became the set to keep.

**The fix.** After going back to the first model, the set to keep is that of the first step. The study waits for `--same-sites`, as it does at any other version. `audit verify` checks the same.

**The test.** `with_named_sums_the_first_step_is_repeated_only_by_its_own_sites` in `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`).

**The cost.** One more case needs that waiver. A study of 0.4.0 that has dropped sites keeps its smaller set until a waiver names them.
