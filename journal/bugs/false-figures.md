# The dashboard and `report` can show false figures

**How it shows.** An independent review found it. A dashboard that runs through `cluster restore` goes on showing the lost models' scores, with no warning (O10). After a restore, `report` says that a site had no update accepted in rounds that counted it (O6). It also exits with 0 if it could not fetch the audit log. And if a state folder was renamed to make room for the next study's, it says that the earlier study sent nothing.

**The cause.** The dashboard reads on from its old count of lines. `report` ignores the receipts in `before-restore-*`, and gives a folder that was used twice to the later study without saying so.

**The fix.** The dashboard fetches its last line again, and reads the whole log afresh if that differs or is gone. It also closes the inquests that a restore has dropped.
`report` reads the old receipts, and lists those rounds as accepted before a restore. It does the same for the round that the restore aborted, which the lost cluster may have saved. It names a folder that another study has taken over, and exits with 1 if it could not fetch the log.

**The tests.** Two in [`test_restores.py`](../../python/tests/test_restores.py), and two in [`test_report.py`](../../python/tests/test_report.py).

**The cost.** The dashboard fetches one more line at each look. It also reads the log afresh if it moves to a node that lags.

**An independent review** read the fix and switched parts of it off. The test of `report` failed, as it should. That of the dashboard passed without the comparison of the last line, since its dashboard saw the log shrink. It now has a second dashboard, which sleeps until the restored log is the longer one.
