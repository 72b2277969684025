# A revoked site could take 2.5 GB of a node's memory

**How it showed.** In an independent review, a revoked site sent answers to an inquest with 520,000 empty range proofs, on 250 connections. The node's peak memory went from
33 MB to about 2,500 MB (finding S3).

**The cause.** There were two. An empty proof is one byte on the wire and took 24 in memory. And only each request was bounded, and not how many of them a member had under way.
Each was decoded, and then held while its refusal waited for the audit log.

**The fix.** The proofs now share one buffer, so an empty one takes four bytes. We did not limit their number, as the review advised, because a stored conviction may hold
such an answer and must still be read. And a member now has at most eight bodies of over 4 KiB under way at a node. The rest wait unread.

The second rule also bounds what we found on looking for more: a release with 10,000 empty shares, an answer that may have 22 MB in the largest cohort, and an operator's acts of 4 MiB.
An operator may send two first models at once, where it could send 256 of 4 GiB each. The terms before a first model could fill those 4 GiB with empty names, which also grow 24-fold, and may now have 4 MiB. The site's other lists have entries that are about as large on the wire as in memory.

**The test.** `a_revoked_site_cannot_fill_a_node_with_answers_that_grow_when_they_are_read` repeats the attack on real nodes, and allows 200 MB. Without the fix, the site took 1,623 MB.
`an_operator_cannot_fill_a_node_with_a_charter_that_grows_when_it_is_read` does the same with a charter.

**The cost.** A site that is in more than eight studies may have a long message wait for one of its others.

**The independent attack.** The turns went by a member's name. So a site's stolen kit, though replaced, could take all eight with slow bodies, and keep the new kit's long messages waiting for good. They now go by the member's key,
which `a_sites_stolen_kit_takes_no_turn_from_the_kit_that_replaced_it` checks. An aggregator's kit could [still fill a replica's memory](aggregator-fills-memory.md), which is mended too.
