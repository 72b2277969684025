# A missing site holds a round for a day, or a study of named sums for good

**This bug is open.** Since [fixed teams](../teams.md), a study of four or five sites also waits for a missing one, and a revision has replaced the waiver.

**How it shows.** An independent review listed it from reading (K59). With `quorum` equal to `invite`, a round whose box is one second is still open an hour after one site has gone. The requirements say that such a round aborts. With named sums, a study of seven sites and a quorum of four saves nothing once one has gone.

**The cause.** `max_wait_s` is a day by default if every invited site is required. Named sums count the same sites in every version, since two totals that differ by one site give that site's numbers.

**Why no fix is possible.** A version needs updates from a quorum of distinct sites. While fewer are online, no rule can save one, so an earlier abort brings no version sooner. It would only [throw the others' training away](../missing-sites.md#every-site-is-required).
A named sum, such as a count of patients, is often the same in every version. An exact total without the missing site, taken from the last total with it, is then that site's number. So the study must wait or show it, and the root can choose the second with a waiver or `accepted_risks`.

**The tests.** `a_round_that_needs_every_site_is_aborted_within_an_hour_of_losing_one` in [`ledger/open_rounds.rs`](../../crates/core/ledger/tests/ledger/open_rounds.rs), and `test_a_study_of_named_sums_goes_on_when_one_of_seven_sites_is_missing` in [`test_open_nodes.py`](../../python/tests/test_open_nodes.py).
