# The waiver that ends a wait for a missing site shows that site's update

**This bug went with [the gate](../removing-the-gate.md).** There is no such waiver. [A revision](../revisions.md) can expose a site too, but says so, and needs the approval of those that stay. The rest of this entry describes release 0.5.0.

**How it shows.** A sum is opened and lost, and one of its sites never returns. The root names it in a waiver, and the retry differs from the lost sum by its update.

**Why no fix is possible.** With fewer than three sites to spare, [the study must either wait or reveal it](retry-waits-for-root.md). `study sign-waiver` prints whose update it gives up, before the file is handed over.

**The test.** `the_waiver_that_ends_a_wait_for_a_missing_site_does_not_show_its_update` in [the ledger's `open_bugs.rs`](../../crates/core/ledger/tests/ledger/open_bugs.rs).
