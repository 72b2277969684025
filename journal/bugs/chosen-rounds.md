# With noise, a site that chose its rounds steered the model by more than its clip

**How it showed.** [An attack on the proven uploads](../attacking-the-proven-uploads.md) found it. A patched agent pledges ordinary noise, and pushes in one direction by a whole clip.
It must know the rotation to make its upload, so it also knows where its noise will point. It drops out of each round in which that noise would undo its push. All its proofs are true, and it looks like a site with a poor link.

If one site's noise has a deviation of `σ` clips in each value, it moves the sum by `Φ(1/σ) + σ φ(1/σ)` clips a round, where `Φ` and `φ` are the normal distribution and density.

| `σ` | Such a study, with 84 uploads and an epsilon of 3 | Clips a round |
|---|---|---|
| 1 | About 230 honest sites in each sum | 1.08 |
| 1.9 | 62 | 1.37 |
| 5.3 | 8 | 2.65, and 2.48 in a run of 250 rounds |

The proof allows noise that is `1 + 12/√d` times the usual length, which raises `σ` by as much in a small model. The gain is in one direction only, where aimed noise gained `σ √d`.
With the patient as the unit, a site's update may be `max_samples` clips, beside which this is small, and [runs on real nodes](poison-in-noise.md) show that. Privacy is not affected.

**The cause.** A site may drop out at any moment, and knows its own noise before it does.

**What we considered first.** We built neither.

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

We then looked for a cure that keeps an upload's length, and found none. A site knows what any one vector that it uploads will add to the sum, so the coordinator must have more than one to choose from.

- Uploading the noise before the rotation, and the update after it, is also two vectors. It would open the sum of the updates with the noise of another set of sites, which needs a new argument for privacy.
- Asking for `−2 N` only after a coin would send half as much more on average. But a site could drop out then, and cost the round.

**The fix.** A site masks two sides, `X + N` and `X − N`. A coin at the seal says which side's sum is opened, so whatever a site knew when it uploaded, its noise adds nothing in expectation.

- A noised row has twice its words, so the pairwise masks of the two sides are different words of one stream. Nothing that stores, copies or adds uploads had to change.
- The self mask covers the plus side and the report mask the minus side. A noised study has no size report, so no fourth secret is dealt.
- The coin is a hash of the cluster key's signature of the seal, made in the entry that seals. A round is sealed once, so there is no second toss. The side is in the digest that holders confirm.
- We guessed that the same commitments and proof would serve both sides as they were. They do not quite: the noise's blinding is pledged before any mask exists, so only one side's blinding can be that of its masks. The site therefore sends one more scalar for each row, the difference for the minus side. It has the blindings of both of the site's own masks in it, and one of them is never opened, so it is uniform. A false one spoils the minus side and is convicted as false words are.

**Both sides together would give the sum without noise.** We went through the ways in which a coordinator could try for both.

| It tries | Why that fails |
|---|---|
| Taking the report seeds that go with a confirmation | A holder sends none in a noised round. It goes by its approved charter, and refuses a noised seal that names no side |
| Telling each side to some holders | These are two seals. Seeds need an endorsement, and two endorsements share an honest holder |
| Asking again, also after a holder's reboot | The confirmation is on the holder's disk before it leaves, and the request for seeds names no side |
| A retry, or a restore of the cluster | Each round has fresh secrets and noise, and a site joins no round twice |
| Calling a site absent | Its mask key removes only pairwise masks, and then neither seed is released |
| An inquest on the other side | The site takes the side from the endorsed seal. Its answer reveals nothing in any case |

One thing is worse. Whoever breaks the masks' own assumptions, with more than `c` holders, a site that is restored with its memory, or a site's state folder in mid-round, used to get an update with that site's share of the noise. It now gets it with none. That share was always too little to protect it.

**What it gains and costs.** In 250 rounds with the real ledger and site machines, a site left each round in which its plus side pushed the wrong way. It made 120 uploads. Their plus sides, which is what the old code opened, pushed by 0.89 of its noise's deviation each. The saved models moved by 0.02 for each, where chance alone gives 0.09.
A noised upload has twice the words, so 70 to 84 bits for each parameter of a large model, and 96 bytes of commitments for each row in place of 64. Masking and adding double. Drawing the noise, proving and verifying, which are most of the work, stay as they were.

**What was left.** Holders saw the side before they confirmed, so hostile ones [could refuse a side](side-refused.md). The seal now hides it. A site that spoils one side gains once or twice, until that side comes up and it is convicted or suspended.

## Changed tests

- `a_site_that_chooses_its_rounds_steers_the_model_by_no_more_than_a_clip_in_each` in the privacy crate was the expected failure. It had no protocol in it, so it could only have tossed a coin of its own. `a_site_that_chooses_its_rounds_gains_nothing_from_its_noise` in [`noise.rs`](../../testing/dst/tests/inquest/noise.rs) plays as many rounds with the real coin. The old limit of 1.1 clips was half a standard error above a perfect result, so the new one is three standard errors.
- Tests that look under a noised upload's masks now read one side. Their limits are the same.

**The binding test.** Its noised study lost its inquest, since the flipped bit lay on the closed side. With both sides flipped, three more fields could be changed without a refusal: `finished`, a kept round's number, and a question's row.
None of them changes an upload, so they are listed as harmless. We found the reason later, when an unrelated field in the invitation flipped them back. The test changed each field only in the first message that had it in a stage. A lie about these three is refused only beside another question or before an upload, and that depended on the ring's order, and so on every digest.
The test now changes each field both with and without other questions and later messages. It tries every lie that it tried before.

**A second reader** accepts the three harmless fields. The list excuses no changed upload, which still fails the test for any field. `a_site_answers_about_one_row_even_across_reboots` demands the refusal of a second row, and a false `finished` or round can only make a site stop or forget.
The new occasions split the old ones, so that test is stricter. The wider limit on the noise was [judged earlier](../attacking-the-streamed-round.md#the-changed-tests).
