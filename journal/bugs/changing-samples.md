# A site whose samples changed after each task kept withdrawing

**Who found it.** An independent test of the fixes (Q7). The [fix for a stale weight](stale-weight.md) had caused it.

**How it showed.** Three trainers declared a new count whenever they asked for a task. Every second round was aborted, and sites that were out of step stalled the study.

**The cause.** The next round opened before the trainer had asked again, so the site joined with the old count, and then had to withdraw.

**The fix.** Once a change has cost a site a round, it joins later rounds only when its trainer has declared its count. It waits a minute at most, so that a hung trainer is still noticed and replaced. With noise all weights are 1, so no such wait can show.

A second test of the fixes found two faults in that. The minute began afresh whenever the wait was interrupted, so a hung trainer was never replaced (QB1). And after a single change, a site that writes a slow checkpoint missed most later rounds (QB3). The wait now has one deadline, and the site stops waiting once a count repeats. The trainer's suite has a test for each.

**The test** is `python/tests/test_changing_samples.py`.

**The cost** is one round for each change that follows a steady count. A round that has its quorum may also begin without a site that is waiting for its trainer.
