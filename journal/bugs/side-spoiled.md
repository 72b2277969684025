# A hostile site can choose the side of the versions that count it

**This bug is open.**

**How it shows.** An independent review listed it from reading (K14). It is what remains of [an earlier fix](side-refused.md). A site spoils the minus side of its upload, so that no version with its minus side is ever saved. By calculation, that steers a version by 0.8 deviations of its noise for each time that it is shut out. A holder that is told the side needs no spoiling. It pleads that it has lost its keys whenever the minus side comes up, all of 20 versions get the plus side, and its standing stays clear.

**The cause.** Only the opened side is checked against the commitments. Every node that applies the log knows the side, and so does an aggregator.

**What we tried.** Privacy is not affected, and no cure below keeps both it and honest studies.

- **Checking both sides' sums** shows the mean without any noise, since that is half their total.
- **Keeping the side for the retry** tells the site the side before it uploads, which is [the first attack](chosen-rounds.md) again.
- **Barring holders that lose rounds** is modelled in [`bench/failed_cures.py`](../../bench/failed_cures.py). A bar after 10 failures in 100 versions leaves the cheat about ten versions, and bars 66% of honest sites that fail in a tenth of their rounds. A bar after 2 also bars 60% of those that fail in one round of fifty.

No rule can tell a holder that pleads a lost state from one that has lost it, since the two send the same messages. If the round needs that holder, it is lost in both cases. So a needed site that learns the side can always choose it, and only hiding the side from the nodes helps.

**What a fix would take.** The side's key would have to be shared among the replicas, which now all hold one cluster key. Each site would also have to prove, before the toss, that the cipher's masks on both sides fit its commitments. Both are new protocols, and were not built.
Without a node's help, the spoiler is caught with a chance of a half in each round, so it steers one version on average before it is shut out.

**The tests.** `a_site_that_spoils_one_side_does_not_choose_the_side_of_the_versions_that_count_it` and `a_site_that_is_told_the_side_cannot_choose_that_of_every_version_unnamed` in [`inquest/open_bugs.rs`](../../testing/dst/tests/inquest/open_bugs.rs).
