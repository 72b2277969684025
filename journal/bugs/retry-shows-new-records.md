# The retry of an aborted sum showed a site's new record

**How it showed.** It was left over from [V1](repeated-step-shows-records.md). A sum was opened and then aborted, and its retry counted the same sites. If one of them had admitted a patient meanwhile, the two sums differed by that patient's record.
The nodes saw both sums, and so did an operator's `--validate` command.

**The cause.** The retry rule let a set be opened again until its step had been saved, because it took the updates to be the same.

**The fix.** The ledger remembers the weight that each site had in the opened sums. If a new cohort has one of those sites with another weight, those sums count as outdated, like those from before a restore.
The retry must then differ from them in three sites. A study with too few for that waits, and `status` gives the waiver `--same-sites`. `audit verify` does not check this part of the rule.

A change that leaves the weight as it was [is still open](retry-shows-records.md).

**The tests.** The ledger's `changed_weights.rs` (`crates/core/ledger/tests/ledger/changed_weights.rs` at `0ce5907`).

**The cost.** A study with fewer than three sites to spare waits for the root if a site's number of samples changes between an aborted sum and its retry.

**An independent review** tried it on real processes. A sum was rejected, one site came back with one more sample, and two nodes were killed and restarted. No second sum was opened, `status` named the waiver, and with that the study went on and its log verified.
