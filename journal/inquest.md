# The inquest

**The problem.** With 300 of 400 sites invited, one site that hides noise under its mask spoils three rounds in four. Proving every update in zero knowledge takes a site
minutes to hours at 20M parameters, and splitting a failed round into groups reveals the groups' sums. So sites pay only when a round fails, and prove something only of 64 random
projections. `docs/inquest.md` is the result.

## What a review found before anything was built

The first design was reviewed by someone who had no part in it, with a small Monte Carlo of the arithmetic. Its verdict was not to build it as written.

| Finding | What was built |
|---|---|
| **Three colluding neighbours could hide any garbage.** They can move any amount along their edges, and three bounds of `6 · 2^27` cover the ring. A pool of 3 passed 2,000 of 2,000 trials. | A smaller budget, in guarded rounds only: see below. |
| **The test for certain garbage was vacuous**, since it needed 200 bounds to add up to less than the ring. A truce would have saved noise and named nobody. | A test on the sum's own norm. Every repaired round has an inquest. |
| **Both ways out of a stall waited for every site to answer**, which among 200 never happens. | Counters: unexplained rounds, and strikes. |
| **One site could forge the class words of many**, and so abort three rounds in four by recalibration. | No recalibration in a guarded round, and too many recalibrations start a guard. |
| **A rebooted site was an oracle.** Varying the residue gave all 64 projections in about 2,000 questions. | It pledges the residue with the challenge, and derives its bounds itself. |
| An early false answer bought a second round. | The next invitation waits for online sites' answers. |
| Closing an inquest either freed the culprit or stranded an honest site. | It stays open while anyone owes it anything, and forgets matched edges. |
| An honest site could owe an opening that it must refuse. | A dealing proves possession of its mask key, and an answer counts only with exactly its edges, each signed. |
| A cheat passes with 2^-17, and not 2^-40. | Stated so. |

Its findings on shares are in [shares.md](shares.md). Three of its mends were changed:

- **A conviction ends only its own round's guard.** Had it ended any, a group could alternate a round that names nobody with one that sacrifices a member, at two rounds a site.
- **Only the later end of a disputed edge owes the opening.** The review had every site keep its seed, and its debt, until all its neighbours had answered. But the later one has its seed at hand, and if it refuses it is
  just a silent site. So a site may forget a round without risk.
- **An accepted upload is not voided when its site is convicted.** That would break the promise that accepted means kept, for every site in the batch. It leaves a second round to a liar whose honest neighbour is slow.

## Why the small budget is not always on

`cargo test -p wardround-secagg --test encoding -- --ignored --nocapture errors_of_guarded` gives the relative error of a step with 400 sites, two of them giants, and 15 colluders tolerated:

| Tensor | Usual | Guarded |
|---|---|---|
| 20,000 elements with a shared part | 3.3e-5 | 5.9e-5 |
| 2M elements with a shared part | 9.8e-5 | 5.8e-4 |
| 20,000 unrelated | 1.6e-4 | 1.3e-4 |
| 2M unrelated | 2.0e-4 | 1.3e-3 |

The last is over 1e-3, and larger models will be worse. So the price is one round lost to the first pool, and coarser steps while the guard lasts.

## Libraries

`bulletproofs` 5.0 was last released in 2024, and is on an older curve25519-dalek than ours. `tari_bulletproofs_plus` 0.5.3 and `sigma-proofs` 0.4.1 are on the same one, and both
let the caller supply the randomness. The first precomputes tables for every bit of an aggregated proof, which by their sizes would be 160 MiB for one proof of all 192 values. So there are twelve proofs, verified as a batch.

## Costs

`cargo run --release -p wardround-secagg --example inquest_costs`: 20M parameters, 32 counted and 16 absent neighbours, one core's CPU time, best of three. The machine's 32 cores had a load of over 100.

| | ms |
|---|---|
| For comparison: a site masks its update | 315 |
| **A node projects an upload, in every round** | **18** |
| One residue, at the leader and again at the site | 98 |
| A site projects its edges | 576 |
| It commits to them | 58 |
| It proves | 709 |
| A node verifies the proofs | 36 |

An inquest thus costs a site about 1.5 CPU-seconds and 80 kB. Projecting 200 uploads is 3.6 CPU-seconds, which is 3 to 4% of the 90 to 124 that nodes spent on a full-size round in [the first version](first-version.md), and under
2% with the sites' work. It runs while the batch is being copied. Whole rounds were not timed with and without it: on that machine, runs differed by far more than 5%.

The leader expands the open masks a second time to get the residues, about 20 CPU-seconds at full size, before it saves a spot-checked version. That is why the default rate is 1%.

## Fifteen hostile sites among 400

300 are invited, and the quorum is 200. `cargo test -p wardround-dst --test inquest -- --ignored --nocapture` runs the real ledger, conductor and site machines on a model of 6,000 parameters. Hostile sites are always in time. In each round 2% of the
counted honest sites vanish for one or two more. Honest sites' edges are real, but their range proofs are replaced by a look at the values: with them, not one of the four runs had ended after 2,100 CPU-seconds in all.

| They send noise | Rounds lost | Convicted | Honest sites convicted or left suspended |
|---|---|---|---|
| One at a time | 15 | 15 | 0 |
| Together, whenever invited | 2 | 15 | 0 |
| One at a time, with a false edge to an absent neighbour if there is one | 19 | 15 | 0 |
| One at a time, sharing it out among hostile neighbours if it fits | 15 | 15 | 0 |

Each is one run. Hiding made 24 rounds guarded. No pool ever fitted: with 300 equal weights the ring's range holds each bound far below the budget. Among 20 sites a pool of four does get away once, and a test shows it.
Hiding was not measured with longer absences, in which a liar may come back after each rest.

`wardround sim scenarios/hostile_crowd.toml` has them attack together against real processes, with every proof: 2 rounds lost, all 15 convicted, and no other. `hostile.toml` loses 2 rounds and convicts its 4 hostile sites.

## Wrong guesses

- **One group of rows for elements, limbs and density.** On paper, the limbs' slack of about 2^21 is more than a light site's whole bound, so its tenfold boost would have passed. They have rows of their own.
- **That split cache lines made the projection slow.** Aligning the stores took it from 18.7 to 18.2 ms from memory, and 32 edges from 685 to 576 ms. The design had guessed 5 ms an upload.
- **That a boost either fails the sum or goes unnoticed.** A test of spot checks showed a third way: it made the study recalibrate, which cost a round and named nobody. Such a round now has an inquest too.
- **That 4,000 challenges measure a chance of 1 in 64.** They gave 0.0205. With 40,000 and a tighter tolerance it is 0.0146.
