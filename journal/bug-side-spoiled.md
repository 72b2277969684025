# A hostile site can choose the side of the versions that count it

**This bug is open.**

**How it shows.** An independent review listed it from reading (K14). It is what remains of [an earlier fix](bug-side-refused.md). A site spoils the minus side of its upload, so that no version with its minus side is ever saved. By calculation, that steers a version by 0.8 deviations of its noise for each time that it is shut out. A holder that is told the side needs no spoiling. It pleads that it has lost its keys whenever the minus side comes up, all of 20 versions get the plus side, and its standing stays clear.

**The cause.** Only the opened side is checked against the commitments. Every node that applies the log knows the side, and so does an aggregator.

**What a fix would take.** Words and shares would have to be proven for both sides before the toss, and the side's key would have to be shared among the replicas. Neither was built. Privacy is not affected.

**The tests.** `a_site_that_spoils_one_side_does_not_choose_the_side_of_the_versions_that_count_it` and `a_site_that_is_told_the_side_cannot_choose_that_of_every_version_unnamed` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
