# A node that was cut off served a revoked reader

**How it showed.** Independent reviews found it (P13, K30). A reader was revoked while one node could not reach the others. That node still gave it models 15 s later. They were versions from before the node was cut off.
A revoked site could fetch them too, and its part of the audit log.

**The cause.** A node judged a caller by its own copy of the log, however old that was.

**The fix.** Before a node sends a model to anyone, or the audit log to a site, it has a majority confirm that its copy is current, and checks the caller again. So no download begins after `roster revoke` has returned.
We had planned to serve while in touch with a leader. That is cheaper, but a node that has just come back is in touch before it has caught up.
A download that had begun before the revocation went on at first. A later list of known bugs had that (K47), and the node now checks the reader again at each piece of a model or of the audit log. `test_a_revocation_breaks_off_a_download_that_has_begun` in [`test_outsiders.py`](../../python/tests/test_outsiders.py) shows it.

The runbook now says how to [take a model from a lone survivor's disk](../../docs/runbook.md#take-a-model-from-a-lone-survivor). A cut-off node still [shows its status](revoked-staff.md).

**The tests.** `test_a_node_that_is_cut_off_gives_a_revoked_member_no_model_and_a_site_no_log` in [`test_cut_off_node.py`](../../python/tests/test_cut_off_node.py). Another test there runs the runbook's commands as they are printed.

**The cost.** `model get` fails without a majority, and waits during an election. Each download begins up to two round trips between the nodes later. Downloads that begin together share those.

**An independent review** ran the runbook's commands after a study had gone back to an earlier version. They gave the very model that it had gone back from, because they looked only at `saved` lines. They now read `restored` lines too,
and `test_the_runbook_does_not_take_a_model_that_the_study_has_gone_back_from` shows it. A revoked reader and a revoked site were refused on all 39 paths of a node that had its majority. For a node that is cut off, the review only read the handlers.
