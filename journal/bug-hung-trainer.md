# One hung trainer can hold a round far longer than ten time boxes

**This bug is open.**

**How it shows.** An independent review found it (H4, K34). A round that needs the site waits 30 time boxes, and at least ten minutes, although other sites stand by. So does a retry that has its quorum. Each earlier round that lacked uploads doubles that wait, up to 26 days for rounds of ten minutes. And a site that claims 30% of the records, and never delivers, makes every round last ten boxes.

**The cause.** The limit of ten boxes applies only to a round that may be sealed. `slowest_site` doubles the wait even after aborts in which no time ran out. The closing rule does not remember that it waited in vain.

**The planned fix.** Abort after ten boxes if the round has its quorum, or if sites that were not invited could replace the late ones. Double the wait only if it ran out. Do not go on awaiting a site that was awaited in vain.

**The test.** [the ledger's `open_bugs.rs`](../crates/core/ledger/tests/ledger/open_bugs.rs) has one for each of the four cases. That of the doubled wait passes with a trial of its fix.
