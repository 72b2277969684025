# The time that a site took to mask showed how much of the model it left unmoved

**This bug is fixed.** A study with differential privacy was safe from it, since it has no format noise.

**How it shows.** [An independent review](../attacking-the-proofs-privacy.md) found it. A coordinator holds a site's place back until the site says that it has trained, and then times its offer.
A tensor that did not move takes 3.2 ns a value to prepare, where one that moved takes 1.9 ns. That is 26 ms for 20M values. A tensor whose first moved value comes late is in between, so the time hints at the first row of an embedding that a named site uses.
We timed the encoder alone, and did not try to read the difference over a network.

**The cause.** The format noise needs the coarsest format that the new values fill. The search for it stops at the first value that does not fit, and a value that did not move fits every format. A trainer in half precision costs further passes in the same way.

**The fix.** The encoder reads every element twice, with no branch on its value. The first reading tries every coarser format at once ([`survey.rs`](../../crates/core/encoding/src/survey.rs)), and the second always measures the noise. We had feared 1.3 ns a value for that, but the loops now use vector instructions.
A fixed delay was the other option. It would have had to allow for the slowest machine, in every round.

**What is left.** The coordinator still sees how long a site trained, and a crafted model can make that depend on its records. The search for updates with few distinct values falls into that time. It now looks at all of the update, but it then loads only the chunks that hold a tensor's first 512 moved values, which are from none to 512 chunks of a few microseconds each.

**The test.** `a_tensor_is_read_as_often_whether_or_not_it_moved` in [the encoding's `secrecy.rs`](../../crates/core/encoding/tests/encoder/secrecy.rs).
