# One sum could be one site's update

**How it showed.** An independent review found these cases (V5, V10).

- All trainers but one submitted the weights unchanged, as trainers that are stopped before their first step do. The version was then the last one's update.
- One site had 4,000 records and three others had 3. The version had a cosine of 0.999999 with the large site's update.
- A site that declared no samples counted towards the quorum. The Python package refuses to declare none, but the agent accepted it from other trainers.
- With `invite = 300` and `quorum = 17`, the default was 15 colluders. That left two honest sites in a sum.

**The cause.** The quorum counts sites, and not what each adds to the sum.

**The fix.** The leader [judges the size histograms and the weights](../../crates/core/encoding/src/opening/mod.rs) before it opens the updates, and `status` says what to change.

- If only one or two sites moved, the round is aborted as `too_few_moved`. A hostile site could feign that by cancelling the others' size reports, so an inquest on those reports follows.
- If one site has nine tenths of the weight, it is aborted as `one_site_outweighs`. The leader does not close such a round while sites that are at work could mend it. Any site can claim the greatest weight, so that site gets a miss, and the leader soon [does without it](heavy-site-sits-out.md) if the quorum can.
- A site with no samples withdraws before it deals. In a study with noise it takes part, since it adds its noise and must not show that it has no records.
- By default at most a third of the quorum may collude.

A cluster in format 6 logs both aborts as `too_few_uploads`, and holds no inquest. The rules bound the leak and do not end it: a site with 85% of the weight is still most of its sum, and a tiny update counts as a move.
They are the leader's rules. A coordinator that lies [has better attacks](../../docs/threat-model.md#what-several-sums-reveal) anyway.

**The tests.** [`test_one_sum.py`](../../python/tests/test_one_sum.py) on real processes, `a_site_that_makes_it_seem_that_too_few_moved_costs_one_round_and_is_convicted` in the `inquest` suite, and the last test of [`closing.rs`](../../crates/core/ledger/tests/ledger/closing.rs).

**The cost.** Such a study keeps aborting until its trainers or its `max_samples` are changed. With a spare site, a heavy site costs four rounds for each version, and is never counted.

**An independent review** got past the first form of these rules twice, on real processes, each time with a cosine of 0.999999.

- The sites weighed 4,000, 4,000, 3 and 3. Neither heavy site had nine tenths, but each took its own part off one version and had the other's update. So the second heaviest site no longer counts towards the weight that hides the heaviest.
- The sites that moved weighed 4,000, 3 and 3, and a fourth of 1,000 did not move. The leader knows how many moved, but not which. So it now judges the worst case, the heaviest site with the lightest ones, and aborts as `too_few_moved` if that is lopsided. One or two movers always are.

`test_one_sum.py` has both cases. The stricter rule stops more small studies: among three sites, the heaviest must weigh less than nine times the lightest. The review's third case, in which the others' updates are merely tiny, [is open](large-update-shows.md).
