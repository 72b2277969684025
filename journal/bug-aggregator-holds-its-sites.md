# An aggregator that lies can keep the sites that poll it out of every round

**This bug is open.** It needs an aggregator in other hands. If the quorum needs one of its sites, the study stands still, and nothing names the aggregator. No saved version is wrong, and no update is shown.

**How it showed.** In [a review](attacking-sides-and-aggregators.md), a real agent polled a scripted aggregator that answered every poll with no news. After half an hour of virtual time, the site had not heard of a round that both replicas would have told it about.

**The cause.** The replicas believe nothing that an aggregator says, but a site believes whichever node it polls, and leaves it only when it fails. Every node has the cluster key, so a signature would not tell them apart.
From reading the code, such an aggregator can also:

- hide an inquest's question or swallow the reply, so that an honest site is suspended. It cannot open that inquest itself;
- tell a site that it is revoked or that the study has finished, so that its agent exits;
- send a list of nodes in which it is a replica. The site then takes its receipts and its word on the audit log, and can be stopped with evidence of a fork.

**What is fixed.** A site takes an upload's receipt or refusal, and the word that a line or a version is gone, only from a node that it knows as a replica.

| A cure for the rest | Why it is not built |
|---|---|
| Ask a replica now and then, and leave an aggregator that is behind | A liar can pass on the true cursor and leave out the events |
| Leave an aggregator after any round that did not count the site | It is the most promising. The site must hear of that round from a replica, and take lists of nodes only from replicas |
| Give aggregators no cluster key, and have a replica sign each answer | It changes the kits and the messages, and signing every answer gives the replicas their load back |

Until then, stop the aggregator, remove it, and rotate the cluster key.

**The test** is `a_site_joins_a_round_that_its_aggregator_hides` in [`open_bugs.rs`](../crates/apps/site/tests/agent/open_bugs.rs).
