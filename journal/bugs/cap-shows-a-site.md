# A fall of the cap on weights could show one site's update beside the last version

**Who found it.** It was left over from [a cap that changed in vain](cap-changed-in-vain.md).

**How it showed.** A heavy site failed in one attempt, delivered in the second and failed in the third. The cap fell for it, and the saved version had the same sites as the last, with another weight for one of them.

**The cause.** A fall was taken back only once for each version, or one site could have had the cap fall and return for ever.

**The fix.** A later fall is taken back too, if a heavy site of the cohort has not delivered. That site is then not invited until the next version, as long as the others are a quorum. So the swings end, and the site is asked again afterwards.

**The test.** `a_heavy_site_that_delivers_only_every_other_time_does_not_change_the_others_weights` in [`heavy_sites.rs`](../../crates/core/ledger/tests/ledger/heavy_sites.rs).

**The cost.** One more round, and a site that has failed twice misses that version.
A second fall still stands if no missing site explains it, as when a site is idle in every other attempt. Such a site could as well make the fall a needed one by staying idle, which shows as much as [any change of sites between versions](sums-subtract.md).
