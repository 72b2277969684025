# A missing site holds a round for a day, or a study of named sums for good

**This bug is open.**

**How it shows.** An independent review listed it from reading (K59). With `quorum` equal to `invite`, a round whose box is one second is still open an hour after one site has gone. The requirements say that such a round aborts. With named sums, a study of seven sites and a quorum of four saves nothing once one has gone.

**The cause.** `max_wait_s` is a day by default if every invited site is required. Named sums count the same sites in every version, since two totals that differ by one site give that site's numbers.

**What a fix would take.** A shorter default is one line, but it would only throw the others' training away. No new round could start, so the study would then wait for the same site between rounds. [That is why the day was chosen](missing-sites.md#every-site-is-required), and we kept it. For named sums, going on trades the stall for a leak, which the root can choose with a waiver or `accepted_risks`.

**The tests.** `a_round_that_needs_every_site_is_aborted_within_an_hour_of_losing_one` in [`ledger/open_rounds.rs`](../crates/core/ledger/tests/ledger/open_rounds.rs), and `test_a_study_of_named_sums_goes_on_when_one_of_seven_sites_is_missing` in [`test_open_nodes.py`](../python/tests/test_open_nodes.py).
