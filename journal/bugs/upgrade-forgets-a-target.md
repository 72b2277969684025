# After the upgrade, a rule deleted a version that had reached its target under 0.4.0

**Who found it.** An independent test of [the first fix](rule-deletes-wanted-versions.md) (Q3).

**How it showed.** A study reached its target under release 0.4.0, and was resumed. After the upgrade, `study keep` deleted that version, although the manual says that it stays.

**The cause.** A ledger of format 8 forgets the version at the resume, and the upgrade looked only at the ledger.

**The fix.** The replica that proposes the upgrade [reads the `target_reached` lines](../../crates/apps/coordinator/src/log/upgrade.rs) from its audit log, and the entry carries them. A second entry would have left a moment in which a save could delete the version. Suspending the rule would only have put the loss off until the operator gave it again.

**The tests.** `test_a_rule_keeps_the_version_that_reached_the_target_before_the_upgrade` in [`test_upgrade.py`](../../python/tests/test_upgrade.py) runs on a cluster that 0.4.0 stored. The `ledger` suite has `the_upgrade_recalls_a_target_that_format_8_had_forgotten`.

**The cost.** The first start reads the whole audit log once more. A line that no replica in reach has intact is passed over with a warning, so that it does not stop every study.
