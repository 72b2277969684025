# One bound on the whole update

[docs/encoding.md](../spec/encoding.md) is the result. It replaces the rules of [One promise for the saved step](one-promise.md) and [Honest outliers](outliers.md).

## The problem

The encoding learned a bound for each tensor, and clipped a site that was far above the others in any of them. Our simulated hospitals were all alike, so that never hurt. Independent reviews of commit `7d6f251` trained real PyTorch models, and attacked the sums:

- A hospital that alone had labels for a task was clipped in 29 of 30 versions, and that task's accuracy fell from about 0.5 to 0.2. Its whole update was at most twice the median site's.
- With the owners of such heads taking turns, 30 versions took 106 rounds.
- Two hostile trainers with true votes bought one repeat for each tensor, in every version.
- One trainer rewrote an index buffer, which stopped the study for good.
- A coordinator read 84% to 95% of one site's half-precision update from the last digits of one weighted sum, with no colluder.

The first three have one cause. How finely a tensor is encoded and how far a site may move the model were still decided by the same numbers.

## The options

A review recorded 28 PyTorch studies and replayed them through NumPy models of five designs. Only the chosen one was built in Rust.

| | As it was | Mend each tensor's rules | One bound, no packing | The same, with a random rotation | **One bound, and packing** |
|---|---|---|---|---|---|
| 19 small studies, 714 versions: repeats | 223 | 14 | 0 | 0 | **0** |
| The same: versions with an honest site clipped | 136 | 0 | 3 | 3 | **0** |
| 7 studies of 4M to 21M parameters, 190 versions: repeats | 121 | 6 | 2 | 2 | **2** |
| Words for each parameter: 21M, SGD, 300 sites | 1.025 | 1.025 | 1.995 | 1.054 | **1.001** |
| The same: a 12M ResNet | 1.002 | 1.002 | 1.417 | 1.120 | **1.005** |
| Repeats that a hostile trainer buys, with 150 tensors and 20M parameters | 150 a version | 150 a version | 0 | 0 | **39 in 3,000 versions** |

Mending the old rules keeps the attack. Without packing, real training doubles the 80 MB upload. The rotation was the runner-up: nothing can overflow in it, but it loses exact zeros, and an inquest could prove something of only 10% of the sites in `larkspur.toml`.

A second review then attacked the chosen design, and changed it five times:

| The first draft | What went wrong | Now |
|---|---|---|
| Noise of half a step of the file's format, on every value | A bfloat16 trainer with a float32 file was still read (cosine 0.85). Server momentum moved 75% of the weights that no site had moved. | Only values that moved get noise, in the coarsest format that the new values fill. |
| One plain norm | BatchNorm's variances in raw units were 300,000 times the weights, so a trainer that added noise was clipped in 0 of 35 versions. | Each tensor counts in units of its signed limit. |
| Low limbs are not judged | A patched agent moved an index by 7 through them. | Every saved element is held within its limit. |
| Any overflow repeats the round | One broken trainer doubled everyone's uploads. | An outlier is cut to fit, and has no vote on the packing. |
| Packing starts at 2^22 parameters | Models of 1M to 2.4M parameters sent twice as much. At 2^18, warm restarts cost repeats. | It starts at 2^20. |

Two simpler cures for the digits failed there. Equal weights do not help, since a lying coordinator can pick a bound that clips only its victim. Noise of 5e-4 of the update's norm still left a cosine of 0.56, against 0.22 for the mean.

## Where the code departs from the reviewed design

| The design | The code | Why |
|---|---|---|
| A tensor fills a coarser format if any new value is an odd number of its steps. | It takes four different odd endings, among all the tensors that fit. | A scalar fits a format by chance now and then, and 0.375 always does. Either would get noise far above 1e-3. |
| A bound that is held after an opened sum gives way to half the sites. | It also takes more than `2c` of them, or all. | In a very small study, one outlier and one colluder are already half. |
| A restore keeps the clipping of the version that it goes back to. | Every version that is made again is clipped as it was the first time, until the two runs' medians are twofold apart. | The bound now falls slowly, so it remembers earlier versions. A restored study would otherwise clip a later step differently, and the two sums would show the outlier. |
| The bound falls by one class a version, unless it is at the top. | The exception holds only the first time. | Otherwise hostile trainers could take it to the top, have it drop at once, and buy the same repeats again. |
| An integer tensor has the limit that the charter gives it. | It is fixed unless a pattern that does not end in `*` names it. | `encoder.*` is meant for a layer's weights, and should not release the index among them. |

## A lying coordinator and the median

Sites take the median from the coordinator. Told none, they used to send their updates unclipped, and now they send zeros. But a coordinator can also name a median that is far too high, and no site can tell:
it knows only its own norm, and an outlier's is the one that misleads.

| An outlier of 90 times the usual size, among 200 sites | Its cosine with the sum |
|---|---|
| No median, before | 0.71 |
| No median, now | the sum is zero |
| A false median, and no signed ceiling | **0.71** |
| A false median, and a ceiling of about four times the usual size | 0.06 |

So only a signed ceiling closes this. We did not give it a default, since any number that we could derive from `max_abs_update` would either bind nobody or silently slow an honest study. We did not require it either, since nobody knows the size of the updates before a first trial.
`study sign` and the consent text warn when there is none.

### Why sites cannot check the median

We came back to this, and found no mend. A site with a large update sees the same messages in two worlds. In one, all sites' updates are as large as its own, the high median is true, and it must not be clipped.
In the other, it is an outlier and the median is false. Only the other sites' sizes tell the two apart, and those are what the masks hide.

| Option | Why not |
|---|---|
| Each site unmasks the last round's histograms for itself | One colluder forges any histogram with negative reports. Only an inquest finds that, so every site would have to verify every other's range proof in every round. |
| A site refuses a median that has risen fast | A coordinator can lie from the first round on. |
| Every update is scaled to exactly the median, upwards too | A false median then scales all sites alike, and shows nobody. But that is no longer clipping: a site that has converged would be blown up to full size. |
| `study sign` requires a ceiling | The bare `"median"` is a documented value, and a first trial needs it. |

Without a ceiling, a false median gives what the default clipping gives anyway. The same coordinator can get any site's exact update from two rounds. So the median is a defence against hostile sites, which need an honest coordinator, and no measure of privacy.
`study sign`, the consent text and the sepsis example each say how to sign a ceiling, or that there is none.

## Updates of a few distinct values

No noise within 1e-3 hides signs. The agent and `doctor` take the first 512 values that moved in each tensor, add the noise, and count their magnitudes to three digits. At most 128 draws a warning.
Counting without the noise would be simpler, but a slow bfloat16 trainer moves each value by one step, and would be warned although the noise hides it.

## What the real code does

### Digits

The reviews' own readers were run against the Rust encoder, on the sum of its words. They are not part of this repository. `cargo test --workspace --test encoding digits -- --nocapture` has small versions of the attacks,
each of which must first succeed on the same sum without noise. Each figure is the cosine of the reader's estimate with the victim's update. The target was to stay within 0.05 above the mean's.

| One sum | The mean alone | Without noise | Now |
|---|---|---|---|
| A real network in bfloat16, 200 sites | 0.22 | 0.85 | 0.22 |
| The same, saved as float32 | 0.22 | 0.85 | 0.22 |
| The same with equal weights, and the victim alone clipped, 193 sites | 0.07 | 0.87 | 0.11 |
| Synthetic bfloat16 updates, 200 sites | 0.45 | 0.96 (9,488 of 10,000 values exact) | 0.08 (19 exact) |
| The sepsis example in float16, 233 sites, its first layer | 0.70 | 0.87 (10,632 of 11,841 exact) | 0.23 (276 exact) |
| float32, one step of a fresh Adam, 200 sites | 0.16 | 0.98 | **0.98** |

In the fourth and fifth rows the reader trusts the digits, so it now does worse than the mean, and the figures without noise are the review's. Asked which of 1,000 codes a hospital's patients had, a reader of a float32 embedding made no error before, and now makes 492.
Values that only the victim moved can still be read: 14.5% of its moved values among 5 slow bfloat16 trainers, and 0.2% among 200.

### Hostile trainers

*Before* is commit `a742dbb`, and *after* is `336e0ec`, which differs from it only by this change. The first four rows are a review's scripts, with stock nodes and eight stock agents.

| | Before | After |
|---|---|---|
| Trainers that enlarge another tensor in each attempt, repeats in 4 versions: one of them | 0 | 0 |
| Two of them, which is more than `c` | 18 | 1 |
| One of them, with `clip_norm = "none"` | 18 | 0 |
| A trainer adds a million to an index buffer | The study stops for good (in the review, on `7d6f251`). | That site withdraws once, and all 8 versions are saved. |
| `wardround-sim sim scenarios/hostile.toml`: rounds lost, sites convicted, in each of three runs | 2, 4 | 2, 4 |
| Its seconds, on an 8-core VM | 33.3, 27.0, 32.0 | 27.6, 33.6, 33.9 |

`python examples/sepsis/poison.py FOLDER results` ran once on the real stays. AUROC was 0.8426 under flipped signs, 0.8416 under flipped labels and 0.8428 under boosted updates, where [it had been](poison.md) 0.8441, 0.8413 and 0.8417.
Without an attacker it was 0.8450, and the plain mean gave 0.8472. The 24 random worlds from `wardround-sim sim --any 70000` on broke no promise and clipped nobody. About half of such worlds have hospitals that differ.

### At 20 million parameters

An upload of the model in `scenarios/larkspur.toml` is 80,011,296 bytes, which is 0.014% more than four for each parameter. To compare the speed on one 8-core VM, we ran that scenario with a tenth of its sites and without its fault, twice on each commit:

| | Before | After |
|---|---|---|
| `wall_s` less `ideal_s`, for four rounds | 6.9, 6.6 | 6.4, 6.3 |
| A site's CPU seconds in a round | 0.37, 0.42 | 0.31, 0.30 |
| From the last upload to the saved version, the mean in seconds | 0.88, 0.90 | 0.90, 0.88 |

### What two words cost on thin links

`wardround-sim sim scenarios/time_boxed.toml` has 50,900 parameters, a time box of 3 s, and a quarter of its sites on 2 Mbit/s links that break. It ran three times on each commit, in turns, on one 8-core VM.
That machine is too small for 400 sites, so compare the columns only with each other.

| | Before | After |
|---|---|---|
| MB that a site sends in a round | 0.28 | 0.47 |
| Seconds for 20 versions | 137, 138, 177 | 157, 159, 164 |
| The share of rural invitations that was counted | 0.91, 0.91, 0.91 | 0.91, 0.91, 0.91 |
| Training kept: city | 0.93, 0.93, 0.91 | 0.94, 0.93, 0.93 |
| Training kept: rural | 0.45, 0.46, 0.45 | 0.35, 0.35, 0.36 |

So the study is 15% slower at the median, and rural sites train about a fifth less. The second word takes them 0.8 s, which is over a quarter of this compressed time box. At real speed the worst case is a model of 2^20 parameters, whose second words take 17 s at 2 Mbit/s.

We also ran it with a fifth of the sites, which that machine can carry. It took 93, 90 and 93 s before, and 90, 100 and 97 s after. Only 0.50, 0.37 and 0.26 of the rural invitations were counted before, and 0.32, 0.34 and 0.35 after.
That run says little about the second word, because sites already sent 0.39 to 0.43 MB before, against 0.45 now. But it shows that a box of 3 s is too short for 0.4 MB on such links, and suggests that the overloaded machine's longer rounds flatter the rural share above.

## A wrong guess

The design promised about 1,350 lines in `encoding/`, down from 1,635. It has 2,090. Rules did go: the featherweight, each tensor's holds and trust, the outlier row, and the repairs of single tensors.
But the noise and its warning, the rules for restores, and the causes that `status` shows came in their place.
