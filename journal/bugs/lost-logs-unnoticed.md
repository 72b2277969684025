# Two replicas that had lost their logs could still follow one that lagged

**How it showed.** An independent attack found it after [the fix for missing logs](missing-logs-follow-a-laggard.md). Nodes 1 and 2 save a version while node 3 is frozen. In either case below they then followed node 3 with no operator, and that version was withdrawn.

- Both lose their logs and their audit logs, and keep their models. The version's file was then deleted too, since no audit line named it.
- One loses its log, and the other has only partly refilled a lost one.

**The cause.** A node took its log for lost only if it had audit lines, and told its peers so only while its log was empty.

**The fix.** Models count as a sign of a lost log too, and a node reports the loss until it has caught up. So in both cases a majority is known to have lost its logs, and the nodes stop.
A node now removes its note of the loss before it says that it has recovered. Otherwise a power cut just after that, and the loss of a second disk, would stop a cluster that had never been short of more than one.

**The test.** `test_two_replicas_that_have_lost_logs_do_not_follow_one_that_lags` in [`test_disks.py`](../../python/tests/test_disks.py).

**The cost.** Both cases now need an operator, even if the third replica is current.

**An independent review** reran R6's `two-damaged` and `empty` ten times each, and no version was withdrawn. It only read the code for the two cases above, and found no fault.
