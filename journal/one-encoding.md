# Putting the one encoding to work

**The problem.** [The new encoding](forecast.md) was tested alone, on means. The product needed it from the trainer to the saved file: under every server optimizer, for float64 tensors, with differential privacy, and for studies that earlier releases had signed.

## Updates in float64

| Option | Verdict |
|---|---|
| Widen every update to float64 | Not built. It doubles a site's largest buffer for the many models that have no float64 tensor. |
| Keep float32 and its remainders, with a scale for each tensor | Not built. One scale cannot cover a tensor whose elements differ by more than float32's range. |
| **A list of tensors, each in float32 or float64** | Chosen. The trainer sends a float64 tensor's update ahead, in a message of its own, so old trainers need no change. |

We first forgot the optimizer. Its state was float32, so FedAvgM would have saved a step of 1e-60 and lost its momentum. A float64 tensor's state is now float64.
A state needs no tag for that: one of an earlier release is shorter, and is widened when it is read. The cost is that such a model reaches the limit of 4 GiB of state at half the parameters.

## What the optimizer does to rounding

The verdict needs to know how much the step magnifies the mean's error, and the download's rounding needs the verdict. So an optimizer with a state is advanced twice, the first time without storing anything. FedAvg is advanced once.
Release 0.3.0 checked only FedAdam and FedYogi. Its words had room to spare, and ours have a headroom of 11, so we added FedAvgM, where a mean can cancel the momentum and leave the errors.

| 110,000 values, at a precision of 0.001 | The step's error without the check | With it |
|---|---|---|
| FedAdam with a `tau` of 1e-9, and most elements a millionth of the others | 0.61 | Under 1e-3, after a repeat |
| FedAvgM, with a mean that cancels all but 0.2% of the momentum | 0.0088 | Under 1e-3, after one repeat |

## A leak that the old tests showed

A trainer may still send a float64 tensor's update as float32 and a remainder, which together hold 48 bits. The error below those made a float32 trainer look like a float64 one, and its noise was 2e-8 of a float32 step, where 0.29 hides it.
We found that while porting the old encoding's attacks on digits. The encoding now allows for that error, and fills the digits that a remainder cuts off.

## The download

The step is now rounded in float64 before it is added to the weights, and no longer as a difference of two files. So it works for any number format, and a tied copy is not sent at all. These are the bits for each of 110,000 normally distributed values:

| Precision | FedAvg | FedAvg, as updates fall tenfold | The other three optimizers |
|---|---|---|---|
| 0.001 | 11.2 to 11.4 | 13.1 | 12.3 |
| 0.1 | 5.1 | 7.1 | 6.1 |

So the target of 12 and 6 bits holds for FedAvg, and an optimizer with a state misses it by a fraction. It leaves the download only half of the precision, since its state carries the errors of earlier rounds.

## Differential privacy

The signed terms did not have to change, and so neither did the hospitals' budget records. The bound on the sensitivity needs only that no step before the rounding moves two updates apart, and a rotation does not.
The clamp on single values has gone, since the words are now as wide as the proven bounds need. A test holds terms that release 0.3.0 chose to the same sensitivity under the new encoding.
New charters no longer take a coarser scale for the inquest's sake. All 288 studies of the test's grid now fit, and rounding adds under 1% to the noise of the largest, where 5% was allowed.

## The sepsis example

`experiment.py` ran on the real records and on real processes: 100 sites, 80 versions, with sites killed after each version and the leader half way. Each row is one run. The target was within 0.003 of 0.847.

| Network | Precision | AUROC | Repeated rounds |
|---|---|---|---|
| The example's, 11,841 parameters | 0.001 | 0.8477, and 0.8479 in a plain replay | 0 of 80 |
| The same | 0.1 | 0.8474 | 0 of 80 |
| `--size wide`, 118,401 parameters | 0.1 | 0.8483 | 0 of 80 |

The second row says nothing about precision, because a model of up to 100,000 values has 64 bits whatever the charter says. We added the wide network for that reason. The last two runs were stopped before their replays had ended.

## What remains

- **A site that first becomes an outlier can cost a small study one round.** It is clipped to 45 times the usual norm or more, and with a quarter of the weight that is beyond the headroom of 11. The sum wraps, and the round is repeated with the bound fixed. Release 0.3.0 cut such a site's values instead.
- With differential privacy a large model now sends 35 to 42 bits for each value, where it sent 32. The words must hold the case in which every site puts all its noise into one value.
- The proof adds about 170 kB to the upload of the LoRA example, which was 0.70 MB.
- `plan` treats the model as one tensor whose steps keep their size. On real processes its uploads were within 5% for such a model, and real trainings take about three bits more.
- A hospital's policy has no rule on `precision`. Its rules are all about privacy, and `approve` shows the value.

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| `compact.rs`: a step has a fixed length, and small tensors are not rounded | No other length than the true one fits, and damaged steps cause no panic. Statistics are not rounded. The error limit of 2e-4 stays. | Steps vary in length, and the encoding decides what is rounded |
| `optimizers.rs`: only a small `tau` magnifies rounding | `rounds.rs`, which checks the repeat and the saved step | `judge` took over that check |
| `optimizers.rs`: a round also pools its loss | `evaluation.rs`, and the metrics on real processes | Metrics are a row outside the encoding |
| `statistics.rs`: no variance goes below zero under a made-up rounding error | The same through real rounds, also when the sites keep none of the variance | The rounding now comes only from an opened sum |
| `statistics.rs`: the expected words of packed and clipped models | The sizes in `plan`'s tests, and `test_accuracy.py` against real uploads | Packing has gone |
| `privacy`'s three tests of sensitivity and rounding | The same updates in `mechanism.rs`, after rotation, under new and old terms; tiny updates in `encoder/proven.rs` | The encoding now clips and rounds |
| `mechanism.rs`: the bounds of fifteen colluders, one of them an expected failure | No cohort can wrap a sum; the colluders in `inquest/cheats.rs` | Bounds cannot be pooled |
| `test_accuracy.py`: FedAdam's round is repeated once | The step is accurate, and any repeat is `too_coarse`. `rounds.rs` has a case that must be repeated. | A first round's 32 bits now suffice for that case |
| `test_accuracy.py`: `limit_too_wide` | `too_coarse`, with the same errors | The causes were merged |
| The waits for a spot check in `test_accuracy`, `test_metrics`, `test_one_sum`, `test_open_steps`, `test_privacy` and `test_unequal_weights` | Nobody is refused or convicted, while every upload is proven | Spot checks have gone |
| `secagg`'s `digits.rs` and `differing.rs` | The files of those names among the encoding's tests. The owners of heads take fixed turns, in place of five random seeds. Tenfold changes, giants that drop out and counters are in `accuracy.rs`. | They went with the old encoding |
| `test_models.py`: the LoRA example uploads under 2.3 adapters | **The same limit plus 170 kB** | Every upload now has a proof |
| `test_system_calls.py`: an upload is recorded somewhere in the state folder before it is sent | It must be in the file `memory` | Another file there now holds its hash too |
| `test_hospital.py`: a site that now refuses still answers an inquest | It stays until its round has ended, and `agent/policy.rs` has it answer after a reboot | Honest processes can no longer cause an inquest |
| `test_status.py`: the study waits for a proof | A unit test of that sentence in `status`; the wait itself in the inquest's suite | The same |
| The inquest in `test_dashboard.py` and `test_monitoring.py` | The dashboard's unit test reads the lines, and the page is given that view. **No test on real processes counts an inquest in the metrics.** | The same |
| `test_dashboard.py`: a head that overflows doubles the uploads | An outlier wraps the sum, and the repeat and the bits show in the same places | The head no longer causes a repeat |
