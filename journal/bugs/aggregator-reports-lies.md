# An aggregator's false report could stop every replica

**How it showed.** An independent review of [the fixes for an aggregator's kit](kits-without-a-vote.md) found three ways, each on real nodes. Nodes report to each other outside the log, and the replicas believed an aggregator's report.

| The aggregator reported | What the replicas did |
|---|---|
| That site number 4,294,967,295 polls it | Each lengthened its list of sites to that number, asked for 344 GB, and aborted |
| That the open round is as old as a duration can be | Each panicked when it added to that age |
| That it had applied far more entries than they had, and that a majority was prompt | With one replica down, both others took themselves for sick. There was no leader to revoke it |

**The cause.** The earlier fixes checked what an aggregator proposes and whose name its report has, but hardly what the report says.

**The fix.** A node [keeps of an aggregator's report](../../crates/apps/coordinator/src/peers/messages.rs) only the studies and sites that its own ledger knows, and takes no round's age from it. It judges its own health only against the replicas.

**The tests.** `cargo test --workspace --test alliance -- cannot_stop_the_replicas_by cannot_make_the_replicas`. All three failed without the fix.

**The cost.** If all replicas restart in a round, they no longer learn its age from an aggregator that kept running, so its time box begins again, as in a cluster without aggregators.
An aggregator can still lie about which enrolled sites are online and how far they have got, which can cost rounds.
