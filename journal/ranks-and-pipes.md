# Every rank runs the loop, and a trainer can answer through pipes

**The problem.** Hospitals train with `torchrun`, Lightning and Hugging Face, often through Slurm or in a container. After [the launchers' bug](bugs/launchers.md), only rank 0 could loop, and it had to broadcast the weights itself.
Lightning's `strategy="ddp"` cannot be written that way. And `srun` gives the script pipes, on which it could not answer.

Only the chosen options were built. The others were rejected by reasoning.

## How ranks talk

| Option | Finding |
|---|---|
| PyTorch's collectives | Lightning and Hugging Face make the process group inside the first task, and Lightning starts its ranks only then. A collective also times out while a site waits hours for an invitation. |
| Each rank has a link to the agent | Under `srun` there is one stream, and the agent would need a port. |
| Rank 0 serves the others over TCP | Chosen. A rank may join in mid-task, and a closed connection shows a death at once. |

**No call waits for another rank, except the request for a task.** Scripts say `if rank == 0: task.submit(...)` and then enter a barrier, so a `submit` that gathered the ranks' figures would hang. The last rank to finish sends the answer instead.

**`should_stop` is fixed by the first rank to ask.** The first idea was that rank 0 decides. With unequal shards, a rank with more batches would then wait for a question that rank 0 never asks.
A question costs 6 µs in a single process, 25 µs in rank 0 and 140 µs in another rank.

**Shards must be declared.** Two ranks that each say 500 may have 500 records or 1,000, and no rule can tell. Adding by default would count records twice, and carry small counts past `least_cell`.
So numbers describe the site unless `sharded=True`, and a disagreement is an error for samples and a left-out figure for metrics.

**Ranks compare about 1,000 of their steps.** Without DDP, rank 0's update would cover one shard and weigh as much as all. A hash would not do, since each rank has its own batch statistics. Half of the sampled steps must agree within 1%.

## Answers on standard output

| Option | Finding |
|---|---|
| Raw bytes, with prints moved to standard error | The launcher, the other ranks and earlier subprocesses still print there. Text inside an update is a row of valid floats, so it would be saved. |
| An option, or a wrapper such as `socat` | Every command that starts a trainer would need it. |
| Numbered lines of base64 among the prints | Chosen. It costs a third more bytes, passes through the terminal of `srun --unbuffered`, and R can print it. |

So the agent now reads every trainer's standard output. If its own is a terminal it makes one for the trainer, for progress bars. The order between a trainer's output and its errors is no longer exact.

These are three rounds of `wardround dev`, with three sites and 25 million float32 values, on an overloaded machine:

| Link | `submit`, s | A round, s |
|---|---|---|
| The socket | 0.14 | 4.8 |
| Pipes through `cat` | 1.1 | 5.5 |
| `srun` | 4.5 | 10.2 |

Most of the cost is Slurm's, so the Python encoder was left simple.

## A wrong guess: that killing `srun` ends its job

With real Slurm, the scripts of a killed agent ended when their input closed, but all three allocations were still held four minutes later. Only `srun` gives one back, and it needs `SIGTERM` for that.
Notice for every trainer, or for each that answers through pipes, would let a hostile one outlive its agent. So only a command that names `srun` gets it. The watchdog gives it, which also covers an agent that is killed. In the same trial, the allocations were then free within a second.

## What killing ranks at random found

Five sites ran three Slurm tasks each, and each task killed itself after a mean of 25 s. The study stood still in round 12. An agent that replaced its trainer still killed `srun` outright, and four lost allocations filled the cluster.
With that mended, the same trial saved its 60 versions in 53 s, through 24 restarts. The last model and all the pooled figures were right, and no allocation was left.

Twenty runs of the ranks' tests also failed once. A rank that died after submitting cost the round if a third rank was still training. Both faults now have a test that failed every time.

## What was tried

Debian's Slurm 22.05 ran on one machine, with the agent's confinement on. A study finished under plain `srun`, with `--unbuffered`, with `--label`, with two and three tasks, with Lightning in two tasks, and with Hugging Face under `srun torchrun`. Without Slurm, one finished under `torch.multiprocessing.spawn`, with shards of 8 and 24 records and DDP's `join`.

**Left open.** No confined trainer has run on a GPU yet, because none could be had. `network = false` denies the loopback sockets that PyTorch needs, so it allows only one rank. A network namespace could lift that where there are namespaces.
