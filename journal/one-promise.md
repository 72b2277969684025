# One promise for the saved step

## The problem

The [first encoding](encoding.md) did two jobs with one learned bound: it chose how finely an update is encoded, and how far one site may move the model. Independent reviews of commit `875819e` measured what that cost.

- Twelve honest hospitals with an ordinary learning-rate schedule lost 9 rounds for 40 versions, because a bound left room only for updates to double, and a scale only for them to shrink threefold.
- Repeats were rationed by three counters (`truce`, `streak` and `strain`). When they ran out, honest sites alone put the study under guard, and 41 of 133 versions missed 1e-3, some by 72%.
- A repeat showed an honest coordinator one site's update.
- One site could forge the votes of sixteen, and lift the bound to the signed limit without anyone noticing.
- In round 1 a flipped bit could be saved.

The aim is one promise: each saved step is within 1e-3 of the weighted mean, after only the clipping that the charter asks for. [docs/encoding.md](../spec/encoding.md) is the result.
The figures below come from `cargo test -p wardround-secagg --test encoding -- --ignored --nocapture`.

## Where the room comes from

A sum of 300 rounded values needs about 2^13 steps in an average element to be accurate. A word has 2^31. The rest must cover the rise, the fall, and the largest element that a bound allows.

| Option | For and against |
|---|---|
| Bound only the norm, as before | The whole norm may fall on one element, which at 16M elements costs 12 bits. A tenfold rise and a tenfold fall then do not both fit, unless the signed limit happens to be tight. |
| Let the sum wrap, and detect that with a wider checksum | The checksum is not linear modulo 2^32, so an inquest could not prove it, and one site could fake a wrap in every round. |
| A second word for every element, always | It doubles every upload. |
| **Bound a tensor's largest element with its norm, and add a second word only where one lacks room** | Chosen. A tensor's size is its norm, or more if an element exceeds 32 times its root mean square. That gives back 7 bits at full size. Uploads now vary in length from round to round. |

Only the last was built. The second word also made guarded rounds accurate: their high words must be small for the inquest, and the low limbs now carry the precision that this used to cost.

The price is a looser bound against poison in the default mode: 22 to 512 times the usual size, where it was 2 to 256. The reviews showed that the old bounds did not stop poison either, so that job now belongs to `clip_norm = "median"`.
The other price is that room comes before the inquest's budget. At full size the heaviest site's words can be too large for an inquest to prove anything of their norm. A heavy site that sends noise with fitting check words
then costs two rounds instead of one, and is named in the guarded round.

### Room at full size

One tensor of 20M elements at 1/40,000 of the signed limit, with 200 of 300 sites counted and two giants. Each cell is one round after a calibrated one.

| Updates | Rises that need no repeat | Falls that need no repeat | First to need one |
|---|---|---|---|
| Laplace, with a part in common | 10, 20 | 10 | a rise of 40, a fall of 20 |
| Student's t with 3 degrees of freedom, likewise | 10, 20 | 10 | the same. The repeat after the fall had two words for each element. |
| Normal, with nothing in common | 10, 20 | 10, 20 | a rise of 40, a fall of 50. The repeat after the fall had two words for each element. |

With the tensors of `larkspur.toml`, three tenfold falls and three tenfold rises in a row needed no repeat. The worst error was 4.2e-4, and every upload had 1.0001 words for each parameter. A jump of 100,000 either way cost one round.

Studies of mixed small tensors with no change of scale, where half of the enrolled sites are counted:

| Enrolled | Versions | Repeats before, now | Worst error before, now |
|---|---|---|---|
| 8 | 2,000 | 5, 0 | 2.5e-1, 7.6e-5 |
| 32 | 2,000 | 0, 0 | 2.1e-4, 5.2e-5 |
| 400 | 600 | 0, 0 | 2.0e-4, 7.9e-5 |
| 4,000 | 60 | 0, 0 | 1.2e-4, 5.7e-5 |

## Repeats that reveal nothing

Two sums of the same updates that differ in how one site was clipped give that site's update. We looked for a cure that costs no step in the protocol, and found none that was sound.

| Option | Flaw |
|---|---|
| Repeat only if more than `c` sites were clipped | With `c = 1`, two clipped sites of which one is barely over still give the other. With `"none"`, one site is enough. |
| A site over its bound sends noise | Then one site can force a repeat. |
| A site over its bound sends zeros, or is scaled far below the bound | If all but one are over, the first sum is that one's update. |
| **Open the votes first** | Chosen; [votes-first.md](votes-first.md) has its cost. |

Votes cannot show that updates cancel, and a sum can also be lost after its opening. So the bounds are *held* once a sum is open: one that clipped a site stays, and no other narrows. Clipping no longer depends on the cohort, and a restored version
gets back the clipping that it had. A later attempt gains precision from low limbs alone.

**There is no limit on repeats.** We expected to keep one counter. But all that a limit can do when it runs out is to save a wrong step. Instead every repeat opens an inquest, which shuts out a forger, and within a version a widened bound never narrows,
so honest sites cannot make it swing. `truce`, `streak`, `strain` and `lost_blind` are gone, and so are the inquest causes `swamped` and `recalibrations`.

## Votes that cannot be forged unnoticed

The old inquest bounded the norm of all class words together, with a slack of `6 sqrt(tensors + 1)`. That let sixteen forged votes through.

| Option | For and against |
|---|---|
| Prove every ballot one-hot | 30,000 range proofs for a ResNet. |
| Prove one threshold for each tensor, fixed before the round | Exact, but a forger hides between thresholds during an honest rise, and round 1 has none. |
| Log eight random 0/1 sums of every ballot, and prove those of the two most doubtful | Built first, in `d6651b5`: 32 bytes for each tensor and upload, and a lone forger passed once in 128 times. The review below broke it. |
| **Log the low 16 bits of every pair of classes, and prove the counts that decide a bound** | Chosen: 96 bytes for each tensor and upload, or 31 kB for a ResNet. It is exact, and examines eight ballots. |

An inquest on votes alone needs 3 of the 12 range proofs, and expands no large mask. It must be answered before the next round, so that a forger never gets to use the bound that it lifted itself.

## Smaller decisions

- **Check words.** 128 words make each of 128 lanes of an upload add up to zero, so a corrupted word shows whatever the bounds. The inquest proves them exactly. The simulator's excuse for a flipped bit in round 1 is gone.
- **No allowance for a site that understates its size.** The old check on the sum allowed one heavy site to be at the bound without saying so, and a second rule (`swamped`) caught what that let through. Both are gone. Such a lie now fails the round once, and guarded rounds repair it.
- **The median is the previous version's.** This round's median is known only after the uploads. So a tenfold rise is clipped for one round, and round 1 is run twice. Sending directions alone in round 1 would avoid that, but it scales small updates up, which is not clipping.
- **Sites no longer report how sparse they are.** No inquest could prove it. The low limbs give enough room to take every tensor for dense.

## What an independent review found

It attacked commit `d6651b5` with working exploits. Its 600 random honest studies found no wrong step. Its cases are in `secagg/tests/encoding/endless.rs` and `dst/tests/inquest/cheats.rs`.

| Finding | Measured | What was done |
|---|---|---|
| Colluding neighbours pooled their random rows, and forged one vote more than they had. | Eight of 30 sites repeated 15 rounds in a row, unnamed. | Rows are now counts above a threshold, which pooling cannot change. |
| A fixed bound with a second outlier was repeated with the same calibration. | 200 repeats and no version, with honest sites alone. | A round is repeated only with a wider bound or a finer scale. The extra clipping is a stated exception. |
| Two outliers in alternate tensors widened one tensor for each repeat, and saving forgot it. | 39 repeats for every version. | One repeat widens all but one, and they stay wide while they are needed. |
| A forger walked the median down, or held a bound up. | Steps 19,844 times too small; a bound 512 times too wide. | Falls are measured from the median at the last inquest. Holding a bound by forging the median too remains, until a spot check. |
| A forged density hid a coarse step. | An error of 24%. | Densities are gone. |
| A conviction leaves the lifted bound for one round. | No bound in that round. | Not mended; the documents say so. |
| The calibration's featherweight lets a liar name the votes of a site with an unusual weight. | All six classes of one site. | Not mended, since a liar can get them from two attempts anyway; the threat model says so. |
| A clipped outlier is most of the saved step. | A cosine of 0.9999. | Not mended; the threat model says so. |
| Updates below 1e-10 of the limit are coarse where no bound may narrow, and the median is read from a histogram. | 1.6% at 1e-11 with a limit of 4; 12% from the true median. | The promise now states both. |

## Wrong guesses

- **That a lone forger's chances were the whole story.** The inquest already knew that neighbours can pool their bounds, and we forgot it for the new rows.
- **That holding a bound could not stall anything.** We argued that repeats end, and did not check that each one changes something.
- **That this round's mean predicts the next one's.** Where updates have nothing in common, most of the mean is the heaviest site's. A tenfold fall in a round that missed that site was repeated. The estimate now leaves the heaviest site out.
- **That the opened mean could stop forged votes from lowering a bound.** On paper, a heavy site could then hold the bound up for ever by sending large values. A large fall opens an inquest instead.
