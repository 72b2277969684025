# Colluding sites can stop a study with noise, and spend its budget

**This bug is fixed in 0.4.0.** Release 0.3.0 had fixed it only for models of moderate size.

**How it showed.** An independent review found it (G1). Four of 20 sites collude, and the charter tolerates four. One sends random words, and they share those out in the inquest. All 30 rounds that were played were lost, and nobody was convicted. Each lost round also spent the honest sites' privacy budget.

**The cause.** A strict round shrinks the words, so that the colluders' bounds together cannot cover all 32 bits. With noise it changes nothing that a site sends, and the inquest's norm could be up to 2^27 however many colluders there are.

**The fix in 0.3.0.** When a study is signed, its scale is made so coarse that the norms of `colluders` sites add up to at most 2^28, which is the limit of a strict round. The review's colluders are then convicted after one lost round. A charter that was signed earlier keeps its scale.

**What that left open.** Rounding to a coarser scale needs more noise, and the limit is kept only if that adds at most 5%. A large model's noise is too long for it at any scale: with 20 million parameters and 15 colluders, no scale fits. Refusing those charters would rule out differential privacy for the largest study that we aim at, so they keep the old limit. Sites would need wider words, which changes the protocol.

There, [the search for a spoiler](bug-scaled-sums.md) limits the harm. With sites to spare it parted the review's colluders after nine lost rounds. Otherwise the study waits for an operator after two, and names the suspects, so the budget is not spent.
The same search is all that stops colluders whose garbage is small enough to pass an inquest, with noise or without.

**The fix in 0.4.0.** Each site [proves its own norms](proven-uploads.md) before its upload is accepted, so there are no bounds to pool. The words are as wide as the proven bounds of the largest cohort, so a sum cannot wrap, and any bad row goes to an inquest.
The scale is no longer made coarser for the colluders' sake, which gives back up to 5% of the noise.

**The tests.** [`mechanism.rs`](../crates/core/privacy/tests/mechanism.rs) checks that no cohort can wrap a sum, in 288 studies of up to 20 million parameters and under the charters of 0.3.0. [`inquest/cheats.rs`](../testing/dst/tests/inquest/cheats.rs) plays the cheats.
