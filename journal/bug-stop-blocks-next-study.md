# The sites refuse the last version of a study that was stopped in mid-round

**This bug is open.** It came with [the fix for two studies from one model](bug-two-studies.md), which mended a worse one.

**How it shows.** An independent review found it. `study stop` aborted a round after three of four sites had uploaded. A new study started from the last version, as the guide advises, and the cluster allowed that, since no sum had been opened on it.
But those three sites withdrew from every round as `same_model`. `status` says so, and the study never saves a version unless the other sites make a quorum.

**The cause.** A site records a model when it sends an update for it, and does not learn whether a sum with that update was ever opened.

**How to avoid it.** End a study at a version: run `study pause --at-version N`, wait for that version, and then run `study stop`. If it is too late for that, check in the audit log that no `opened` line follows the last `saved` one, and sign the new study with `accepted_risks = ["same_model"]`.

**The planned fix.** The news that a study has ended says whether a sum was opened on its last version. If none was, the site strikes that model from its record. That changes a message, and nothing has been tried yet.

**The test.** `test_a_study_starts_from_the_last_version_of_one_that_was_stopped_in_mid_round` in [`test_same_model.py`](../python/tests/test_same_model.py).
