# A node's memory grows with every version

**This bug is open.**

**How it shows.** An independent review measured about 1.5 kB a version, over 10,784 versions. That is 15 MB for 10,000 versions.

**The cause.** It is not known, and neither is whether the growth has a bound.

**The planned fix.** Take heap profiles over a long run, and bound whatever grows.

**The test.** There is none yet. The growth shows only over thousands of versions, since it is smaller than the allocator's own variation in a short run.
