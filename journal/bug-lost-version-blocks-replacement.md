# One lost old version blocks every replacement of a replica

**This bug is open.**

**How it shows.** An independent review found it (R7). If an old version's file is damaged on all the replicas that are left, `cluster replace` waits for ever.

**The cause.** A new node insists on every file that the log names.

**The planned fix.** Let it go by the files that its peers have, as a restarting replica does.

**The test.** `test_a_dead_replica_can_be_replaced_although_an_old_version_is_damaged_on_the_others` in [`test_open_nodes.py`](../python/tests/test_open_nodes.py). It passes with a trial of the fix.
