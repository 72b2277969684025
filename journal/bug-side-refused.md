# With noise, a holder that the round needs can choose the side

**This bug is open.** It is what [the two sides](bug-chosen-rounds.md) leave of the bug that they fixed.

**How it shows.** One of three real sites ran a patched agent that confirmed no seal of the minus side. Five rounds of 13 were aborted as `too_few_confirmations`, all eight versions had the plus side, and nobody was convicted.
A site knows where its noise points, so it can as well keep whichever side suits it. By calculation, it then steers each version by 0.8 of its noise's deviation. Each aborted round also costs the honest sites an upload of their budget. Privacy is not affected.

**The cause.** Holders hear the side before they confirm it. Hostile ones can refuse it whenever fewer than `t` honest holders answer. With `c` = 1, that is every round of three sites, and every round of four that has lost an honest one.
Tossing the coin later would not help, since a holder must know the side to release its seeds.

**The test.** `a_holder_cannot_choose_the_side_of_every_saved_version` in [`inquest/noise.rs`](../testing/dst/tests/inquest/noise.rs).
