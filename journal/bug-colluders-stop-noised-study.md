# Colluding sites can stop a study with noise, and spend its budget

**This bug is open.**

**How it shows.** An independent review found it (G1). Four of 20 sites collude, and the charter tolerates four. One sends random words, and they share those out in the inquest. All 30 rounds that were played were lost, and nobody was convicted. Each lost round also spent the honest sites' privacy budget.

[The search for a spoiler](bug-scaled-sums.md) has since narrowed this. With a quorum of 12, it parts the four, and they are convicted after nine lost rounds. With a quorum of 18, no sites can be spared for a search, so the study waits for an operator after two.

**The cause.** A strict round shrinks the words, so that the colluders' bounds together cannot cover all 32 bits. With noise it changes nothing that a site sends, and the inquest's norm may be up to 2^27 however many colluders there are.

**The planned fix.** Cap that norm at the smaller of 2^27 and `2^28 / colluders`. Some charters will then no longer fit. With `max_samples = 4000` in place of 20,000, which is under that cap, the same colluders are convicted.

**The test.** `colluders_who_pool_their_bounds_in_a_study_with_noise_are_convicted` in [the inquest's `open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
