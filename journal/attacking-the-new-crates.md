# Attacking the proofs, the encoding and the chunk store

Before the product used these crates, a reviewer who had not written them tried to break their promises. The reviewer is a model and not a cryptographer, so the proofs still have no outside review.
All attacks ran against the crates alone, without signatures, key agreement or real processes.

## The chunk store lost confirmed objects

Its fault test failed only calls that change the disk, and always cut the power afterwards. The new file system in `volatile.rs` also fails reads, serves bytes whose sync failed, and keeps any subset of unsynced changes.
Its histories also restart the process without a power cut. Of 2,000 histories of 60 steps, 16 lost a confirmed object. No wrong bytes were served.

| Fault | Repair |
|---|---|
| A draft's trailer could not be read when the store opened, but could later. Its origin was then deleted under it. | Opening a draft keeps its origin. |
| A draft whose removal had failed came back, and shared chunks with an origin that had holes by then. | An origin must hold all its chunks. |
| A draft was resumed after a failed sync, because the process died or the removal failed too. Its lost chunks passed their hashes from the cache. | Such a draft, and every draft of an earlier process, is written again once. |
| A power cut could keep an origin's new copy with holes, and undo the change that had freed it. | An object that shares chunks syncs the folder before it takes its name. |
| One thread's sync confirmed a copy that got its name afterwards, so `has` could be true too early. | A removal cancels pending confirmations. |

Our first repair of the third fault wrote the readable chunks again, and passed 2,000 histories. Seed 10,175 then failed a read during that pass, and the next opening trusted the chunk. Such chunks are now struck off, and 40,000 histories pass.
The costs are one more write of each resumed draft after a restart, and a third sync for an object that shares chunks. Other calls that need the catalogue wait for that sync.

## One site could repeat rounds without end

The encoding's tests kept the model fixed, and ran mixed attacks for only six versions. We ran 120 studies of 100 versions, in which one of four sites mixed spikes, false marks, false reports and changes to the weights.

| Attack | Repeats before | Repair |
|---|---|---|
| One saved spike in a frozen tensor. No plan makes room for a value above the limit, so every later round seemed about to overflow. | Every version, even after the site stopped | The expected peak is held to what an honest mean can have. |
| Reporting the top class in every second version, which moves the median between honest sites of very different sizes. | 103 in 200 versions | An expected overflow holds the widths safe, as a wrap does. |
| The same with weights of 1, after a false mark has put a frozen tensor at the finest unit. | 99 in 200 | A unit at the format's floor is never expected to be too coarse. |
| Zeroing one weight of an idle tensor, and marking it as moved in the next round. The hold used the floors of the model before the step. | 59 in 60 | If a sum is too coarse during a hold, holds take the finest units. |
| One false mark in a study with 255 named sums. Further digits then need one part too many. | The study stopped | More than 253 sums are refused from the start. |

The worst of the 120 studies had repeats in 52 versions, and now has them in 9. We did not replay the recorded trainings again. An honest study whose updates jump now sends safe widths for one more version, or for `2^level` if it has had misfits before.

## A site's time told on its update

A tensor that lay wholly below its unit took an extra pass, to find the value that is rounded away from zero. A coordinator chooses the unit, so it could have bisected a site's largest value by timing the site.
Preparing 8M values took 46 ms on one side of that threshold and 197 ms on the other, which would be two seconds apart at 100M. Those are the least of seven runs, on one thread of a busy machine.
The value is now sought in every tensor while it is measured. That takes 65 to 85 ms on both sides, and gives the same integers.

## What held

- **Proofs.** We reread the equations and the transcript, and found no gap. A fraction that its weight makes whole, and a value in a row's padding, both pass the norm proof, and neither opens a sum or passes for a wrap. Opposite errors cancel neither within a proof nor across a batch.
- **Sums and blame.** We played 300 rounds with random parts, widths from 1 to 64, extreme weights and limits, and noise. The 69 saved sums were exact, 7 of them after repairs. Another 69 were repeated as possible wraps. All 86 inquests on a cheat convicted it alone, and all 76 on a flipped bit blamed a node.
- **Lying plans.** Under 20,000 plans with limits from 1e-30 to 1e30, every format, counters, sums and weights of zero, nothing panicked. All 15,109 updates that the encoder took met their statements, and the real prover proved the 387 that we gave it.
- **Precision.** In 10,000 versions with extreme limits and shapes, the worst error beyond the format noise and the floor was 0.97 of the precision.
- **The kernel.** Its `unsafe` blocks dereference no pointer, and are reached only after the instructions are detected. Valgrind reported nothing in four of its five comparisons with the library, and the fifth ran out of time. Valgrind cannot run the IFMA kernel.

## The accuracy test whose root waives waits

`every_saved_step_is_within_the_precision_whatever_the_sizes_jumps_and_absences` is as strict about accuracy as it would be without waivers. A waiver only frees the bound, and all 1,200 versions are still saved and held to the same precision.
The test fails if the verdict tolerates twice the error. It is weaker about progress, since it allows three waits and has one, at seed 19. It takes each site's clipping factor from the encoder, so only `clipping.rs` checks those.

## What remains

- One false mark could keep uploads at 180 bits for each value for good. That [is now fixed](proofs-in-the-ledger.md#open-bugs-that-we-tried-again).
- **The format noise follows each site's own value.** Where updates cancel almost exactly, it can exceed the step, as it did in 9 of the 2,500 studies that made those 10,000 versions. The specification promised more than that, and now says what holds.
- `compact::read` takes some bytes that `round` never writes, such as a unit that is not finite. A caller must check the hash of the version that it makes.
