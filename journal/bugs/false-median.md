# A false median switches the signed clipping off

**This bug is open.**

**How it shows.** An independent review listed it from reading (K42). The charter has `clip_norm = "median"`, and one site of forty moves a thousand times as far as the others. Under the true median its update is a small part of the sum. When the coordinator names the largest median instead, no site objects, and the sum has a cosine of 0.999 with that update.

**The cause.** The median comes from the size reports, which only the nodes open. Sites take it from the round's plan on trust.

**What a fix would take.** The holders would have to open and sign the histogram themselves. That was not built. A ceiling in `clip_norm_range` bounds the lie, but no default suits every model.

**The test.** `a_false_median_does_not_switch_the_signed_clipping_off` in [`hostile/open_bugs.rs`](../../crates/core/site-machine/tests/hostile/open_bugs.rs).
