# A large model's round is repeated where release 0.3.0 saved it

**This bug is open for outliers, sudden changes of the step, and a study's first dropouts.** No step is wrong, and models of up to 100,000 values do not have it.

**With [turned pieces](../turning.md#in-the-protocol)** a repeat is a second upload, and any step that changes more than about twofold can cause one. The two studies with an outlier have up to 14 in their 60 versions, and tenfold changes have them again.

**Heavy sites that come and go** made four of five narrow attempts misfits in `sites300_100m`. [Plans are now fitted to the cohort's weights](../absent-giants.md), and that scenario has no repeat.
Room for absences is made only once some have been seen, so the first can still cost a second upload. So can a site whose updates are far larger than its weight suggests: at 100 times, with a quarter of the teams absent, that was one version in five.

The rest of this entry is about the encoding of release 0.5.0.

**How it shows.** [Porting the old encoding's tests](../changed-tests.md#a-second-review) found four studies that lost more rounds than those tests allowed.

| Study | Repeats that the old test allowed | When found | Now |
|---|---|---|---|
| One site of twelve becomes an outlier, in every version or in every fifth | 0 | One `wrapped` in 30 versions, in each case | **The same** |
| Updates rise or fall tenfold in every round, and cohorts are drawn at random from sites with two giants | 0 | 3 `too_coarse` in 40 versions | 0 |
| A site with 99% of the cohort's weight does not upload | 0 | One `size_jumped` | 0 |
| One site swings between attempts, while the others' updates shrink in some tensors | 1 | 2 | 1 |

A repeat cost everyone's training, and [now costs only their uploads](../sending-again.md). Those for `wrapped` and `too_coarse` follow an opened sum, so a study with few sites to spare [may then wait](retry-waits-for-root.md) if one drops out.
Release 0.3.0 cut an outlier's values to fit, had words of 32 bits, and answered any misfit with a second word.

**The planned fix.** We know of none for outliers that costs an ordinary study nothing. A second word for the rows that wrapped would do it, but that is a step of the protocol, and needs its own review for leaks.

**The tests** are in [`encoder/misfits.rs`](../../crates/core/encoding/tests/encoder/misfits.rs). `an_outlier_costs_no_repeat` is the expected failure. It also fails outright on an inaccurate step, or on more repeats than the table has.

## Tenfold falls among giants

**The cause.** Each of the three repeats was a second or third tenfold fall in a row, in a sum that had also lost its heaviest site. Their units were only 1.04 to 1.3 times too coarse.
A steady study's history holds sums with and without the giants. After a fall only the last sum says anything, and a headroom of 11 leaves next to none for a change in who is counted.
The test's four seeds hid how common this is: other seeds had 120 repeats in 200 studies of 16 sites.

We played each remedy alone, on one tensor of 1,100 values, whose updates were unrelated for half of the seeds. *Wild* is the test's schedule of ten versions, in 200, 60 and 20 studies of 16, 80 and 400 sites.
*Once* is nine steady versions and then one tenfold fall, in 200 studies of 16 sites. The last three columns are the mean widths in steady studies with the twelve weights of `consortium_bits`, where each site is absent with that chance.

| Remedy | Repeats, wild | Repeats, once | Bits, once | Bits at 0% | At 2% | At 10% |
|---|---|---|---|---|---|---|
| None | 120, 16, 1 | 10 | 25.5 | 21.99 | 22.21 | 22.78 |
| Finer by the last counted share | 114, 14, 1 | 9 | 26.0 | 21.99 | 22.22 | 22.85 |
| A swing of up to 4 in place of 1.5, which allows for how much the sums have varied | 72, 7, 0 | 7 | 26.6 | 21.99 | 22.22 | 22.84 |
| Finer if the cohort's heaviest site has over half of the weight | 62, 15, 1 | 3 | 26.3 | 21.99 | 22.21 | 22.78 |
| The same over 7/8, which we keep for the next case | 120, 16, 1 | 9 | 25.5 | 21.99 | 22.21 | 22.78 |
| Allow for the heaviest sites that are all absent with a chance of 10% | 6, 0, 0 | 1 | 27.0 | 21.99 | 22.23 | 23.00 |
| The same at 5% | 6, 0, 0 | 1 | 27.0 | 21.99 | 22.39 | 23.20 |
| At 5%, but not on top of the second round's headroom | 8, 2, 0 | 1 | 27.0 | 21.99 | 22.39 | 23.20 |
| At 1% | 2, 0, 0 | 0 | 27.9 | 21.99 | 22.39 | 23.30 |
| **At 2%, with the rule for 7/8, which we chose** | **1, 0, 0** | **0** | 27.5 | 21.99 | 22.39 | 23.27 |
| Like that, but ignoring the first twofold of the allowance | 10, 2, 1 | 3 | 26.8 | 21.99 | 22.22 | 22.89 |
| At 1% with the rule for 7/8, ignoring the first 1.5-fold | 4, 0, 0 | 1 | 27.4 | 21.99 | 22.31 | 23.07 |
| The same, ignoring the first threefold | 13, 3, 1 | 2 | 26.7 | 21.99 | 22.21 | 22.80 |

We first guessed that the counted share was the measure. It is not, since a sum that counted 99% of the weight is just the one whose giant may go next. What matters is how much of the last sum came from its heaviest sites.

**The fix.** If a share `p` of the cohort's sites was absent, we set aside the `k` heaviest counted sites for which `p^k` is at least 2%, and at most half of them. The next unit covers the last sum, scaled by how far that lowers the weights' root mean square, up to 64 times.
It uses only public weights, and the history stays as it was measured. Ignoring the first twofold would have been nearly free, but left one repeat in the test.

**What it costs.** Nothing if every site was counted, as in `consortium.toml`, or if all weigh the same. With that scenario's weights it costs 0.2 bits at 2% of absences and 0.5 at 10%. Among the test's giants it costs 0.5 to 2 bits.

**What remains.** On seeds that chose no constant, 800 tenfold falls in a row of four had 6 repeats, where they had 149. A giant that is absent after a sum with no absence, just as all updates fall tenfold, is not foreseen.
With the consortium's weights, 60 studies with one fall each had 1 repeat at 2% of absences and 2 at 10%, both before and after the fix.

## An absent site with 99% of the weight

**The cause.** The sum was 92 times smaller than planned, and a second round's headroom is 44. No forecast can know that, since the plan is made before the cohort.

**The fix.** Everyone derives the units from the plan and the cohort, so that step now allows for it. If the heaviest site has over 7/8 of the weight, units are so much finer that its absence is only an eightfold fall, up to 64 times.
Other cohorts pay nothing. A site with 99.9% now costs no repeat either. The history may already hold sums without that site, and then the allowance is paid twice.

## A site that swings between attempts

**The cause.** The first sum wrapped, so it showed nothing of the two tensors that had shrunk 100,000 times. The retry had safe widths but the old units.

**The fix.** The size reports of a wrapped sum are still true. If their median fell, the retry's units are up to 2^16 times finer, though never so fine as to need further digits. That one upload takes 54 bits in place of 38.
We did not do this after every wrap, since most wraps come from a rise. A tensor that is too small a part of the norm to move the median can still cost a second repeat.

## An outlier

**The cause.** An outlier is clipped to 45 times the others' whole norm. It may put that into a tensor that they move a thousand times less, and sites never cut a value.

| Attempt | Repeats in the two studies | The widths of the test's two forecast tensors |
|---|---|---|
| None | 2 | 22 and 23 |
| 16 times the headroom for peaks | 2 | 26 and 27 |
| 256 times | 0 | 30 and 31 |
| Safe widths always | 0 | 30 and 37. The consortium takes 36.0 bits in place of 23.0 |

Both remedies cost every study eight bits or more, to save one round when a site first breaks. We took neither.

We later tried room for just what the bound allows: the heaviest site's share of it, spread evenly over the tensor, times a factor. A factor of 1 left both repeats, and 2, 3 and 5 left none. An outlier with normal values needs about 5 if it is the heaviest site.
At 5, `consortium_bits` took 24.98 bits in place of 22.98, so every twelve rounds would pay one more upload. A tensor that moves in every twentieth version then cost a `too_coarse` repeat each time, and an outlier with a few large values would still wrap. We undid it.

An outlier could also scale itself down further, until it fits the words. We did not build that. Its factor would depend on the plan, so two sums on one model would differ by a multiple of that site's update alone.

## The consortium's last 0.05 bit

The scenario takes 23.05 bits with its proof, and `consortium_bits` takes 22.98 without. A width is a whole number, so one of the three large tensors must lose a bit. They ask for 23.84, 21.28 and 22.09 bits in version 3.

| Attempt | Bits in versions 3, 4 and 5 |
|---|---|
| None, and also with the three fixes | 22.98, 22.98, 22.98 |
| The upload may use 0.98 of the precision, and units have eight significant bits | 22.98, 22.98, 22.98 |
| The same, with a headroom of 10.7 | 22.46, 22.98, 22.98 |
| A headroom of 10.5 alone | 22.46, 22.98, 22.98 |

So even a little less headroom does not give it, and the target stays missed by 0.05. Two widths within one tensor might, by using the 0.7 bits that the second tensor has over. We did not try that.
It would save half a bit on average, but those spare bits are headroom today, and the measured share of repeats relies on them.

We also weighed sizing the words for a tensor's ninth largest value, since the check repairs a few wraps. For 56M Laplace values that is about 0.17 bit less, which might just do. But the check repairs 16 rows in all, so the rule would hold only for a model of a few huge tensors, as this scenario is. We did not build it.

**How far constants can go.** We then took the norms and peaks of the scenario's own updates, and worked out the bits of versions 3 to 5 as if no size or unit were ever rounded.

| Tensor | Headrooms of 11, the scenario's seed | The next five seeds | Headrooms of exactly 10, the scenario's seed |
|---|---|---|---|
| `attention` | 21.27 | 21.18 to 21.29 | 21.00 |
| `embedding` | 23.69 to 23.73 | 23.69 to 23.88 | 23.42 to 23.46 |
| `feed_forward` | 22.16 | 22.08 to 22.35 | 21.89 |

So the target takes headrooms of at most 10.4 and sizes without rounding, and two of the six seeds would still miss it. That would fit a constant to one seed, at the cost of nearly all margin for a tenfold change. We left it.

Two general changes would gain more, on paper. A dither that the nodes subtract has a variance of 1/12 in place of 1/4, which is 0.8 bits, but zeros would no longer stay zero.
Or the plan could assume the usual variance of 1/6, which is 0.3 bits, and each site could mark the tensors in which its own is higher. That takes another pass over the update, and the marks would tell on updates that are nearly constant.
