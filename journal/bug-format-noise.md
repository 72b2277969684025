# In half precision, or where steps nearly cancel, a step is not within `precision`

**This bug is open** (K18).

**How it shows.** Each site adds [noise of half a step of its number format](format-noise.md) to every value that it moved. That is 58% to 98% of a usual step in bfloat16. In float32 it shows only where the sites' steps nearly cancel.

**Why it is not fixed.** Without that noise, the exact sum and the public weights give a site's own steps. Noise that is smaller than a step of the format leaves the gaps that the attack reads.
A model in bfloat16 also cannot hold most means to a thousandth of their step, whatever the sites send. We could refuse such models, but they are the usual form of large ones, and training in them has the same rounding.
`wardround doctor --study-file` shows the size of the noise. A first model in float32 makes it 65,536 times smaller.

**The test** is the first in [the model's `open_bugs.rs`](../crates/core/model/tests/open_bugs.rs).
