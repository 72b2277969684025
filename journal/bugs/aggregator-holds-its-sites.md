# An aggregator that forges an invitation can stop the sites that poll it

**This bug is open** for the lies under "What is left". It needs an aggregator in other hands. No saved version is wrong, and no update is shown.

**How it showed.** In [a review](../attacking-sides-and-aggregators.md) (K57), a real agent polled a scripted aggregator that answered every poll with no news. After half an hour of virtual time, the site had not heard of a round that both replicas would have told it about. Such an aggregator could also tell a site that it was revoked or that the study had finished, or list itself as a replica.

**The cause.** The replicas believe nothing that an aggregator says, but a site believed whichever node it polled, and left it only when it failed. Every node has the cluster key, so a signature would not tell them apart.

**The fix** is in [`failover/aggregators.rs`](../../crates/io/client/src/failover/aggregators.rs).

- A site takes these only from a replica: an upload's verdict, a refusal that shuts it out, the end of its study, another charter, and any sign of a changed history.
- It asks an aggregator for the list of nodes only if no replica answers.
- If it has had no receipt for five minutes, it asks a replica whether it is invited. If it is, and still has no receipt when it should, it moves to a replica for two hours and says so in its log. We go by receipts and not by cursors, because a liar can pass on the true cursor without the events, or swallow the site's messages.

**The cost** is one or two polls at a replica every five minutes for each such site. A site that misses a round for its own reasons also moves. An agent that can reach no replica no longer ends with its study.

**What failed.** We had the site confirm each invitation from an aggregator with a replica. That passed the test for forged invitations. But one frozen replica then delayed the site's keys from 5 ms to 31 s, and two delayed them to 62 s, so an ordinary fault would cost punctual sites their rounds.
A short limit on that wait would let a forgery through whenever a replica is slow. We undid it.

**What is left.**

- A forged invitation to a later version or round makes the site take the next true one for a changed history, and stop. Only a replica's signature on each invitation would end that, for which aggregators would need a key of their own.
- A liar can list itself as a replica while the site reaches none.
- It can hide that a site is online. A study with sites to spare then does not invite that site.
- It costs its sites a round or two each time that they return to it.

So stop such an aggregator, remove it, and rotate the cluster key.

**The tests** of the fix are in [`aggregators.rs`](../../crates/apps/site/tests/agent/aggregators.rs). `a_forged_invitation_from_an_aggregator_does_not_stop_the_site_at_the_next_true_one` in [`open_bugs.rs`](../../crates/apps/site/tests/agent/open_bugs.rs) is expected to fail.
