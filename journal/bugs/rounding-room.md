# At a coarse `precision`, a light site can send more than its share

**This bug is open** (K15). It needs a patched agent.

**How it shows.** A site's proven limit includes what honest rounding could add, and a hostile site can aim that. [We measured](../attacking-the-proven-uploads.md#limits-that-we-measured) up to 8.2 times its share at a `precision` of 0.3, and 1.007 times at the default, for a site with a thousandth of the others' weight.

**With [turned pieces](../turning.md#in-the-protocol)** the units are coarser, and the test's site can send 23 times its share, where it could send 6.7 times. What it gains is still only as large as an honest site's rounding. The figures below are from before.

Most of that limit was slack. It used Hoeffding's inequality, as if each value's square could be 0 or 1 with even chances, but a light site's are rare ones among zeros. Bernstein's inequality brings the site down to **15.7 times,** at no cost and with the same chance of refusing an honest site.
No limit can get below about 10.5 with these units, since that is the norm of the honest site's own rounded integers. Getting back to 6.7 takes three more bits at this `precision`, or 12 in place of 9, and the shorter words are what such a study signs for. So we stopped there.

**What we tried.** An honest light site's upload is mostly rounding, so a tighter limit would refuse it. We therefore built units that are fine enough for the lightest site. The table is for 100,000 values at a `precision` of 0.3. Each cell has the bits for a value, and how many times its share a site of weight 1 can send.

| The weights | Today | Units for the lightest site | Units for a weight of 1 | The default `precision` |
|---|---|---|---|---|
| 1, and five of 1,000 | 14, 6.7 | 20, 1.03 | 20, 1.03 | 21, 1.01 |
| Five, from 100 to 3,000 | 13, 11.7 | 14, 11.1 | 20, 1.05 | 21, 1.01 |
| 40, and 59 of 1,000 | 15, 18.4 | 17, 5.9 | 23, 1.04 | 23, 1.03 |

That closes the gap, but only by undoing the signed `precision`. Any site could declare a weight of 1, and make all uploads as long as at the default. So we left it out.

**It would also protect nothing.** Each site declares its own weight. What the room gives a light site is a small part of what it gets by declaring an ordinary weight, which is 1,000 times its share in the first row. So the most that a hostile site can do is the same with the cure as without it.

**The test** is the last in [`encoder/hostile.rs`](../../crates/core/encoding/tests/encoder/hostile.rs).
