# Two clean restarts left farewells that waited for each other

**Who found it.** An independent test of the operator's tools (S7). [An earlier fix](intact-replicas-elect-nobody.md) caused it, so no release has it.

**How it showed.** Of five replicas, one was gone and two had crashed. The operator restarted the other two cleanly, one at a time, and then started the crashed ones. Four intact replicas waited for `--trust-disk`.

**The cause.** Since that fix, a replica at the gate says that it has caught up once its farewell's holder has answered. The holder then left its own farewell with that very replica. Each claim now counted only after the other did.

**The fix.** An answer says whether it rests on a holder, and no farewell goes to such a peer. So farewells go to the same peers as in release 0.4.0. Refusing every peer at the gate would have needed no new field, but a clean reboot beside a peer with a sound witness would then have counted as a loss of power.

**The test.** `two_clean_restarts_without_a_majority_leave_no_farewells_that_wait_for_each_other` in the replica's `cluster` suite.

**The cost.** One more byte in the answer to a probe.
