# One hung trainer could hold a round far longer than ten time boxes

**How it showed.** An independent review found it (H4, K34). A round that needed the site waited 30 time boxes, and at least ten minutes, although other sites stood by. So did a retry that had its quorum. Each earlier round that lacked uploads doubled that wait, up to 26 days for rounds of ten minutes. And a site that claimed 30% of the records, and never delivered, made every round last ten boxes.

**The cause.** The limit of ten boxes applied only to a round that could be sealed. The wait doubled even after aborts in which no time had run out. The closing rule did not remember that it had waited in vain.

**The fix.** It is in [`scheduler/late_sites.rs`](../../crates/core/ledger/src/scheduler/late_sites.rs), and [the page on closing](../../spec/scheduling.md#giving-up) has the figures.

- Once some site has delivered, a round that cannot be sealed is given up after ten boxes. Outages of sites are not part of that time. While nobody has delivered, no single site is holding the round, and the old waits apply.
- A hung trainer looks like a slow one. So if the same site runs the wait out again and again, and no other sites could make a round, it gets twice as long each time. Without that, a study that needs a site which takes eleven boxes would never save a version. As soon as others can take its place, the limit is ten boxes again.
- A round that sites left at once lengthens no wait.
- A site that was left out of the last version counts for no more than an average site when the round closes. It gets its full weight after 1, 2, 4 and so on missed versions, and in every 32nd. To drop it for good would bias the model against a large hospital that is merely slow.

**The test.** [The ledger's `late_sites.rs`](../../crates/core/ledger/tests/ledger/late_sites.rs) has the four cases, and tests of the slow site and the outage. `python bench/promises/play.py run --program target/release/wardround hung-trainer` shows it with real nodes.

With a time box of 1 s, the least wait of 20 s is what ends such a round. That remainder is [an open bug](more-than-ten-boxes.md).

**The cost.** A study whose quorum needs a site that takes more than ten boxes loses a round for each doubling, until two saved rounds have shown how long rounds take. A large, slow site that has missed three versions in a row waits up to 32 for its next chance.
The ledger has one more field in format 7. In format 6 the leader uses the site's misses in its place, so quick aborts still lengthen the wait for a site that nobody can replace.

A hostile site that claims many records can still make every round last nearly ten boxes, by delivering or withdrawing just before their end. That is within the promise.

**An independent review** reran the three cases on real processes. With a box of 3 s, the audit log showed each held round ending after 30.0 s. With a box of 1 s, the next version came after 21, 39 and 45 s, where it had taken 600 s or more.
The first 20 s are the least wait. The rest is the pause between rounds that keep failing, or the 15 s for which a retry waits for a missing site, and no round is open then.
The review took out each of the rules above in turn, and a test failed for all but one: a spare site hid whether quick aborts lengthen the wait. It added `rounds_that_another_site_ended_at_once_do_not_lengthen_the_wait_for_one_that_nobody_can_replace`, which fails without that rule.
