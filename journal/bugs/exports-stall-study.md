# One site could nearly stop a study by exporting the audit log

**How it showed.** In an independent review, a site exported a log of 3 MB again and again, on 250 connections to each node. With two cores for each node, the study saved 261 versions in
30 s before that, and 3 meanwhile (finding S4).

**The cause.** Each export checked and filtered its pages on a thread of its own, and nothing limited their number. Each also held a page of 1 MiB for as long as its caller did not read.

**The fix.** All sites read the audit log on one thread, a page at a time and in the order of asking. Operators and auditors share another, so an auditor's kit cannot do the same, and
sites cannot hold up a backup. A member has at most eight readings under way, which bounds its pages in memory and its share of that thread. Proofs of consistency follow the same rule.

**The tests.** `a_sites_exports_of_the_audit_log_do_not_get_a_thread_each` counts a real node's threads, which went from 146 to 389 without the fix.
`a_site_has_few_exports_at_once_and_all_sites_share_a_thread_that_is_not_the_staffs` checks the turns themselves.

We ran the review's flood again with a debug build, a log of 1 MB and a busy machine. The study saved 284 versions in 20 s before it, 165 during it, and 165 after it.

**The cost.** Exports that sites ask of one node at the same time now come one after the other. A flood still takes one core of each node.

**The independent attack.** By reading, a site that never reads its exports holds only its own turns, and not the shared thread. A stolen kit shared those turns with the kit that replaced it, which [is mended](member-fills-memory.md).
