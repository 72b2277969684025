# An old process that outlasted a restart of all the replicas could lose versions

**How it showed.** An independent attack on [the fix for two processes with one id](two-processes-one-id.md) (R3) found it. Node 2's machine is frozen or cut off. Node 2 is started on a new machine, and nodes 1 and 3 restart at the same time.
The new process and node 1 save a version while node 3 lags, and then both fail. The old machine comes back under its name. Its process and node 3 elected a leader, and the version was withdrawn.

**The cause.** Incarnations were kept only in memory. Once every replica had restarted, none remembered the old process, so nobody named it as replaced. It never restarted, so it did not go through the gate, and voted as if it had missed nothing.

**The fix.** Each node keeps the incarnations that it knows of in the file `log/incarnations`, and answers a probe only once the prober's start is durable there. So every voter that a start has heard remembers it.
A later start hears one of those voters, unless more disks were lost than the gate allows for, and names the old process as replaced. That is durable too before the new process takes part.
A node that lost the file learns the incarnations again at the gate. The file is separate from the log's, which release 0.2.0 must still be able to read.

**The test.** `test_a_process_that_was_frozen_while_all_the_others_restarted_loses_no_version` in [`test_disks.py`](../../python/tests/test_disks.py).

**The cost.** When a node starts, each of the others rewrites that small file about four times, and the start waits for up to three of those writes. The list of replaced starts in each message no longer shrinks when all nodes restart.

**An independent review** reran both cases of R3 ten times each, and the old process stopped every time. [Random moves](../../crates/io/replica/tests/cluster/random_moves.rs) among machines, which rely on the stored incarnations, forked no log.
