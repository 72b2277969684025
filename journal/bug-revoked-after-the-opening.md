# A site that is revoked after the opening is still counted

**This bug is open.**

**How it shows.** An independent review listed it from reading (K84). An operator revokes a site after the holders have released their shares, and before the version is saved. The version counts that site. `roster revoke` says so.

**The cause.** It is what remains of [an earlier fix](bug-revoked-site-counted.md). An opened sum cannot lose one site.

**What a fix would take.** The ledger could abort the round, which is a small change. We decided against it on paper. The next sum must then differ from the opened one by three sites, so a study with fewer to spare [would wait for the root](bug-retry-waits-for-root.md), whose waiver gives up the revoked site's update. An operator who distrusts that version can go back with `study restore`, at the same price.

**The test.** `a_site_that_is_revoked_before_a_version_is_saved_is_not_in_it` in [`ledger/open_rounds.rs`](../crates/core/ledger/tests/ledger/open_rounds.rs).
