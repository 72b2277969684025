# Two replicas that have lost their logs can still follow one that lags

**This bug is open.** An independent attack found it after [the fix for missing logs](bug-missing-logs-follow-a-laggard.md).

**How it shows.** Nodes 1 and 2 save a version while node 3 is frozen. In either case below they then follow node 3 with no operator, and that version is withdrawn.

- Both lose their logs and their audit logs, and keep their models. The version's file is then deleted too, since no audit line names it.
- One loses its log, and the other has only partly refilled a lost one. The attack planted that state. Nineteen refills that it really interrupted lost nothing.

**The cause.** A node takes its log for lost only if it has audit lines, and tells its peers so only while its log is empty.

**The planned fix.** Count models as a sign of a lost log too, and report the loss until the node has caught up. No fix has been tried yet.

**The test.** `test_two_replicas_that_have_lost_logs_do_not_follow_one_that_lags`, in `make pytest/open_remainders`.
