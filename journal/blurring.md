# Blurring a tensor with few values

**The problem.** A review (U2) tuned a LayerNorm and a two-class head with five steps of AdamW, and got no version. Adam moves all elements of that bias by nearly the same amount, so [the guard against few values](bugs/few-values.md) made every site withdraw. The only remedy lifted the guard for the whole model.

**What we built.** If the charter's `blur` names such a tensor, the site multiplies each value of its update by a secret factor that is uniform from 0 to 2. For signs that fills the gaps exactly, so each site's part is uniform. The sum of the others' parts is then symmetric with one peak, and the best guess of a site's sign is the sign of the sum.
The site does this before the encoding, so clipping, the size report and the proof all see the blurred update. A tensor is blurred only in a round in which the guard finds it, so `init` can write `blur = ["*"]` at no cost to other tensors.

| Option | Verdict |
|---|---|
| Added noise, fresh in each attempt or keyed by the update | Fifty attempts at one version would leave a seventh of it. |
| Added noise, fixed for the version | It cancels in the difference of two attempts, which has few values again. |
| Noise as wide as the measured gaps | It is smaller for 8-bit updates. But it needs an estimate of the grid, and Adam's values are on none. |
| Blur every named tensor in every round | `init` cannot know the names, and `*` would cost every tensor its precision. |
| **A factor for each element and each sign, fixed for the version** | Chosen, and the only one built. It cancels only where the value does too. |

The factors come from the site's signing key, the first model's hash and the step. So a reboot, a lost state folder and a restore all give the same ones. Each step has new factors, since fixed ones would bias the training.

## What the attack reads

Four sites with 230, 310, 470 and 690 samples send 20,000 random signs. The attack takes the combination of signs that is nearest to the sum. Chance is 50%.

| Share of a site's signs | Lightest | Second | Third | Heaviest |
|---|--:|--:|--:|--:|
| The attack, without blurring | 100% | 100% | 100% | 100% |
| The sign of the true mean | 62% | 63% | 63% | 88% |
| The attack, with blurring | 54% | 57% | 62% | 75% |
| The sign of the blurred mean | 57% | 61% | 67% | 79% |

In the difference of two attempts, the attack reads 35% to 66% of the changes, and the difference's own sign gives 64% to 90%. The tests are `--test blur` and [`test_blur.py`](../python/tests/test_blur.py), which also repeats a round on real nodes.

## What it costs

The noise is 58% of a site's update of that tensor. With PyTorch's AdamW on a LayerNorm and a head, five sites and 20 versions, the loss fell from 0.735 to these values, in one run each.

| Local training | Updates with a blurred tensor | Blurred | Sent as it is |
|---|--:|--:|--:|
| Five steps at 2e-5 | 97 of 100 | 0.6217 | 0.6210 |
| One step at 2e-4, which blurs all three large tensors | 100 of 100 | 0.5838 | 0.5842 |

The review's own study, on ViT-B's real features, now finishes with 5, 20 and 100 local steps at both its rates, with no withdrawal and no aborted round.

## Would less noise do?

With three sites, the blur puts a first step of Adam 45% off. So we tried factors within a smaller width of 1. [`bench/blur_width.py`](../bench/blur_width.py) works out the best possible attack by one of the sites, for ten alliances of each size.
Each cell is the most points by which that attack beats the mere sign of the sum, in reading another site's signs.

| Sites | Width 0.1 | 0.25 | 0.5 | 0.75 | 0.9 | 1, as built |
|---|--:|--:|--:|--:|--:|--:|
| 3 | 50.0 | 50.0 | 38.2 | 15.7 | 5.5 | 0.0 |
| 5 | 50.0 | 48.3 | 33.5 | 13.9 | 4.7 | 0.0 |
| 12 | 7.7 | 6.6 | 3.7 | 0.8 | 0.0 | 0.0 |
| 30 | 16.3 | 14.5 | 9.1 | 3.3 | 0.7 | 0.0 |
| 30, of which three are large | 50.0 | 50.0 | 36.5 | 14.8 | 5.1 | 0.0 |

Any gap around zero shows in the sum, so 1 is the least width that hides signs, and we kept it. We had guessed that many sites could use less. But the last row shows that their number does not settle it, and a site's factors must not depend on the cohort, since they are the same in every attempt.
We did not try a narrower blur for updates with many levels, such as 8-bit ones.

So that the noise is not a surprise, each site adds a masked word that says whether it blurred, and the log has their sum as `blurred_sites`.

## Limits

- Signs that stay the same over many versions show in the mean of those versions. A coordinator that lies can also call one model several steps. Both are among [the things that only differential privacy hides](../docs/threat-model.md).
- A site that changes its key between two attempts draws new factors.
- An update near the guard's threshold may be blurred in one attempt and not in the next. The second is one that the guard would have let through anyway, and their difference is noise whose sign says nothing.
- A step above half of `max_abs_update` is not blurred, since cutting the noise off would bias it. Nor is a tensor of whole numbers. The site withdraws as before, and says which it was.

`dev` now stops at the first round that is lost to such a withdrawal. It does not stop at the withdrawal itself, since a study that keeps its quorum without that site works.
