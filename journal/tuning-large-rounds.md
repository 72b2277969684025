# What a large round waits for

**The problem.** [After streaming](streamed-rounds-timed.md), version 3 of `consortium` took 32.8 to 34.0 s against a target of 33 s. Four real agents with 100M parameters took 8.4 s, against a target of 6.2 s.
We had only a machine with a load of 200 to 550 on 32 cores.

## A round of four real agents

We ran the study of `bench/site_costs.py` with 50M parameters under `perf record`, once, and sorted the samples of its third round by time and thread. The processor had IFMA.

| Stage, in order | CPU-s of one party, roughly | Threads |
|---|---|---|
| The agent applies the step, hashes the file, hashes its values and hands it over. Reading the update and sending the words are included. | 0.4, of which a quarter is the two hashes | One |
| The trainer stores the model, adds its step and subtracts | 0.3 | One |
| The agent encodes and masks | 0.4 | Up to 16 |
| It commits | 2.1 | 16 |
| It proves | 1.0 | 16, and fewer at the end |
| A node receives, verifies, unmasks, steps and saves, with its debug log on | 2.2 to 2.7 | Many |

We saw no fixed wait between the stages. The words arrive long before the proof is ready, so here the proof and the serial stages are the critical path.

## A round of `consortium`

Its two thin links decide. They download for 5.5 s, so their sites begin to mask when the ten others are already proving on the same cores. Masks and proofs both ran at a niceness of 10, so those two sites got a sixth of the machine while their links were idle.

## What we changed

We played two versions of `consortium` with an eighth of the parameters and of every link, on four cores, in the test profile. The builds took turns three times, and no run had a violation. The figures are of version 2 and of the two thin sites.
The earlier build was also about ten minutes of other commits older.

| Change | Stage that it shortens | Before, s | After, s |
|---|---|---|---|
| **Masking runs at a niceness of 3**, and proofs stay at 10 | From the trainer's answer to the offer | 2.42 and 2.40; 1.96 and 2.31; 2.95 and 2.17 | 0.57 and 0.85; 1.23 and 0.67; 1.56 and 1.42 |
| **The model's two hashes use all cores**, 8 MiB at a time | From the round's start to the training | 5.81 and 5.93; 5.83 and 5.90; 5.97 and 5.87 | 5.77 and 5.85; 5.76 and 5.82; 5.90 and 5.87 |
| Both | The version | 34.4, 34.4, 35.2 | 32.6, 32.5, 33.9 |

Version 1 did not gain (48.6 to 48.9 s before, and 48.7 to 49.7 s after). Its download is so long that the others have finished proving.

**The first change helps only where agents share a machine**, as in `wardround dev`, the simulator, or a hospital in several studies. A lone agent never had this wait. We did not take 0, so that polls and nodes still go first.
The second is within the noise at this size. By the profile it can save at most 0.2 s for 100M parameters on that processor.

## What we did not build

**Sending while masking.** We had guessed that this was the largest gain, and it is not. A site must read its whole update twice before it can round one value, since the clipping goes by its norm and the rounding's key is its hash.
Only the rounding and the masking could overlap the sending, which is about half of the 0.4 CPU-s above, spread over the cores. That needs an offer without a hash, and so [a new wire form](site-memory.md#options). It would also put at risk the rule that the hash is on disk before a byte leaves. A site therefore still masks everything first.

**Applying the step on several cores**, and **freeing the trainer's last file off its path**, would each save about 0.1 s for 100M parameters, by the profile.

**A study with differential privacy** is still beyond the agent's memory target.

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| `a_small_job_gets_one_thread_and_a_large_one_lowers_…` expected a niceness of 10 for masking. | It expects 3 for masking, and now also 10 for a proof. | That is the change. |
| `the_time_of_every_thread_of_a_proof_is_counted_…` counted from zero. | It counts from the total at its start, under a lock. | The other test now proves too. |

**A second reader** compared both with the diff, and found them as strict. Each priority is still exact, and masking must still add no time.
