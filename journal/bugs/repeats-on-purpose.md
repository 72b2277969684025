# One hostile site can have rounds repeated, or make uploads far longer

**This bug is open.** It has two forms, and the second is fixed unless much of the model is idle.

## Beside an honest outlier

**How it shows.** [An attack on the encoding](../attacking-the-encoding.md) found it. One honest site is always far larger than the rest. A hostile trainer sends as large an update whenever the bound is below that site's. That costs 5 repeats in 60 versions, and nobody is named.

**The cause.** The honest outlier uses up the one that the charter tolerates, so a second makes the bound give way. The bound then falls again, a little with each version. The trainer's reports of its size are true, so its proofs hold.

**What we tried.** After such a repeat, we kept the bound from falling below any site that was within it. That passed this bug's test. But a single hostile site could then hold the bound up for good, and was not clipped again, so we undid it.

**Why no rule for the bound will do.** Between the repeats, the reports show one large site among small ones. That is the honest outlier, but a lone hostile site sends the same reports, and the charter asks for it to be clipped.
So the bound must fall below that site in the end. When a second site then joins it, two are clipped where the charter allows one, and the round must not be saved.
A slower fall only makes the repeats rarer, and lets poison go unclipped for as much longer. We would rather lose a round in about thirteen.

**Tried again with proven reports.** The new encoding has the same rule, and again 5 repeats in 60 versions. Proofs do not help, since every report here is true.
We made the bound fall half as fast after each such repeat. That gave 3 repeats in 60 versions and 5 in 240, against 19. But a lone large site, which may be the hostile one, then went unclipped for 25, 46 and 92 versions in a row, against 13, so we did not keep it.

**The planned fix.** There is none. A higher `colluders` tolerates both sites, and `clip_norm = "median"` or a number has no learned bound on the whole update.

**The test.** `one_trainer_beside_an_honest_outlier_costs_at_most_one_repeat` in [`encoder/colluders.rs`](../../crates/core/encoding/tests/encoder/colluders.rs). The test after it fails with the fix that we tried.

## With false move marks

**With [turned pieces](../turning.md#in-the-protocol)** a false sample does what a false mark did in a large tensor. It costs two or three uploads, and [all the digits for that tensor's floor](unresolved-steps.md) for one version. Other large tensors get digits only after a fourth misfit, which costs a training, and only if they are at most four times as long.
False samples can also cause up to three more uploads in every version. Small tensors keep all their digits for 8, 16, 32 and more versions once they have needed more twice. The rest of this section is about release 0.5.0.

**How it shows.** A patched agent marks a tensor as moved that nobody moved, and picks another in each attempt. After three coarse sums, every tensor had its finest unit.
Three idle tensors of ten values were enough. In the test, the upload grew from 21 to 255 bits for each value. [An earlier attack](../attacking-the-proven-uploads.md) reached 319, which is 14 times the usual length.

**The cause.** A sum of zeros with a mark could be an honest step that is too small for its unit, and a wrong step is worse than a long upload. Refining only the marked tensor would allow a repeat for each idle one, so all were refined.

**The fix.** Marks mislead only about tensors that no honest site moves. So a large tensor whose step showed in the sum is [spared](../../spec/encoding.md#the-forecast), and only becomes up to 2^16 times finer. That rule alone would not do, for three reasons:

- A hostile site can inflate a tensor until its history forgets the honest size, and then stop. Such a sum is too coarse but still shows the step's size, so that tensor is spared too.
- It can move an idle tensor so that it is spared, and then mark it. The forecast remembers that tensor as *doubted* for good, so each buys one repeat in the study.
- A model with hundreds of idle tensors would allow hundreds of those. So nothing is spared once five large tensors with over 1/32 of the model are doubted.

| Attack | Usual bits | Before | Now |
|---|---|---|---|
| Marks on three idle tensors of ten values | 21 | 255 | 47 |
| Marks and inflated steps for 60 versions, with four idle tensors of ten values | 21 | Not played | At most 52, with 11 repeats |
| The same with three larger ones, which are 3% of the model | 21 | Not played | At most 60, with 11 repeats |
| 64 of 128 equal tensors are idle, and the site moves all but the one that it marks | | Three repeats by the rule | Five repeats, and then the finest units |

**What is left.** A marked idle tensor itself must still go to its floor, which in float32 takes up to 319 bits a value if it holds a zero. A lower limit on the digits would save an honest tiny step wrongly, and say nothing.
So uploads can still be over four times as long if more than 1/32 of the model is idle, and a float64 tensor's floor costs about seven times as much. Declaring idle tensors frozen prevents it. We know of no fix.
Proving the marks would not help, since a hostile trainer can really move one value by the least float32. Narrow words for the first digits of such a tensor would last only until it wraps one of them. We weighed both on paper.

**No limit on sizes is passed.** The encoding drops digits until an upload has at most 2^32 integers, which is 32 GiB. `the_finest_plan_keeps_every_model_within_the_limits_of_an_upload` checks that. Such uploads used to exhaust memory, since a node always had room for two and for any batches: 4.8 GB at 319 bits for 20M values. Now both [agents](plan-fills-memory.md) and [nodes](../streamed-uploads.md) stream them through files.

**The tests** are in [`encoder/hostile.rs`](../../crates/core/encoding/tests/encoder/hostile.rs), from `false_marks_make_an_upload_at_most_four_times_as_long` on. `a_false_mark_on_a_large_idle_tensor_makes_an_upload_at_most_four_times_as_long` is the expected failure.
