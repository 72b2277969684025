# Colluding sites could stop a study with noise, and spend its budget

**How it showed.** An independent review found it (G1). Four of 20 sites collude, and the charter tolerates four. One sends random words, and they share those out in the inquest. All 30 rounds that were played were lost, and nobody was convicted. Each lost round also spent the honest sites' privacy budget.

**The cause.** A strict round shrinks the words, so that the colluders' bounds together cannot cover all 32 bits. With noise it changes nothing that a site sends, and the inquest's norm could be up to 2^27 however many colluders there are.

**The first fix** made a study's scale so coarse that the colluders' norms could not cover the words. That cost up to 5% more noise, and no scale fitted a model of 20 million parameters with 15 colluders.

**The fix.** [Blame](../blame.md) now asks whether a row holds exactly what was committed, so there is no slack to share out. A noised study's words hold the proven bounds of its largest cohort at any size of model, so no failure passes for a wrap. The scale is no longer made coarser, which gives back that 5%.
Four colluders who all send random words are convicted after one lost round.

**What remains.** Colluders who relay one error along their own edges lose only one member in each round. So `c` of them can cost `c` rounds and that much budget, or about twice that if the study needs them and they keep silent. Silent ones [come back](suspect-without-state.md) ever more rarely.

**The tests.** `colluders_in_a_study_with_noise_cannot_share_out_their_garbage_and_are_convicted` in [`inquest/cheats.rs`](../../testing/dst/tests/inquest/cheats.rs) plays both ways with 6,000 parameters. [`mechanism.rs`](../../crates/core/privacy/tests/mechanism.rs) checks that no cohort can wrap, in 288 studies of up to 20 million parameters. We did not play the attack at that size.
