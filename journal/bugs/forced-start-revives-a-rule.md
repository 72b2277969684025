# A forced start brought back a rule for deleting that the root had ended

**Who found it.** An independent test of the operator's tools (SD3).

**How it showed.** The root ended a rule while one replica was down. The other two lost their disks, and the operator went on from the survivor with `accept-loss`. Later rounds deleted versions that the survivor still had.

**The cause.** A restore suspends each rule, since the root may have ended it after the backup. A forced start did not.

**The first fix,** in 0.5.0. A leader's term [shows a forced start](mending-across-a-forced-start.md). At the first decision of such a leader, which comes before any save, the ledger suspends every standing rule. `status` says so until the rule is given again. That leaves no audit line, so `audit verify` now accepts the same signed rule twice in a row in format 9.

**What that missed.** It guessed from the terms of two decisions. So it saw no forced start if no round had begun since a restore, where 18 versions were then deleted, or if a general power cut followed before the next round, where three were. It also let a finished study's deletion go ahead when a backup's hold ended.

**The fix now.** The node tells the ledger the log's history before each entry, and a change of history suspends every rule. A rule thus acts only in the history in which it was given, whatever began the next one. A rule that is given just after the start is no longer suspended with the others, and one that deletes nothing is left alone. We keep one history in the ledger and a flag on each rule, and not the history on each rule, because a restored cluster counts its histories afresh.

**The tests** are the three cases of `test_a_forced_start_does_not_bring_back_a_rule_that_the_root_has_ended` in [`test_backups.py`](../../python/tests/test_backups.py), of which two fail on 0.5.0, and `a_rule_acts_only_in_the_history_in_which_it_was_given` in the `ledger` suite. The seeded operator also begins histories.

**The cost.** `--trust-disk` on a current disk suspends the rules, and now so does a general power cut, which cannot be told from a return to old disks. The disks then fill until the rule is given again, so an alert asks for that.

**What is left, by reading.** A deposed leader may survive with a save that was never committed. A forced start from that disk commits the save in its old history, where the old rule still acts for that one entry. Every node must apply an entry alike, and the entry does not show when it was committed.
