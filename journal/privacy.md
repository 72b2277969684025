# Differential privacy that the sites enforce

## The problem

Masks hide an update within one round. An independent review showed what they leave: after 500 honest rounds an operator could tell whether a septic stay was at a hospital with an AUC of 0.99, and a lying coordinator got an exact update from two rounds.
It also measured fixed groups, secret participation and modest noise, and none closed the leak. Only noise sized for the whole study did. [The page on differential privacy](../docs/privacy.md) describes what we built.

## The sampler

Noise from floats leaks through its last bits, so we wanted an exact integer sampler from a library. The target was 10 s for 20M values on four cores, which is 2 µs a sample.

| Sampler | A sample | Verdict |
|---|---|---|
| `prio` 0.18 | 40 µs, by the review | Too slow, and under the MPL |
| OpenDP 0.16 with OpenSSL's generator | 12 µs, by the review, through Python | It also builds OpenSSL from source |
| **OpenDP 0.16 with `rand`'s generator** | 2.6 µs on one thread, and 3.6 µs on four | Chosen. MIT, with written proofs |
| The same, with link-time optimization of the whole program | 2.2 µs on one thread | It would slow every release build, and still miss |
| The same algorithm in 64-bit integers, written by the reviewer | 0.22 µs | We write no such code ourselves |
| Poisson or normal samplers of `rand_distr` | 0.09 µs, by the review | They use floats |

**So we miss the target: 20M values take 18 s on four cores**, and 8 s on eight, of an AMD EPYC VM (`cargo run --release -p wardround-privacy --example noise_cost`). We guessed that the deviation or the allocator would matter. A deviation of 16 is only 8% quicker than one of 65,535,
and the profile is flat, in rational arithmetic. The noise does not depend on the update, so the agent draws it while the trainer works, and the round waits for none of it. A word-sized path in OpenDP would close the gap.

We later tried what can be had without writing a sampler, on four cores of the same kind of VM. Each figure is for 20M calls of OpenDP's sampler in a small program, and two runs.

| | The system's allocator | mimalloc |
|---|---|---|
| As we build it | 15.9 s, 15.9 s | 13.9 s, 14.1 s |
| With link-time optimization and one code unit | 13.9 s, 14.2 s | 12.9 s, 12.5 s |

Both together still miss the 10 s, and each would change the whole program, so we kept neither. OpenDP 0.16 is still its newest release. What is left is a sampler of our own in machine words.
All of epsilon would rest on it, and a round waits for the noise only if it allows less time for training than the noise takes, so we did not write one.

OpenDP brings about 45 packages, some of them old, and 90 s of processor time to a clean build. `make wheel` still links. Its manifest names a licence file and no licence, so `scripts/check_dependencies.py` lists it by hand.

## The accounting

We count in zCDP. The exact curve of the continuous Gaussian would need about 6% less noise, but it is not proved for the discrete one, and zCDP adds up across studies with different noise. `dp-accounting` confirms our conversion to within 0.5%.
It pins an old `typing-extensions`, which broke PyTorch's requirement when we installed both together, so it has an environment of its own. The replicated log holds epsilon, so logarithms come from `libm` and not from the platform.

## One word for each value

An inquest can tell garbage from a site's words only up to a norm of 2^27. At 20M parameters and 3,000 rounds the noise takes nearly all of that, and leaves about 8,000 steps for a clip.
The usual bound for rounding adds `√d`, which is 4,472 steps, or over 50% more noise. Two words for each value would double the upload. Rounding towards zero adds nothing for a hospital, but is biased, and does not help for a patient.
What we use is that two randomly rounded updates, with the same random numbers, differ by a random rounding of their difference. That adds `d/4` to the square of the sensitivity, or under 5%, and serves both units with no retries.

The charter signs the integers, so the scale does not depend on the cohort. That let the agent add the update to the noise before it has its masks, which the next section needs.

## The time of the upload

Our first plan was to add the noise in the masking job, at a fixed time after training began. But masking waits for the coordinator's context. A coordinator could hold that back and then time the job, which is quicker for a failed trainer.
So all that touches the update happens inside a window of fixed length, and the state machine takes only a value that has the noise in it. The price is that every round lasts its whole time box.

## Where the budget lives

The state folder belongs to one study, and operators delete it when in doubt. So the record is in the kit, and the state folder keeps only a count, by which it notices an old kit. We could have asked the coordinator what a site has spent, but that is the party that we distrust.
A hospital that sets no limit gets its first study's epsilon as the limit, so that `approve` alone is enough and is still safe.

Each charge names the secrets that mask it. We added that on seeing that a state folder restored in mid-round masks twice with the same secrets. The difference of the two uploads has only that site's share of the noise, so paying twice would not have covered it.

## What went wrong with the patient as the unit

The plan said that a trainer which crashes or is late counts as zeros. For a hospital that is sound. For a patient it is not: one patient could turn the whole site's sum into zero, which is far more than one clip.
The helper therefore catches each patient's failure by itself, and sends what it has when time runs out. Its first version raised an exception if every patient failed, to expose mistakes in scripts. A model that fails for all patients but one
would then have crashed the trainer exactly when that patient was absent, and the restart would have shown in the next sum. It now reports the failure and goes on. Lateness and hard crashes remain outside epsilon, and the page says so.

`doctor` removes a patient as the records are loaded, and not in the helper. Otherwise it would test only our own clipping, and miss the likeliest mistake, which is scaling by the hospital's own means.

## The example

We chose the settings in a replay, training on eight tenths of the stays and scoring on another, with 18 runs that no budget paid for. The held-out tenth was not used. Logistic regression was at least as good as the 64-unit network under noise in the review, and it leaves an eighth of the room for poison.

| Unit | Tried | AUROC | Chosen |
|---|---|---|---|
| Patient, epsilon 3, 50 rounds | Clips of 1 to 3, learning rates of 0.4 to 1.6 | 0.780 to 0.811 | 2.5 and 1.2 |
| Hospital, epsilon 8, 30 rounds | Clips of 0.05 to 0.3, learning rates of 1 to 4 | 0.768 to 0.811 | 0.3 and 2 |

The real runs, on 8-core VMs, are in `docs/performance/privacy.jsonl`. Each took 120 to 200 s, and none had an aborted round. Their learning rates at other epsilons follow a rule of thumb, so the curve for local noise may be a little low.
"Almost no noise" is epsilon 10,000 with the same clipping.
The patients' runs were repeated with the low `max_samples` that [the section on poison](#poison) led to. Before that, epsilon 3 gave 0.825, 0.825 and 0.816.
In six of the 18 patients' runs, up to 9 of 5,000 turns of a trainer were late. We suspect spot checks, since all sites then compute proofs on the one machine, and the example now has none.

## The attacks

The review's acceptance test asked that subtracting two sums match at most 10 of 400 hospitals. **It matched 38 and 21 in our two runs, and 22 with the review's filter.** The noise has the right size, and the figure is what epsilon 8 allows:
an update stands out by 1.45 deviations, and the best choice among 400 is then right up to 8.6% of the time. Our attacker knows each candidate update exactly, down to its batches. Ten would need an epsilon near 4.5. The patient test and the crafted model fail, as required.
Our first crafted model read only 3 records without noise. A higher threshold, and a server step large enough to show the sum's digits, made that 11.

With planted patients on a real cluster at epsilon 3, the audit's lower bound was 0.6, and 4.7 without the noise. That bound is loose, so the test also measures how far a patient stands out: 0.53 deviations, where the noise should give 0.56.

We planted six bugs: no wait before the upload, masks used twice, one upload too many, an old kit accepted, an answer without the stored upload, and 2% less noise. Each failed the test that is named for it.

## Poison

This section is about release 0.3.0, and [the bug](bugs/poison-in-noise.md) has since been fixed. `examples/sepsis/private_poison.py` then replayed the two example studies with one hostile site. Each figure is one run's AUROC. The length of the poison is in longest honest updates.

| Unit | Poison | No remedy | Long sums cut down | Random signs | A tenth of `max_samples` |
|---|---|---|---|---|---|
| Hospital | none | 0.812 | 0.812 | | |
| | 1, as from a hostile trainer | 0.811 | 0.811 | | |
| | 26, about what a patched agent has here | 0.799 | 0.799 | 0.814 | |
| | 100 | 0.699 | 0.699 | 0.813 | |
| | 250 | 0.187 | 0.187 | 0.785 | |
| Patient | none | 0.823 | 0.823 | | 0.823 |
| | 1, as from a hostile trainer | 0.672 | 0.672 | | 0.819 |
| | 12, what a patched agent has here | 0.211 | 0.215 | | 0.519 |

- **A low `max_samples` stops a hostile trainer,** and the example now uses it. We had first set it to a typical site's patients, which let one trainer send ten times what any honest site needs.
- **Cutting down long sums does nothing.** The poison is no longer than an early honest sum, and does its harm by being the same in every round.
- **A sharper test of the sum's norm does little,** by arithmetic. All sites' updates may point one way, and that allowance hides one site's poison.
- **Random signs work in the replay,** but [a later prototype](bugs/poison-in-noise.md) could not hold two colluding sites to them. A site would first upload its noise under a mask that is never opened. The coordinator would answer with a random sign for each value, and the site would add its noise with those signs.
  An inquest would check that the two uploads differ by no more than an update. Honest noise is symmetric, so nothing is lost, and poison in the noise becomes noise. It costs a second upload, a further step in each round and a new proof, and binds only in rounds that are checked.
- **Proving that the noise was drawn honestly** would need a commitment to each value. The review measured 13.5 s for one commitment to 20M words, and we did not try it.

## What we left

The retry rule is needless with noise for hospitals, and still applies.

## Noise in the deterministic simulation

At first no seed had a study with noise, because OpenDP takes no seed. A seam for a seeded sampler would have put a way to predict the noise into the product. But its generator gets its key through the C library's `syscall`,
so the simulation replaces that function too, as it already did `getrandom`, and the real sampler follows the seed. The first thousand seeds keep their plans.
[The checks](../testing/dst/README.md) catch four planted bugs: an upload that is not paid for, a refund, an ignored limit, and half the noise.

`wardround-dst --only-noise --seeds 1000..53000` ran 4,000 such seeds on two 8-core VMs. None broke the budget or the mean. In 1,817 a site sent noise alone, in 1,302 one stopped at its hospital's limit, and in 102 one went on after paying for an upload that never left.
One seed stalled, for [a reason that has nothing to do with noise](changing-nodes.md#addresses), which is mended.

