# A deleted version stayed on the disks, or was still served

**Who found it.** A review of the design (A4), and an independent test of storage (L10).

**How it showed.** After `sign-delete --all`, a first model that no round had trained on stayed on every disk until a restart. So did a model that had come back from the archive, and a damaged one. A failed removal was never tried again. A follower that lagged sent a version after the reader had been told that it was deleted.

**The cause.** A node held such files until some round had ended, which a finished study never reaches. It removed only files that it listed as sound, and struck a file off before it removed it. The handler looked for the deletion before it waited for a current ledger.

**The fix.** A hold for going back ends when the study has that version, and every hold ends when the study is deleted. Damaged files are removed too, and a file counts as damaged until its removal has succeeded. The handler looks after the wait.

We first meant to end holds when a study finishes. But a node that lags may see a study as finished while it is given a file for the round after an amendment, and would then drop a copy that it had promised.

**The tests.** All of [`test_deletion.py`](../../python/tests/test_deletion.py). No test makes a removal fail.

**The cost.** A node without a majority says that it is unavailable, where it used to say that the version is deleted.
