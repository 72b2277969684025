# An aggregator that lied could record refusals that never happened

**How it showed.** Finding S1 of an independent review. With an aggregator's kit, a thief could add `refused` lines that named any caller, or have a site refused by passing on one of its old messages. An auditor might draw wrong conclusions from such lines.

**The cause.** Only the node that was called has seen the request. Many refused requests are unsigned, malformed or from strangers, so there is nothing that it could show to a replica.

**The fix.** An aggregator gives no verdicts. Where it would have refused, it answers 503, and the caller gets its refusal and its line from a replica. The leader takes no refusal from an aggregator, and no message from a site that is shut out, or for a round that does not want it. The log can still refuse a message that an aggregator has passed on, but only one that its site has signed and that is faulty in itself.
The allowance of lines for aggregators and the key `aggregator` in audit lines are gone. Neither was ever released.

We tried this once before, and took it out again: a late upload that was turned away by an aggregator, and not offered to a replica, had no line. Now [no upload goes to an aggregator](spoiled-sum.md), so every update is accepted or refused by a replica.

**The tests.** `an_aggregator_cannot_record_a_refusal_that_never_happened` and `an_aggregator_cannot_have_a_site_refused_for_a_message_of_another_round`, in `cargo test --workspace --test alliance thief::`.

**The cost.** A caller that an aggregator turns away makes one more call. One that asks only an aggregator is served nothing that it may not have, but leaves no line, just as at a node that is starting.

**An independent review** reran the tests, and read each route and command that an aggregator can still use. It found no way past this fix, but [stopped every replica with a false report](aggregator-reports-lies.md).
