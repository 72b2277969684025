# Attacking the noise

This is an independent review of [differential privacy](../docs/privacy.md), by someone who wrote none of it. Each finding has an exploit that ran against the real code.

**The mechanism held:** the sensitivity, the accounting, the random bytes, and the rule that every opened sum has all the noise. What broke lies around it, in time and in the budget's files.
Four holes are mended. Three more are now stated as limits, and the first of those is the most serious.

## What broke, and is mended

### The agent's exit showed how long the trainer took

When a coordinator said that the study was over, the agent waited for its trainer to exit, and only then closed its connections. In a series, it then began the next run.
A coordinator can say so at any time, such as just after it has handed out a crafted model. The trainer's time then showed with no noise, for either unit, and at no cost to the budget. The list of all that leaves a site had missed it.

On a real cluster with a time box of 5 s, an agent left 0.0 s after the last version if its trainer was quick, and 6.2 s after it if the trainer took 12 s.

The trainer now gets the least training time to exit, at most 10 s, and the agent always waits that long. Closing the connections first would have been shorter, but the next run of a series would still have shown the time.
The test is `the_moment_at_which_the_agent_leaves_does_not_tell_how_long_its_trainer_took`.

### An abort made a punctual trainer late

The agent counted the least training time from its own call, and not from when the trainer became free. A coordinator could abort a round as soon as the trainer had begun, and so keep it busy into the next.
It also chooses the time box, so it could put the cut-off between the trainer's times with and without one patient. The site's whole sum, of up to `max_samples` clips, was then either there or not.

With a least time of 60 s, a trainer that took 31 s was counted, and one that took 32 s sent zeros. Both kept all three rules. The attack needs a script with some work that does not look at `task.cancelled`, such as an evaluation.
The supervisor gave a second lever: it restarted a trainer 2 s after an abort, and the restart's time depends on the records.

The cut-off now allows for the old task. The agent works that out from the invitations alone, since waiting until the trainer is really free would show the trainer's time. No abort restarts a trainer within its least time.
The price is that the round after an early abort can take up to twice the least training time.
The tests are `a_trainer_that_keeps_to_the_least_time_is_counted_although_the_coordinator_kept_it_busy` and `with_differential_privacy_an_abort_restarts_no_trainer_within_its_least_time`.

### A forgotten name gave a fresh budget

A hospital set a limit of 1 with `--data-set icu`, and approved a study of epsilon 1,000 without that option. `approve` made a second budget, with a limit of 1,000. A mistyped name did the same.
Now only a kit's first budget can come from a study. The test is `test_a_forgotten_or_mistyped_data_set_gives_a_study_no_fresh_budget`.

### A copy of the record was a second budget

The agent charged the first file, by name, that held its study. So a copy called `budget-backup.jsonl` took that study's charges, while later studies went to the original, each up to the whole limit.
The agent now stops if two files hold its study. The test is `a_copy_of_the_record_in_the_kit_is_not_a_second_budget`.

## What broke, and is stated as a limit

### A crafted model makes a trainer late

With the patient as the unit, epsilon assumes that the trainer gets through all its patients. The documents called that the trainer's duty, and `doctor` was content with a margin of four times. But the coordinator chooses the model, and with it the time.
Weights near 1e-20 give subnormal products, on which a Xeon made the gradients 11 times as slow. A first layer that only the target turns on makes the target slower still.

`python examples/sepsis/private_slow_model.py` runs the package's own sum on 200 made-up stays, with three times the usual time and the recommended `max_samples`.

| | The sum without the target | With it |
|---|---|---|
| Five runs on a busy machine | 15.5, 14.9, 15.3, 16.7 and 15.0 clips | 10.8, 10.9, 11.2, 12.6 and 12.7 |
| After `torch.set_flush_denormal(True)` | 18.0 | 18.1 |

One stay of 336 hours displaced 25 to 50 others, and moved the sum by 2.3 to 4.7 clips. If that happened in every round, an epsilon of 3 would be about 8 to 18. We did not run it through a cluster.

No small mend is sound. Sending zeros when time runs out is worse. A time slot for each patient cannot interrupt native code. Flushing subnormals ends this attack, but holds only for one thread and those that it starts later, and NumPy has no call for it.
So the documents and `approve` now state the limit, and tell a trainer what to do. The hospital as the unit is not affected, since the agent clips whatever comes.

The package has [since closed this attack](late-trainers.md).

### A site that is restored in mid-round loses its own upload

The budget's record stops a restored site from masking twice, and the documents made that sound like enough. But a site that is restored to before its deal will deal the same secrets to a second committee, if the alliance has twice the quorum.
One committee releases its self seed and the other its mask key, and its one upload is bare. The test is `a_site_that_is_restored_to_before_its_deal_can_be_made_to_bare_its_upload`.
The operator's guides already forbid such a restore. Deriving both secrets from the committee's digest might close it, but changes the protocol.

### A kit that is restored between two studies forgets the first

The documents said that only a kit and a state folder restored together go unnoticed. But a state folder counts only its own study, and each run of a series has its own folder.
The test is `a_kit_that_is_restored_between_two_studies_does_not_spend_its_budget_again`. Two copies of a kit likewise have two budgets. No file on the hospital's machine can prevent either.

## What held

| Attack | How it was tried | Why it fails |
|---|---|---|
| Subtract the first sums of two studies on one model | Real state machines | The difference has the noise of both sums. |
| Fill a quorum with another study's upload | Real state machines | The upload names its context, and so its study. Every honest holder refuses. |
| A sum with too little noise, by cutting the ring or by counting a site twice | Read, beside the existing tests | The window rule keeps the honest sites in one sum, and names and keys must be distinct. |
| Sensitivity, with clamping, scaling, random rounding, 32-bit floats and wrapping | Derived again | Two roundings with one random number differ by a rounding of the difference. Wrapping comes after the noise. Four times the cost covers a patient who reverses a hospital's update. |
| The conversion to epsilon | Computed again | A rho of 0.185 gives 2.999 at a delta of 1e-6. |
| Make an honest site fail an inquest | Derived again | Our first estimate was 2e-12, far above the stated 1e-20. It was wrong, because half of a row's coefficients are zero. The bound is 10.6 deviations. |
| Overspend by aborts, reboots, two agents or several studies on one kit | Read, beside the existing tests | The check and the charge are one step under the file's lock. Each run of a series has its own digest, and is charged. |
| Polls, speed tests, weights, withdrawals and values that are not finite | Read, beside the existing tests | None depends on the trainer. |
| Named metrics, and frozen and local tensors | Read, and `study sign` tried with `[metrics]` | It is refused, and a noised upload has no words for metrics. Local tensors carry all patients from round to round, and are refused with the patient as the unit. |

## The random bytes

OpenDP's comments call its generator insecure unless it is built with OpenSSL. We followed the locked versions: OpenDP 0.16.0 calls `rand` 0.7.3's `thread_rng`, which is `rand_chacha` 0.2.2's ChaCha with 20 rounds, keyed by `getrandom` 0.1.16.
It takes a 256-bit key from the kernel for each thread and after every 64 KiB, which `strace` confirms. It panics if the first key cannot be had. That is a cryptographically secure generator, so nothing was changed.
OpenDP does not promise this choice, so check it again at each upgrade.

## Not tried

We did not measure whether a coordinator can see the trainer's load in the timing of an agent's polls, or the time that the sampler takes. Both are stated limits. Aborted rounds cost no budget, so such a measurement can be repeated at will.
