# Another learning rate between two sums on one model showed the clipped site's update

**Who found it.** An independent test of the core (Y1).

**How it showed.** One site of seven was clipped. The operator went back, halved the learning rate and used `--same-sites`. Every reader could then combine the two steps into that site's update, at a cosine of 1.000000.
It took no amendment if the trainer's rate followed `task.step`. After a rejected model it took no waiver either.

**The cause.** [The gate](../one-gate.md) took a term to cancel if its weight and its bound were the same. But another rate scales all updates except those that the bound holds.

**The fix.** The gate records each sum's trainer settings, and whether it had an outlier. If either of two sums may have clipped a site, no term cancels once the settings differ or the step is a repeated one. `audit verify` asks the same rule, but the log shows it only the outliers of saved sums.

**What we did not take.** A repeated step could be given the settings and the `task.step` of the first time. But other settings are the usual reason for going back, and a trainer's code may have changed too.

**The tests** are in `other_training.rs` (`crates/core/ledger/tests/ledger/other_training.rs` at `0ce5907`), on 3, 5 and 12 unequal sites, and in the verifier's `terms.rs` (`crates/io/audit/tests/verify/terms.rs` at `0ce5907`).

**The cost.** A study with too few sites to spare needs a waiver with names to repeat such a step. By default that is only a step with an outlier. Under `clip_norm = "median"` or a number it is every step, unless the size reports show that both sums clipped nobody, or that both clipped everybody.
A retry still takes the trainers' code to be unchanged, [as it does their records](retry-shows-records.md). Without clipping, a site that alone ignores a changed setting stands out in the same way.
