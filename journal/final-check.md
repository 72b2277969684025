# The final check

Made by someone who wrote none of the system, against [the list of promises](../docs/promises.md). Commit `f80a0dc`, one release build, with seeds that no earlier run had used for the random and fleet runs.

**No run broke a promise of the brief. One of our own is not kept:** a study with no site to spare can [stall until an operator acts](#a-stall-after-an-inquest).

## One machine

`wardround sim scenarios/NAME.toml`, and `wardround sim --random SEED --replicas N`, four at a time on a busy machine. No run had a violation or anything in `not_run`.

| Run | Versions | Rounds aborted | Largest error |
|---|---|---|---|
| `smoke` | 5 | 0 | 9.1e-6 |
| `failover` | 8 | 1 | 1.6e-4 |
| `every_fault` | 8 | 1 | 6.6e-5 |
| `hostile` | 12 | 2 | 1.7e-4 |
| `outsiders` | 8 | 0 | 2.1e-4 |
| `shared_stripping` | 4 | 0 | 6.7e-5 |
| Even seeds from 9200 to 9210, 3 replicas | 150 | 3 | 1.9e-4 |
| Odd seeds from 9201 to 9211, 5 replicas | 150 | 1 | 1.8e-4 |

The first five, and seeds 9100 to 9111, also passed at `4c5e787`. `make planted-bugs` caught 8 of 8, on the tree just before `ad8283a` with that commit's patch and the stricter checker of `713f080`.

## Separate machines

`steady_load.toml` with 200 rounds and seeds 9003 and 9005, [as a fleet](../docs/machines.md). Each replica had a 2-core virtual machine, and each run's sites two of 8 cores.
Both runs took the same faults, which hit one of three replicas, or one or two of five, each in turn:
three power losses that dropped unsynced writes; three partitions, the last from the sites too; a power loss of all; three pauses;
a power loss and a pause that together took the majority, after which the first came back with an empty disk; and another power loss of all.

| Replicas | Entries in the record | Versions | Violations | Lost | Largest error |
|---|---|---|---|---|---|
| 3 | 467,333 | 200 in 348 s | 0 | batches voided at both power losses of all; no round | 1.6e-4 |
| 5 | 492,023 | 200 in 347 s | 0 | one round, as `batch_lost`, at a power loss of all | 1.6e-4 |

Changes of nodes, the archive and backups were read, but not run on separate machines or under the promise checker. Their own tests are all that runs them.

## A stall after an inquest

`wardround-dst --seeds 0..100000`: **46 seeds fail**, all on progress and none on safety. Try `--replay 2756`.

In each, an honest outlier opens a `swamped` inquest, a counted site has lost its state folder and so can never answer, and the quorum needs that site. It is suspended, and no round starts until
`wardround roster reinstate`. The `suspended` line is written only at an invitation, so the audit log does not say why; `roster list` does.
It takes a study whose quorum cannot spare the sites that lost their state.

It was mended after this check, with the test unchanged: see [the bug](bugs.md#a-wiped-site-that-owed-an-inquest-could-stall-a-small-study) and [the run that followed](deterministic-simulation.md).
After that fix, `wardround sim --random` with seeds 9000 to 9015, half of them with five replicas, gave 400 more faults and no violation.

## Review

Reading the evidence for bad shares, stripping by range, the relay, changes of nodes, the archive and backups found no way to frame a site or lose a version.
It found [two bugs](bugs.md), both fixed: `study restore` could drop a set from the retry rule, and a batch came back from disk unchecked.
The checker excused a site for the rest of a run after one lie, and now does so only in that lie's rounds.
