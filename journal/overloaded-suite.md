# Two failures of the test suite on an overloaded machine

We ran the whole suite twice while the load on 32 cores was between 100 and 240. Two tests failed for no reason that we could find in the changes since 0.3.0. Neither test was changed.

**`cold_restarts` aborted two rounds, where it allows none.** We played it on one core beside three and beside twelve busy loops. Release 0.3.0's release build aborted nothing in its two runs, and today's debug build aborted one round in its two.
In that round, the committee was chosen after about half a second, before three starved sites' keys were logged. The scenario then dropped six other sites, which left seven holders, and the round ended as `too_few_confirmations`. The next attempt saved the version.
The rule that chooses the committee has not changed since 0.3.0. A longer wait for keys would slow every round that has an absent site, so this belongs with the work on rounds that lose a third of their sites. It has no test that is expected to fail.

**A new cluster did not form within 300 s.** Its third node answered that it had not caught up. The logs were gone before we read them, so the cause is unknown. The same build then founded 1,405 clusters under similar load, and all formed. A failed command in these tests now prints the end of each process's log.

## The main job

On that machine, `examples/sepsis/demo.py --data FOLDER --sites 12 --rounds 80` reached an AUROC of 0.845 on the real records, with the leader killed half way. That is one run, from before the cap on weights.
