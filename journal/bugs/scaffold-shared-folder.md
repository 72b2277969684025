# Two SCAFFOLD studies with one folder deleted each other's controls

**Who found it.** An independent test of the clients (ZD1).

**How it showed.** Each hospital ran one trainer for two studies side by side. The sites began afresh 45 times, and one model ended 6% to 10% from its optimum.

**The cause.** A site deleted every control in the folder but its own two, and its other files had no study in their names.

**The fix.** Each file's name has a hash of the study's name. The files of release 0.4.0 are still read.

**The test** is `test_two_studies_may_share_the_folder`, in [`test_scaffold_restarts.py`](../../python/tests/test_scaffold_restarts.py).

**The cost.** A later study no longer deletes an earlier one's files.
