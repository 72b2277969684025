# A forced start brought back a rule for deleting that the root had ended

**Who found it.** An independent test of the operator's tools (SD3).

**How it showed.** The root ended a rule while one replica was down. The other two lost their disks, and the operator went on from the survivor with `accept-loss`. Later rounds deleted versions that the survivor still had.

**The cause.** A restore suspends each rule, since the root may have ended it after the backup. A forced start did not.

**The fix.** A leader's term [shows a forced start](bug-mending-across-a-forced-start.md). At the first decision of such a leader, which comes before any save, the ledger suspends every standing rule. `status` says so until the rule is given again. That leaves no audit line, so `audit verify` now accepts the same signed rule twice in a row in format 9.

**The test** is `test_a_forced_start_does_not_bring_back_a_rule_that_the_root_has_ended` in [`test_backups.py`](../python/tests/test_backups.py).

**The cost.** `--trust-disk` on a current disk also suspends the rules. A rule that is given between the start and the next round is suspended with the others.

**What the terms do not show.** The ledger misses a forced start if no round had ever begun before it, or if a general power cut follows before the next round. The runbook has the operator give the latest rule in any case.
