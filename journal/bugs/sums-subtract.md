# Without noise, sums over different sets of sites can be subtracted

**This bug is open** for a lying coordinator, which can name other teams in another round. [Fixed teams](../teams.md) have closed it for dropouts, unless the charter accepts `changing_sites`. The rest of this entry is from before them.

**How it shows.** Independent reviews found it (V2, K9). One of 12 sites lost its link between two versions. Another hospital subtracted the two steps, with its own kit, and got that site's update with a cosine of 0.9997. No operator acted, and nobody cheated. The trainer took small steps, which favours the attacker. Two ordinary versions also gave a newly admitted patient's record at 0.90. A lying coordinator gets an exact update, from two rounds on one version.
The same goes for two studies whose first models are [only nearly the same](two-studies.md), and for the figures of two studies that train nothing.

**The cause.** Two sums differ by the missing update, and by how much the other sites' updates have changed. That change vanishes as the steps get smaller.

**Why no fix is possible.** Rounds must survive dropouts, so sums over sets that differ by one site must be accepted.

- Extending the retry rule across versions only moves the comparison further back.
- Fixed groups of three would hide a site among three. With 10% dropping out they lose 27% of the updates, and a changed record still shows.
- Sites could refuse a second round on one version. But a liar changes one bit and calls that the next version.

Only [differential privacy](../../docs/privacy.md) bounds the leak.

**The tests.** [`test_teams.py`](../../python/tests/test_teams.py) for dropouts, and the expected failure `two_rounds_on_one_version_do_not_give_a_liar_a_sites_update` in [`hostile/repeats.rs`](../../crates/core/site-machine/tests/hostile/repeats.rs).
