# With noise, a site that chooses its rounds steers the model by more than its clip

**This bug is open.**

**How it shows.** [An attack on the proven uploads](attacking-the-proven-uploads.md) found it. A patched agent pledges ordinary noise, and pushes in one direction by a whole clip.
It must know the rotation to make its upload, so it also knows where its noise will point. It drops out of each round in which that noise would undo its push. All its proofs are true, and it looks like a site with a poor link.

If one site's noise has a deviation of `σ` clips in each value, it moves the sum by `Φ(1/σ) + σ φ(1/σ)` clips a round, where `Φ` and `φ` are the normal distribution and density.

| `σ` | Such a study, with 84 uploads and an epsilon of 3 | Clips a round |
|---|---|---|
| 1 | About 230 honest sites in each sum | 1.08 |
| 1.9 | 62 | 1.37 |
| 5.3 | 8 | 2.65, and 2.48 in a run of 250 rounds |

The proof allows noise that is `1 + 12/√d` times the usual length, which raises `σ` by as much in a small model. The gain is in one direction only, where aimed noise gained `σ √d`.
With the patient as the unit, a site's update may be `max_samples` clips, beside which this is small, and [runs on real nodes](bug-poison-in-noise.md) show that. Privacy is not affected.

**The cause.** A site may drop out at any moment, and knows its own noise before it does.

**What we considered.** We built neither.

- A site that pledges and does not upload could sit out some rounds. The table below works that out.
- The rotation could come after the upload. But sites rotate their updates by it, and nobody else can, so they would have to upload again.

Suppose that each such dropout costs a site `k` rounds. If it uploads unless its noise pushes back by more than `t` deviations, it gains `(Φ(t) + σ φ(t)) / (1 + k (1 − Φ(t)))` clips a round. These are its gains at the best `t`, by calculation.

| `k` | `σ` = 1 | 1.9 | 5.3 | Rounds left to an honest site that drops out of one in ten |
|---|---|---|---|---|
| 0 | 1.08 | 1.36 | 2.65 | 100% |
| 1 | 1.01 | 1.13 | 1.96 | 91% |
| 2 | 1.00 | 1.04 | 1.63 | 83% |
| 4 | 1.00 | 1.00 | 1.31 | 71% |
| 8 | 1.00 | 1.00 | 1.07 | 56% |

The rule is cheap only where the gain is small already. The gain is large in a small study, and that is where the quorum cannot spare a site for eight rounds.

**The planned fix.** There is none. A larger quorum shares the noise among more sites, and `wardround roster list` shows how often each site was invited and counted.

**The test.** `a_site_that_chooses_its_rounds_steers_the_model_by_no_more_than_a_clip_in_each` in [`mechanism.rs`](../crates/core/privacy/tests/mechanism.rs).
