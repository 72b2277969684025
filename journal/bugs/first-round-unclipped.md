# A site that was broken from the start spoiled the first version

**Who found it.** A reading of the known issues (K12, K106).

**How it showed.** The default clipping learns its bound from the last version, so the first had none. A trainer whose steps were 3,000 times the others' was counted in full, and was clipped only from version 2 on. That can wreck a pretrained model, and a broken trainer is most likely broken from the start.

**The fix.** The size reports are opened before the updates. If the bound that they give would clip a site, the round is now repeated with that bound, as `no_bound`. Its sum stays closed, so the retry rule does not come into play.
It is the bound that version 2 would have had, and it [never leaves a larger update smaller than another](large-update-shows.md).

**The tests** are the last three in [`encoder/clipping.rs`](../../crates/core/encoding/tests/encoder/clipping.rs), on 3, 5 and 12 unequal sites.

**The cost.** A study with such a site loses one round. Sites that differ fortyfold, or are idle, cost none. An honest outlier is now clipped in the first version too, so a study of one round that wants the plain mean needs `clip_norm = "none"`. The ready-made algorithms have that.

**What is left.** All sums on one model are clipped alike. So if a first sum without an outlier is opened and lost, its retries have no bound. That is part of [the poison that still counts](ordinary-poison.md).
