# A repeated step had another blur, which showed where one site had moved

**Who found it.** Independent tests of the clients (G2) and of the core (F1, F5).

**How it showed.** One site of five blurred an embedding. After `study restore`, or after that site got a new key, two sums by the same sites differed in exactly the rows that it had moved.

**The cause.** The blur was keyed by the version's number, which counts on after a restore, and by the site's identity key.

**The fix.** The blur, the rounding and the format noise are keyed by the era, which a site works out from the invitation's list of restores. A new kit cannot know the old key's secret. So in a study that blurs, [the gate](../one-gate.md) counts a site with a new key as one whose term does not cancel.

**The tests.** `test_a_step_that_is_repeated_after_a_restore_has_the_same_blur` in [`test_blur.py`](../../python/tests/test_blur.py), and `a_site_with_a_new_key_would_blur_otherwise_so_the_same_sites_need_a_waiver_for_it` in `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`).

**The cost.** In a study that blurs and has no sites to spare, a retry or a repeated step after a new key needs a waiver for that site. The blur of the metrics still changes with a new key.
