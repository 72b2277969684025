# A site's way from the save to the trainer, and back

**The problem.** With four sites and 100M parameters, a site needed 1.1 s from the save to its trainer, and 0.3 s to take the update back. [The earlier entry](passes-over-the-model.md) says 0.95 s, because it began at a line that is logged 0.2 s after the save.
Every pass had one thread, and waited for the pass before it.

## The stages and their floors

These are from `bench/flare/stages.py` on 32 quiet cores, with only this entry's changes and the old encoding and proofs. The builds took three turns, and every last model was checked.
Each figure is the median of nine rounds, with their range. The last column is one run of the new agent with the old Python package, so it has no shared memory, spare file or threads in the trainer.

| Stage, s | Before | After | Floor | The agent's changes alone |
|---|---|---|--:|---|
| From the version's making to the trainer | 1.14 (0.99 to 1.35) | 0.65 (0.50 to 0.73) | 0.15 | 0.58 to 0.65 |
| The trainer copies its weights and adds its step | 0.17 (0.15 to 0.21) | 0.12 (0.09 to 0.17) | 0.07 | 0.12 to 0.17 |
| Submit | 0.33 (0.30 to 0.40) | 0.13 (0.10 to 0.15) | 0.07 | 0.27 to 0.29 |
| Check, survey, encode, prove and upload | 4.44 (4.02 to 5.13) | 4.15 (3.54 to 4.75) | | 3.77 to 4.02 |
| The whole round, in each run | 7.71, 6.88, 7.66 | 6.14, 6.61, 5.82 | | 5.80 |

The floors are one pass through memory for each step, with four sites on one machine. In the first turn of both builds the nodes' disk was slow, which added up to a second.
An agent with its trainer took 1.07 to 1.11 GB before, and 1.10, 1.10 and 1.32 after. We did not find what caused the last of those.

## Each change

**Applying a step while it arrives, and hashing by subtrees,** gave all the gain of the first stage. They were not timed apart.
The earlier try woke all 32 threads twice for each megabyte. Now a batch is whatever has come while the last was applied, up to 6 MiB, and gets a thread for each 2 MiB of the file, up to six.
More would not help, since ext4 takes one write to a file at a time: 400 MB took 0.035 s from one thread and 0.06 s from four. BLAKE3 is a tree, so each thread reads a block and hashes it in its cache, with no window.

**Shared memory, with four threads at each end,** took 0.15 s off the submit. On the way to the trainer it gained nothing that this load shows, and neither did the spare file below.
It is a ring of eight slots of 2 MiB. The agent makes it, never maps it, and copies each piece out, so a trainer cannot change what has been checked. A sealed file for the whole update would have no huge pages, and would double the memory.

**Writing over an earlier task's file** takes 0.035 s for 400 MB in a small program, where a new file takes 0.11 s and 0.05 s more to free. On a virtual machine that gives free pages back to its host, a new one took up to 1 s.
A lock on the file's description tells whether any array or fork still maps it. Counting Python's references would have missed forks.

**The survey** of a float32 tensor takes 1.5 ns a value in the cache with AVX-512, where it took 2.2, and 3.9 with AVX2, where it took 4.4. We had expected its kernels to explain the 5.9 ns of [an earlier profile](turning.md).
They explain under half. The rest is reading both tensors as float64, with a system call for each 16 kB of the model, which is now one for each 64 kB.
It is not near the memory's speed of about 0.3 ns. Stopping at the first misfit would get there, but [its time would show which values moved](bugs/masking-time.md). Float32 lanes might halve it, but would not give quite the same results.

**Each tensor's peak is found once,** on all cores, and serves three checks. All checks between the submit and the encoding take 0.05 s at 250M.

**Half precision** is converted without branches. The crate `half` asked for each float16 value which processor it was on.

## The paths that no benchmark covered

`bench/site_paths.py` has three sites with PyTorch trainers, and 47M parameters unless another size is named. Each load ran once for each build, on 8 to 24 of the quiet cores beside one or two others. A figure is the median of six.

| Load, s | To the trainer, before | After | Load and submit, before | After |
|---|--:|--:|--:|--:|
| float32 | 0.53 | 0.34 | 0.16 | 0.10 |
| bfloat16 | 1.31 | 0.32 | 0.20 | 0.13 |
| float16 | 1.82 | 0.43 | 0.40 | 0.13 |
| Three ranks | 0.80 | 0.67 | 0.79 | 0.46 |
| 20,000 tensors | 1.10 | 0.95 | 4.03 | 1.27 |
| A named sum of 4M values | 0.15 | 0.19 | 0.11 | 0.13 |
| Differential privacy, 4.7M | 0.34 | 0.26 | 0.04 | 0.02 |
| 250M | 2.19 | 1.44 | 0.76 | 0.41 |
| Its first task, from the invitation | 4.09 | 2.88 | | |

The worst gaps were many tensors and half precision. With many tensors, the time went into asking NumPy for the names of types, and into a system call for each tensor. Threads made that worse, so a piece of many small tensors stays on one.
Other ranks still get the model through Python's encrypted sockets, which takes 0.35 s of the 0.67.

**With differential privacy a round took 9 s before and after,** and an agent about 27 CPU-seconds for 4.7M values. [The sampler](privacy.md#the-sampler) is most of that by its known cost, and we write no sampler of our own. [Its memory](bugs/noise-needs-memory.md) is unchanged.

## What went wrong

**Making the update's room on the receiving thread** took an agent with 20,000 tensors from 466 MB to between 650 and 730. Each round's update went to another of glibc's heaps, and the last one's stayed. It is now made on one thread, and the agent takes 438 MB.
Sharing 250,000 tiny tensors among threads likewise raised 302 MB to 344. Those stay on one thread, and take 298 MB, so they add nothing to [that bug](bugs/many-tensors.md).

## What sending again costs

We profiled 0.5.0 beside the later code, with four sites and 20M parameters, once, on a busy machine. An agent took 2.30 and 2.42 CPU-seconds a round, so the cost is 5% and not a quarter.
0.5.0 rounded an update once, in place. Keeping it for another attempt meant rounding it, and reading the model, for each pass.

## What stands in the way

**The download.** It takes 0.26 s of the 0.34 at 47M, and 1.09 s of the 1.44 at 250M, with the hash and the invitation. That is about 4 ns a value, where applying and hashing take under 2 ns of processor time, on several threads.
It is the same for bfloat16, whose file is half as long and whose step is not. So we suspect the one connection or the node that serves it, at about 400 MB/s. We did not isolate that.

We did not build these, each of which would gain under 0.1 s at 100M by our estimate:

- Downloading a step before its version is saved. The site changes its only copy in place, so it could only queue those bytes.
- Hashing and handing over in the same pass as applying. The trainer must not have the model before its hash holds, and pieces come in any order.
- Surveying each piece as it is received. The survey must follow the blur, which needs the whole update.
