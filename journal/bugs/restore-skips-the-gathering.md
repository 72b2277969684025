# After a restore, a study of named sums left a slightly late site out for good

**Who found it.** An independent test of the promises (YD1).

**How it showed.** A cluster was restored before a study's first version. Five agents started 3 s apart, and the round began with the first four. Every total then lacked the fifth site.

**The cause.** The leader waited for further sites only before round 1, and a restore makes the numbers of rounds jump. It also did not wait after a first round that was aborted.

**The fix.** A study that keeps its sites waits for them before each round, until it has saved a version.

**The test** is `a_study_of_sums_waits_for_its_sites_until_it_has_a_version_whatever_its_rounds_number` in [`restores.rs`](../../crates/core/ledger/tests/ledger/restores.rs).

**The cost.** If an enrolled site stays away, each attempt at the first version can begin 30 s later.
