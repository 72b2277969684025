# The first deterministic simulation modelled the shells, and kept the cryptography real

The models have since been [replaced by the real programs](simulating-the-real-node.md). The seeds cited here are those of the models.

**Problem.** A fault in real processes costs seconds and cannot be replayed. The orderings that matter most, such as a site losing its state between its acceptance and
the loss of its batch, need several rare things in a row.

**Choices.** None of the alternatives was built.

- *Model the shells*, rather than run the real node on a simulated runtime. The ledger and the site's machine were made pure for this, and the rest would need its
  threads, disks, TLS and Raft replaced. The price: a model can drift from its shell, so each file names the one that it stands for.
- *Real cryptography.* `perf` puts about three quarters of a seed's 80 ms in the curve. Stubs would be faster, but a wrong sum would no longer look like garbage, and the
  privacy checker could not tell which secret a share is of.
- *A few kinds of fault for each seed, eight times likelier in one stage.* Most stages last a few ticks, so even faults would nearly all fall in training.
- *A limit of 90 s on any stall after the storm*, though the promises allow delay. Both bugs that the seeds found were stalls that the five-minute wait for trainers
  would have ended by itself.

**Results.** `cargo run --release -p wardround-dst -- --seeds A..B`, on a busy machine. At first 72 of 6,000 seeds failed, all by stalling; `bugs.md` has the causes.
After their fixes, seeds 0..35000 all passed, in 656 s on 6 threads (built with `-C target-cpu=native`). The table is of that run, which was before the inquest.

At `f80a0dc`, 46 of seeds 0..100000 failed, in five runs of 462 to 568 s on 8 cores each. All were [one stall](final-check.md#a-stall-after-an-inquest), and no seed broke any other check.
With that mended all passed at `1a0e861`. At `c2bc5b1` **all 100,000 pass** again, in twelve runs of 193 to 291 s on 8 cores each.

| Path | Seeds of 35,000 |
|---|---|
| a deposed leader's decision ignored | 9,182 |
| a batch voided | 6,265 |
| abort: batch lost after the seal | 4,946 |
| abort: retry rule | 4,423 |
| abort: recalibration | 2,716 |
| retries blocked until the operator decided | 521 |
| abort: too few shares | 499 |
| a version saved with clipping | 365 |
| a save turned down because a keeper had restarted | 83 |
| abort: window rule | 0 |

The window rule never fails in cohorts this small, so only the ledger's own tests reach it.

**Without the operator's help.** The runs above had an operator who sent `allow-retry` whenever the study was blocked, which hid [a permanent stall](retry-rule.md#keeping-to-the-rule-without-losing-rounds).
That is gone. With the new retry rule, seeds 0..20000 all passed on a build from just before it was committed, and seeds 20000..28000 all passed at `f1e41f3` (debug builds, 8 threads, a busy machine).
Of those 28,000 runs, 360 (1.3%) end with the study waiting for the root's waiver. In each, a site of an opened sum had been revoked or its membership had ended, and a search of every set found none that would not expose a site.

**Do the checkers bite?** `cargo test` plants ten bugs in the shells, and each is caught. Two were also planted by hand in the real ledger: without the retry rule 33 of
200 seeds failed, and with a voiding that leaves its sites accepted, 29 of 200.

**What it missed.** The duplicate of a batch that was turned down was found by reading, and no seed had reached it. Clipping was not reached at all until sites were given
outliers, which only the table of paths showed.
