# Two runs of a series gave one hospital's named sums

**How it showed.** In an independent test of the clients (G14), run 1 of a series counted five hospitals, and run 2 began while one was offline or still loading. The difference of the totals was that hospital's exact counts. The charter accepted no risk, and `approve` had said that every version counts the same hospitals.

**The cause.** A study keeps to the sites of its own first version, and each run is a study by itself.

**The fix.** A series with named sums is signed only if it names its `sites` and has their number as its `quorum`, or accepts `changing_sites`. If 0.4.0 signed such a series, a node starts only one of its runs.

The ledger could have handed the first run's sites on to the others. But runs may go side by side, so none need have a first version when another forms its cohort. A charter that leaves no choice needs no such state, and the holders enforce its quorum too.

Separate studies with the same sums can still be subtracted. That is part of [the open bug about nearly equal models](nearly-equal-models.md).

**The test** is `a_series_with_named_sums_is_signed_only_if_all_its_runs_must_count_the_same_sites` in [`study_file.rs`](../../crates/core/protocol/tests/study_file.rs).

**The cost.** Such a series must list its hospitals, and an old one must be signed again for its further runs.
