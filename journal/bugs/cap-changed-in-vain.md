# The cap changed for sites that then failed, and showed another site's update

**Who found it.** An independent test of the core (Y2).

**How it showed.** Heavy sites joined a cohort, the cap on weights rose or fell for them, and their trainers failed. Two versions then counted the same seven sites, with another weight for only one. Every reader had its update at a cosine of 0.9997.

**The cause.** The cap goes by the cohort, since sites need it before they mask. Nothing compared it with the sites that delivered.

**The fix.** Before the first sum on a model is opened, every replica weighs its sites under the last version's cap too. If that cap would do, and the change would show a site, it goes back to that cap and aborts the round. The log has a line `cap_restored`.
`audit verify` checks such a line, but not that one was due, since the log lacks that sum's count of idle sites.

**The test.** `the_cap_neither_rises_nor_falls_for_sites_that_join_a_cohort_and_then_fail` in [`heavy_sites.rs`](../../crates/core/ledger/tests/ledger/heavy_sites.rs).

**The cost.** In 15 versions with such sites, a needless fall costs one round, and needless rises cost at most four. After a fall has been taken back, each later fall costs a round, since only the sites that deliver can cause it. [One case is left](cap-shows-a-site.md).
