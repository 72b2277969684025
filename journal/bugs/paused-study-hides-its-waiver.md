# After a restore, a paused study did not give the number for its waiver

**Who found it.** Our test that follows [the runbook](../../docs/runbook.md) as it is printed. The independent check of the promises had met it earlier, and had worked around it.

**How it showed.** Step 8 of [a restore](../../docs/operations.md#restore) takes the number for `--after-backup` from `status`. For a paused study, `status` said only to resume it.
The runbook has the operator pause each study before that backup, and says not to resume.

**The cause.** `status` gave the number only as the reason why no round starts, and a paused study has no such reason.

**The fix.** A paused study's `retry_wait` now names that waiver too, and `status` prints it. `retry_blocked` stays false, so the study raises no alert. It costs nothing.

**The test.** The three tests in `make pytest/runbook` that restore a backup. Each waited for the number in vain.
