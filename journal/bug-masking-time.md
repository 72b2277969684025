# The time that a site takes to mask shows how much of the model it left unmoved

**This bug is open.** A study with differential privacy is safe from it, since it has no format noise.

**How it shows.** [An independent review](attacking-the-proofs-privacy.md) found it. A coordinator holds a site's place back until the site says that it has trained, and then times its offer.
A tensor that did not move takes 3.2 ns a value to prepare, where one that moved takes 1.9 ns. That is 26 ms for 20M values. A tensor whose first moved value comes late is in between, so the time hints at the first row of an embedding that a named site uses.
We timed the encoder alone, and did not try to read the difference over a network.

**The cause.** The format noise needs the coarsest format that the new values fill. The search for it stops at the first value that does not fit, and a value that did not move fits every format. A trainer in half precision costs further passes in the same way.

**Why it is left.** Full passes for every tensor would cost every site at least that 1.3 ns a value, and they would have to be rewritten without branches. The search for updates with few distinct values would need the same.
The coordinator would still see how long the site trained, and a crafted model can make that depend on its records. A fixed time for masking, as a study with noise has, would close this part.

**The test.** `a_tensor_is_read_as_often_whether_or_not_it_moved` in [the encoding's `secrecy.rs`](../crates/core/encoding/tests/encoder/secrecy.rs).
