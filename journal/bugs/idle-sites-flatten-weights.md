# Idle or absent sites stalled a study, or flattened its weights for good

**Who found it.** Independent tests of a clinical project (U5) and of the round (W3). The known issues had the cap that never rose (K11).

**How it showed.**

- The manual's recipe for a hospital that only scores turned shares of 0.50, 0.33 and 0.17 into 0.25 each.
- Two idle small sites among ten had every round aborted.
- One round with an absent or idle site lowered the cap for the rest of the study.

**The cause.** The nodes learn how many sites did not move, and must assume that they were heavy ones. They lowered the cap for up to `colluders` of them, gave up beyond that, and never raised it.

**The fix.** A shown site that declares one sample deals a weight of 0. That is public, so it is not among the unknown idle sites, and it takes nothing from the others' mean. If it moves the model, it withdraws and says why.
The cap falls for any number of idle sites, as long as three moved. It [rises again](../raising-the-cap.md) when that is safe.

**What we did not take.** A term of the charter for sites that only score would be plainer than a special number of samples. But running studies could not use it, and the manual's recipe would still have flattened their weights.

**The tests.** In [`heavy_sites.rs`](../../crates/core/ledger/tests/ledger/heavy_sites.rs), those from `one_passing_absence_lowers_the_cap_for_one_version` on, and `more_idle_sites_than_there_may_be_colluders_cost_one_round`. [`test_one_sum.py`](../../python/tests/test_one_sum.py) has the recipe on real processes.

**The cost.** A shown site that trains may no longer declare exactly one sample. The version in which a site is absent or idle is still flattened, and after an idle site so is the next. [Some caps stay low](cap-stays-low.md).
