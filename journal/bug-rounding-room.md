# At a coarse `precision`, a light site can send more than its share

**This bug is open** (K15). It needs a patched agent.

**How it shows.** A site's proven limit includes what honest rounding could add, and a hostile site can aim that. [We measured](attacking-the-proven-uploads.md#limits-that-we-measured) up to 8.2 times its share at a `precision` of 0.3, and 1.007 times at the default, for a site with a thousandth of the others' weight.

**Why it is not fixed.** An honest light site's upload is mostly rounding, so a tighter limit would refuse it. A proof would have to show that the rounding followed its seed, which costs a range proof for each value. Finer units for all sites are what a finer `precision` already gives.
The excess was never above a thousandth of the whole bound, and such a site gains more by claiming an ordinary weight.

**The test** is the last in [`encoder/hostile.rs`](../crates/core/encoding/tests/encoder/hostile.rs).
