# Each new leader starts a round's deadlines again

**This bug is open.**

**How it shows.** An independent review found it (H8). While the leader was restarted every 10 s, a round that could not finish was never aborted. With one leader, the study went on after 23 s.

**The cause.** Each leader makes a new scheduler, which measures the silence from its own start. Nodes share the round's age, and not the time since its last arrival.

**The planned fix.** Have the nodes share that time too, and give a new leader one failover's grace.

**The test.** `a_doomed_round_is_given_up_although_the_leader_keeps_changing` in [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs). Its leaders are told only the round's age, so the fix must give the rig the new field too.
