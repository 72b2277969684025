# A site that is revoked after the opening is still counted

**This bug is open.**

**How it shows.** An independent review listed it from reading (K84). An operator revokes a site after the holders have released their shares, and before the version is saved. The version counts that site. `roster revoke` says so.

**The cause.** It is what remains of [an earlier fix](revoked-site-counted.md). An opened sum cannot lose one site.

**The attempt.** We had the ledger abort the round, by adding `Stage::Unmask` to the stages that `drop_shut_out_sites` aborts. We then revoked a site on real nodes, while `--validate` held the new version. With twelve unequal sites and a quorum of six, the study went on without it. With five and a quorum of three, it [waited for the root](retry-waits-for-root.md), and the only waiver that could end the wait gave up the revoked site's update. So the change trades an update that was rightly accepted for a stall or a leak, and we took it back. An operator who distrusts that version can go back with `study restore`, at the same price.

**With teams** the same abort would show only the sum of that site's team, and would need no waiver. With teams of one it would still give the nodes the revoked site's exact update. We did not build the half that is now safe, since the update was authorized when it was accepted and opened.

**The test.** `a_site_that_is_revoked_before_a_version_is_saved_is_not_in_it` in [`ledger/open_rounds.rs`](../../crates/core/ledger/tests/ledger/open_rounds.rs).
