# After a rejected model, a study that needs all its sites idled before each round

**Who found it.** An independent test of the core (YB5).

**How it showed.** `--validate` rejected one model of a study with named sums, or of one that had gone back with `--same-sites`. For the next 4 to 64 versions, every round began up to five minutes late, though all sites were online.

**The cause.** Half of a rejected sum's sites are benched. If the retry rule needed them, they were taken back only after the wait that gives suspended sites time to answer an inquest. These sites owe no answer.

**The fix.** They are invited at once if the rule allows no set without them.

**The test** is `a_study_that_needs_its_benched_sites_invites_them_without_a_wait` in [`rejected_sums.rs`](../../crates/core/ledger/tests/ledger/rejected_sums.rs).

**The cost.** A benched site can now be counted while a site that could replace it is briefly offline.
