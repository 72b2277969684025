# One hostile trainer beside an honest outlier can have rounds repeated

**This bug is open.**

**How it shows.** [An attack on the encoding](attacking-the-encoding.md) found it. One honest site is always far larger than the rest. A hostile trainer sends as large an update whenever the bound is below that site's. That costs 5 repeats in 60 versions, and nobody is named.

**The cause.** The honest outlier uses up the one that the charter tolerates, so a second makes the bound give way. The bound then falls again, a little with each version. The trainer's reports of its size are true, so it passes every inquest.

**The planned fix.** None is chosen yet. The bound could fall more slowly after each such repeat, as packing already waits longer after each failure. Until then, a higher `colluders` tolerates both sites.

**The test.** `one_trainer_beside_an_honest_outlier_costs_at_most_one_repeat` in [`encoding/colluders.rs`](../crates/core/secagg/tests/encoding/colluders.rs).
