# Under a rule for deleting, a backup lost versions that it listed

**Who found it.** Three independent tests (O1, P2, L14), a review of the design (A2, A3), and a second independent test of the operator's tools (J7).

**How it showed.** With `study keep`, a second backup within a day failed if a version was saved meanwhile, and left a folder that restored only with `--skip-damaged-versions`. Under load that hit 7 of 89 and 12 of 38 backups. The first backup after going back failed alike. With `[best]`, regular backups had the opposite effect: nothing after the best version was ever deleted. A study that saved nothing more never freed what it had spared.

**The cause.** The ledger had one range of versions for "the last backup". The next backup replaced it, although its snapshot still listed what the old range had spared. The range was stretched back to the best version, and it ended only at a save.

**The fix.** [Each backup holds exactly what it lists](../reasons-to-keep.md), until it says that it has ended or has been silent for 15 minutes. A snapshot does not list what only other backups hold, and its restore deletes those versions. The ledger frees what is due at every entry, and the leader logs one if a silent backup is all that is left to end. If a listed version is deleted all the same, the run takes a new snapshot and keeps what it has fetched.

**The tests.** `each_backup_holds_the_versions_that_it_lists_until_it_ends`, `a_backup_that_falls_silent_ends_although_nothing_more_is_saved` and `backups_hold_no_versions_after_the_best_once_they_have_ended` in the `ledger` suite, and `test_under_a_rule_a_backup_gets_all_that_it_lists_and_holds_nothing_once_it_has_ended` in [`test_backups.py`](../../python/tests/test_backups.py). The first replaces a test that asserted the very loss.

**The cost.** A backup logs one more entry at its end, and one every three minutes. `study keep` and `study delete` free the versions of a running backup only when it ends.
