# A fall of the cap on weights can show one site's update beside the last version

**This bug is open.** It is what is left of [a cap that changed in vain](bug-cap-changed-in-vain.md).

**How it shows.** A heavy site fails in one attempt, delivers in the second and fails in the third. The cap falls for it, and the saved version has the same sites as the last, with another weight for one of them.

**The cause.** A fall is taken back only once for each version. Otherwise one site could have the cap fall and return for ever, and an idle one could do so unnamed.
A fall that is really needed shows as much, just as [any change of sites between versions](bug-sums-subtract.md) does.

**The test.** `a_heavy_site_that_delivers_only_every_other_time_does_not_change_the_others_weights` in [`heavy_sites.rs`](../crates/core/ledger/tests/ledger/heavy_sites.rs).
