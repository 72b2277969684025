# Two failures of the test suite on an overloaded machine

We ran the whole suite twice while the load on 32 cores was between 100 and 240. Two tests failed for no reason that we could find in the changes since 0.3.0. Neither test was changed.

**`cold_restarts` aborted two rounds, where it allows none.** We played it on one core beside three and beside twelve busy loops. Release 0.3.0's release build aborted nothing in its two runs, and today's debug build aborted one round in its two.
In that round, the committee was chosen after about half a second, without three starved sites that later uploaded. The scenario then dropped six other sites, which left seven holders, and the round ended as `too_few_confirmations`. The next attempt saved the version.
The rule that chooses the committee has not changed since 0.3.0. We first put it down to the load. Then the test failed again in a third run, at a load of about 100.

The late sites were the last round's dropouts. On a quiet machine they send their keys after 14 to 34 ms in both releases, and the others after about 5. The rule gave such a site a second while it was offline, but only half a second once it was online again, so reconnecting could shorten its time.
It now has the second either way, which `a_dropout_that_is_online_again_gets_as_long_for_its_keys` tests. That costs up to half a second after a dropout that still counts as online, and only if the time box is under ten seconds. A site that starves for longer still misses the committee.

**A new cluster did not form within 300 s.** Its third node answered that it had not caught up. The logs were gone before we read them, so the cause is unknown. The same build then founded 1,405 clusters under similar load, and all formed. A failed command in these tests now prints the end of each process's log.

## The main job

On that machine, `examples/sepsis/demo.py --data FOLDER --sites 12 --rounds 80` reached an AUROC of 0.845 on the real records, with the leader killed half way. That is one run, from before the cap on weights.
