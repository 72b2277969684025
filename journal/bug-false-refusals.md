# An aggregator that lies can record refusals that never happened

This is a known issue.

**How it shows.** Finding S1 of an independent review. With an aggregator's kit, a thief can add `refused` lines that name any caller. Such a line changes no site's standing and no round, but an auditor may draw wrong conclusions from it.

**Why it stays.** Only the node that was called has seen the request. Many refused requests are unsigned, malformed or from strangers, so there is nothing that it could show to a replica.

**What we tried.** We had aggregators give no verdicts at all, and answer 503 so that the caller asks a replica. That closed the hole, but broke a stronger promise. A caller that did not go on to a replica was turned away with no line in the audit log.
The deterministic simulation found that at seed 100, as a late upload without its refusal. So we took it out again.

**What limits it.** From format 7 on, the leader marks each refusal from an aggregator with that node's id, in the line's `aggregator` key. An auditor can so set aside the lines of a node that was stolen.
The leader also takes at most 100 such lines a second from one aggregator, after a burst of 6,000. Replayed messages of a revoked site count towards that. A faulty message from a site in good standing does not, so an aggregator with such an accomplice can add lines until one of them is revoked.

**The test.** `an_aggregator_cannot_record_a_refusal_that_never_happened`, in `cargo test --workspace --test alliance thief::`.
