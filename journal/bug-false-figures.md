# The dashboard and `report` can show false figures

**This bug is open.**

**How it shows.** An independent review found it. A dashboard that runs through `cluster restore` goes on showing the lost models' scores, with no warning (O10). After a restore, `report` says that a site had no update accepted in rounds that counted it (O6). It also exits with 0 if it could not fetch the audit log. And if a state folder was renamed to make room for the next study's, it says that the earlier study sent nothing.

**The cause.** The dashboard reads on from its old count of lines. `report` ignores the receipts in `before-restore-*`, and gives a folder that was used twice to the later study without saying so.

**The planned fix.** The dashboard fetches its last line again, and starts afresh if that differs or is gone. `report` reads the old receipts, names a missing folder, and fails if the log was not checked. Until then, restart the dashboard after a restore.

**The test.** Two in [`test_open_restores.py`](../python/tests/test_open_restores.py), and `test_the_report_fails_if_it_could_not_check_the_audit_log` in [`test_open_deployment.py`](../python/tests/test_open_deployment.py). The renamed folder has no test.
