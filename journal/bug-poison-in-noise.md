# A patched agent can hide poison in its noise

**This bug is open.**

**How it shows.** An independent review recorded it (K25). In a study with differential privacy for patients, one patched agent took the AUROC from 0.82 to 0.52 in a replay. In the test, one site moves the sum by about 40 clips and passes its inquest.

**The cause.** An inquest bounds the length of a site's update together with its noise. The noise is far longer than the update, and nothing shows that it is random.

**What we tried: random signs.** They [worked in a replay](privacy.md#poison), which took it for granted that a site can be held to them. We built that part as a prototype, with the inquest's real projections and proofs. A site first uploads its masked noise. The coordinator draws a sign for each value, and the site sends its update plus its noise with those signs. It then proves that the second upload, less the first with the signs, is no longer than an update.

`cargo run --release -p wardround-secagg --example random_signs` plays 20 rounds for each kind of site, with 6,000 values and the hospital as the unit. The poison is measured along its own direction, in longest honest updates.

| The site | Proofs that hold | Poison |
|---|---|---|
| Is honest | 20 | -0.4, which is noise |
| Commits to poison, and keeps to the signs | 20 | -0.2, so the signs have removed it |
| Sends poison, and ignores the signs | 0 | 88.7 |
| Does the same, with one neighbour as its accomplice | **20** | **88.7** |
| Keeps to the signs, and enlarges its update sixfold | **20** | **5.6** |

**Why it failed.** It catches a lone site, but we did not put it into the protocol, for these reasons.

- **One accomplice undoes it.** An inquest holds colluders to their bounds because an edge's mask cancels: what one end hides in it shows up at the other. The masks of the first upload must not cancel, or the coordinator could add the first uploads up and take all the noise off the sum. So a neighbour can vouch for any mask at no cost. A mask that the site keeps to itself has nobody to vouch for it at all.
- **It does not help the case that was found.** With the patient as the unit, the example's poison of 12 updates fits into what an inquest allows for the *update*. That is why the replay has no figure for signs there.
- **It binds only in an inquest,** after the version is saved. A poisoner that keeps silent [looks like a site that has dropped out](bug-hidden-boost.md), so checking every round does not mark its versions.

It would also double every upload, and add a stage to every round.

**What is left to try.** Groups of sites could vouch for each mask of the first upload, large enough that each has an honest member, and so many that one has no colluder. That multiplies a site's work on masks several times, and needs the proof before the seal and the tighter bound that [the hidden boost](bug-hidden-boost.md) needs. None of that is built.

**The test.** `a_site_that_passes_an_inquest_moves_a_noised_sum_by_no_more_than_a_few_clips` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
