# A tensor whose step is tiny beside its limit can be more than 1e-3 off

**This bug is open.**

**How it shows.** It is what remains of [the inexact steps](bug-inexact-steps.md). With a `max_abs_update` of 1e4, a tensor whose first step is about 3e-11 in each element is saved more than 1e-3 off. With 1e6, a step of 1e-15 is saved as none at all.

**The cause.** Two words have a finest step, which follows from the limit. An error is accepted, however small the tensor's step, if it is below 1e-9 in each element or below the rounding of the tensor's own float32 weights.
A tensor whose sum is zero looks like one that nobody moved, and is accepted up to a thousand times that error.

**What was tried.** The coordinator can only save such a sum or refuse it. Refusing at 1e-9 alone stopped an ordinary study once its running variances had settled, and many networks have a bias whose gradient is zero but for rounding.
A sum of zeros is now refused if its error could be above about 1e-6, where any size used to pass. Refusing every such sum would stop studies that keep batch normalization in eval mode.

**The planned fix.** A size report for every tensor would tell an unmoved one from one that was rounded away, and a third word would make the error smaller. Both change the upload. Until then, keep `max_abs_update` near the real size of an update.

**The tests.** The expected failures in [`encoding/extremes.rs`](../crates/core/secagg/tests/encoding/extremes.rs).
