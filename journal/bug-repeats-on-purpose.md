# One hostile trainer beside an honest outlier can have rounds repeated

**This bug is open.**

**How it shows.** [An attack on the encoding](attacking-the-encoding.md) found it. One honest site is always far larger than the rest. A hostile trainer sends as large an update whenever the bound is below that site's. That costs 5 repeats in 60 versions, and nobody is named.

**The cause.** The honest outlier uses up the one that the charter tolerates, so a second makes the bound give way. The bound then falls again, a little with each version. The trainer's reports of its size are true, so its proofs hold.

**What we tried.** After such a repeat, we kept the bound from falling below any site that was within it. That passed this bug's test. But a single hostile site could then hold the bound up for good, and was not clipped again, so we undid it.

**Why no rule for the bound will do.** Between the repeats, the reports show one large site among small ones. That is the honest outlier, but a lone hostile site sends the same reports, and the charter asks for it to be clipped.
So the bound must fall below that site in the end. When a second site then joins it, two are clipped where the charter allows one, and the round must not be saved.
A slower fall only makes the repeats rarer, and lets poison go unclipped for as much longer. We would rather lose a round in about thirteen.

**Tried again with proven reports.** The new encoding has the same rule, and again 5 repeats in 60 versions. Proofs do not help, since every report here is true.
We made the bound fall half as fast after each such repeat. That gave 3 repeats in 60 versions and 5 in 240, against 19. But a lone large site, which may be the hostile one, then went unclipped for 25, 46 and 92 versions in a row, against 13, so we did not keep it.

**The planned fix.** There is none. A higher `colluders` tolerates both sites, and `clip_norm = "median"` or a number has no learned bound on the whole update.

**The test.** `one_trainer_beside_an_honest_outlier_costs_at_most_one_repeat` in [`encoder/colluders.rs`](../crates/core/encoding/tests/encoder/colluders.rs). The test after it fails with the fix that we tried.
