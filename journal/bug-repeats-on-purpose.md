# One hostile site can have rounds repeated, or make uploads far longer

**This bug is open.** It has two forms.

## Beside an honest outlier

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

## With false move marks

**How it shows.** A patched agent marks a tensor as moved that nobody moved, and picks another in each attempt. After three coarse sums, every tensor has its finest unit.
Three idle tensors of ten values are enough. In the test, the upload grows from 21 to 255 bits for each value. [An earlier attack](attacking-the-proven-uploads.md) reached 319, which is 14 times the usual length.

**The cause.** A sum of zeros with a mark could be an honest step that is too small for its unit, and a wrong step is worse than a long upload. Refining only the marked tensor would allow a repeat for each idle one, so all are refined.

**No limit on sizes is passed.** The encoding drops digits until an upload has at most 2^32 integers, which is 32 GiB. `the_finest_plan_keeps_every_model_within_the_limits_of_an_upload` checks that for float32 and float64 models of up to 2^31 values, 250,000 tensors and 10,000 sites.
The layout is valid, and a batch stays below the 64 GiB that a peer takes.

**But memory can run out.** A node always has room for two uploads, and its batches may overdraw its budget of 1,080 MiB. Each is as long as an upload. We worked out these figures for 319 bits, and did not play them. More sites or float64 values [need more, and an agent can run out too](bug-plan-fills-memory.md).

| Float32 values | A usual upload | A forced one | Two uploads and four batches |
|---|---|---|---|
| 1M | 3 MB | 40 MB | 0.24 GB |
| 20M | 58 MB | 0.8 GB | 4.8 GB |
| 1,000M | 2.9 GB | 32 GB | 192 GB |

The plan is in the log, and stays until a version is saved. So a node that is killed for its memory would meet the same uploads after its restart. No saved version is lost. The operator must give the nodes more memory, or go on in a new study that declares the idle tensors frozen.

**What we did not take.** A lower limit on the digits would save an honest tiny step wrongly, and say nothing.

**The planned fix.** Spare the tensors whose sums were well above their rounding, and refine them only in a further repeat. That is not enough by itself, since a hostile site can inflate such a tensor until its history forgets the honest size. Keeping uploads and batches on disk would end the danger to the nodes.

**The test.** `false_marks_make_an_upload_at_most_four_times_as_long` in [`encoder/hostile.rs`](../crates/core/encoding/tests/encoder/hostile.rs).
