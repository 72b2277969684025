# Colluding sites can stop a study with noise, and spend its budget

**This bug is fixed for models of moderate size, and open for large ones.**

**How it showed.** An independent review found it (G1). Four of 20 sites collude, and the charter tolerates four. One sends random words, and they share those out in the inquest. All 30 rounds that were played were lost, and nobody was convicted. Each lost round also spent the honest sites' privacy budget.

**The cause.** A strict round shrinks the words, so that the colluders' bounds together cannot cover all 32 bits. With noise it changes nothing that a site sends, and the inquest's norm could be up to 2^27 however many colluders there are.

**The fix.** When a study is signed, its scale is made so coarse that the norms of `colluders` sites add up to at most 2^28, which is the limit of a strict round. The review's colluders are then convicted after one lost round. A charter that was signed earlier keeps its scale.

**What stays open.** Rounding to a coarser scale needs more noise, and the limit is kept only if that adds at most 5%. A large model's noise is too long for it at any scale: with 20 million parameters and 15 colluders, no scale fits. Refusing those charters would rule out differential privacy for the largest study that we aim at, so they keep the old limit. Sites would need wider words, which changes the protocol.

There, [the search for a spoiler](bug-scaled-sums.md) limits the harm. With sites to spare it parted the review's colluders after nine lost rounds. Otherwise the study waits for an operator after two, and names the suspects, so the budget is not spent.
The same search is all that stops colluders whose garbage is small enough to pass an inquest, with noise or without.

**The tests.** `colluders_who_pool_their_bounds_in_a_study_with_noise_are_convicted` in [`inquest/cheats.rs`](../testing/dst/tests/inquest/cheats.rs). Two tests of fifteen colluders' bounds are in [`mechanism.rs`](../crates/core/privacy/tests/mechanism.rs), and that of the large model is expected to fail.

**The cost.** The sensitivity, and so the noise, of a study that was near the old limit grows by up to 5%. Every study that could be signed before still can.
