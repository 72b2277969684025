# A hospital's memory and processor time, with a large model

**The problem.** With release 0.3.0, the agent and the Python package held 4.2 times the float32 model beside the trainer's own weights, and proofs then doubled the agent's part. The target is 1.5 times, plus 200 MB.
Below, U is the float32 size of the trained tensors.

## What is held where

| Thing | Before | Now |
|---|---|---|
| The agent's version | In memory, with up to four steps | A file, which a step changes in place as it arrives |
| Frozen tensors | In both processes' memory, and sent to the trainer in each round | One file at each end, sent to a trainer once |
| The package's copy | The file, `task.weights`, and bfloat16 widened | A nameless file. `task.weights` maps it, and takes memory where it is changed |
| The differences | All at once in Python, and again in the agent | Made 4 MB at a time. The agent holds them once |
| The masked words | One buffer, of [up to 11 U](bugs/plan-fills-memory.md) | Two windows of 8 MiB, and the spool |
| The prover's first fold | Kept up to 256 MiB | Kept up to 128 MiB, and otherwise made again |

Anything of up to 8 MiB stays in the agent's memory, and up to 16 MiB in the package's, so a small study pays for no further file. At first a small download still went through other threads. An early poll then said `fetching` or `training` by chance, and the test that compares the polls of different trainers failed 8 times in 20. Where a disk lacks room, the model goes to memory and the words are masked again as they are sent.

**A study with differential privacy is not within the target.** It still holds its rotated update in float64, and two rounds' noise.

## Options

**Sharing the agent's file with the trainer.** We meant to pass a read-only descriptor, which would save a copy on disk and about 0.3 s for 100M values. But a trainer in a namespace can open `/proc/self/fd/N` again for writing. It could then change the model between masking and proving, and have its own site convicted.
A sealed `memfd` is safe, but is 1 U of memory. Streaming also serves pipes, ranks on other machines and R, so there is one path.

**Mapping the file in the agent.** Mapped pages count as resident, and a failed read is a signal. So the encoder reads 16 kB at a time, and a failed read ends in a withdrawal.

**Sending before the words' hash is known.** The plan was to move the signature into the trailer, so that masking would overlap sending too. The proof and the spool's sync already do. What is left is one pass that masks, hashes and writes, whose time is [below](#figures).
Against that, an offer without a hash cannot be refused as a duplicate, and nodes name copies and receipts by it. So the wire form stays, and the pace of the words is that of reading a file.

**One sync for each record.** The site's memory had two copies, each with its own sync. Alternating between them would need one sync, but a power cut and one flipped bit could then undo a record. Two pairs keep that promise with one sync.
A holder's small round had 10 syncs for five records, 2 for the upload, 1 for the receipt and 2 for the record of used models. It now has one for each record, and 3 others. These are counted from the code.
The committee's record could wait for the next sync, since a rebooted site never deals. We left it, because the site would then forget which committee it was shown.

## Figures

These are from [`site_costs.py`](../bench/site_costs.py): four real agents with Python trainers, 100M parameters, three replicas and four rounds. They had 12 virtual cores of an otherwise idle AMD EPYC **without AVX-512 IFMA**. Each commit ran three times, in turn.

| | Before (`3bd1b6a3`) | After (`6b744cc4`) |
|---|---|---|
| An agent's peak, MB | 1,515 to 1,517 | 573 to 582 |
| A trainer's peak, with its own 400 MB of weights, MB | 1,263 to 1,264 | 468 to 469 |
| Both, beyond those weights. The target is 800 MB | 2,380 | 650 |
| An agent's CPU-seconds a round | 20.9 to 22.1 | 20.9 to 23.3 |
| A trainer's | 1.0 to 1.4 | 0.9 to 1.0 |
| A node's, whose code changed too | 8.5 to 10.8 | 19.3 to 20.6 |
| The third round, s | 13.1 to 14.8 | 13.9 to 14.7 |

**So memory is within its target, and the agent's processor time did not fall.** What the tuning saved went into the files, the fixed work of the encoder and the fold that is made twice.

The next figures are from one profile each, with 70M parameters, on a machine with IFMA and a load of 50 to 150. They are an agent's CPU-seconds a round, of about 8.4 in all, and only large differences mean anything.

| Change or part | Figure |
|---|---|
| Round each tensor once, into its update's own memory | Rounding and reading the update: 0.33 to 0.22. Reading the model and its random words fell too |
| Measure the noise in vector instructions. Our first version called `rint` for each value | About 0.45 to under 0.03 |
| Keep a fold only up to 128 MiB, and use at most 16 threads | 626 to 465 MB, for about 0.1 s more |
| Huge pages for the update, larger socket buffers, and a proof's own check on four threads | Not measured alone. Page faults fell by a quarter |
| The commitments' kernel | 3.1 to 3.5 |
| The folds | 0.75 |
| Clearing fresh pages | 0.15 to 0.5 |

**Why `consortium` showed 25 to 28 s of proving, where the prover's benchmark predicts 8.** The 8 s are for IFMA, a core of its own, and values of 24 bits. A real agent takes 21 s for 100M values without IFMA, and about 12 s with it on a busy machine.
With four sites, values needed 32, 27 and then 25 bits, which is 3.3 additions each at first and then 2.6, and not 2.3. That run was also from before the prover's last tuning. We did not note whether its machine had IFMA, so this is the likely cause and not a proven one.

**The kernel is unchanged.** It took 44 to 50 ns a value, where its multiplications alone need 21. We guess that two virtual cores share each physical one, which would leave little to gain, but we could not check that.
By arithmetic, rows of twice the length would save 12% of it, affine additions about 20%, and adding the high halves in floating point about 8% with AVX2. None would bring four sites and three nodes on 12 such cores to half of FLARE's time, which allows them 80 CPU-seconds in all. We built none of them.

**The pass before the first byte** took 0.08 to 0.17 s for 131 to 143 MB of words, and 0.48 s for a first round's 200 MB, with a load of 60 on 32 cores. That is 1.5% to 3% of what a link of 200 Mbit/s needs for them, and 6% in the first round. We had guessed 1%.
With a load of 180 it was 6% to 13%. We have no figure from an idle machine. The proof took five to nine times as long as the pass, so on a link of 1 Gbit/s a late hash would gain little, since the trailer would still have to wait.

## Changed tests

| Old test | Its replacement | Why |
|---|---|---|
| `no_plan_has_a_site_hold_words_of_more_than_three_times_its_model`, an expected failure on the words' length | The same name in `word_memory.rs`, on the process's peak memory | The words are as long as before, and are no longer held. |
| `a_tensor_is_read_as_often_whether_or_not_it_moved`, an expected failure | The same, as an ordinary test | [The bug](bugs/masking-time.md) is fixed. |
| The agent's `proofs` tests slowed the second blocking job after signing. | They slow the first. | That job is the proof. The words are now stored before they are signed. |
| Three tests in the agent's `rounds` damaged one or both of two copies of the memory. | They damage each, or all, of four. | There are four copies. |
| `the_state_folder_never_holds_an_update_…` limited the folder's bytes. | The same limits, less the memory's second pair, which it checks to equal the first | The same. |
| The fake node failed a test on words with another hash. | It still does, but one new test has it refuse them. | That test spoils the spool. |

**A second reader** compared these with the diff, and found all six as strict. The tests of damage now try more copies, and the memory's test keeps its limit of three models. That test measures the state machine, and not the whole agent.
