# A tensor whose step is tiny beside its limit can be more than 1e-3 off

**This bug is open.**

**How it shows.** It is what remains of [the inexact steps](bug-inexact-steps.md). With a `max_abs_update` of 1e4, a tensor whose first step is about 3e-11 in each element is saved more than 1e-3 off. With 1e6, a step of 1e-15 is saved as none at all.
An ordinary limit of 1 can show it too. A bias that starts at zero before a batch normalization moves by about 4e-12, all of it the trainer's rounding. With 300 sites its mean was 12% off in the first round.

**The cause.** Two words have a finest step, which follows from the limit. An error is accepted, however small the tensor's step, if it is below 1e-9 in each element or below the rounding of the tensor's own float32 weights.
A tensor whose sum is zero looks like one that nobody moved, and is accepted up to a thousand times that error.

**What was tried.** The coordinator can only save such a sum or refuse it. Refusing at 1e-9 alone stopped an ordinary study once its running variances had settled, and many networks have a bias whose gradient is zero but for rounding.
A sum of zeros is now refused if its error could be above about 1e-6, where any size used to pass. Refusing every such sum would stop studies that keep batch normalization in eval mode.

Three fixes were then built in the encoding, each on top of the one before, and run against its tests. None was kept.

| What was built | What it showed |
|---|---|
| A site whose step of over 1e-9 is rounded away sends one finest step, so that the coordinator can believe a sum of zeros | The test of subnormal updates passes, but only because that step is saved as none. Sites' words can still cancel: under a limit of 1e12, a scalar's step of 2e-5 was saved as none in 39 of 100 rounds, all of which are refused today |
| The site does so for any step, and no error is negligible but the rounding of the weights | The cases with wide limits are refused. So is the ordinary bias, at 300 sites for each of three learning rates from 1e-5 to 0.1. Three tests of accuracy over many versions failed too |
| A third word for each value that has two | The cases with wide limits pass, and the bias is accurate to 1e-6. But one site that moved an otherwise idle tensor of zeros by 1e-28 had all 20 rounds refused, and nobody could name it. Uploads with two words grow by half, and a packed model's exceed the 1% that its test allows |

So any number of words has a finest step, and a step below it must be either refused or saved inexactly. If it is refused, one site can stop a study. Refusing wide limits at signing does not help, since a limit of 1 shows the bug too.

**What is left.** No complete fix is known. A third word that is used only after a refusal, with a negligible error of about 1e-17, would move the bug to steps that are a hundred million times smaller. It was not built, and changes the upload and the stored calibration.
Keep `max_abs_update` near the real size of an update, and name a much lower one for a tensor whose tiny steps matter.

**The tests.** The expected failures in [`encoding/extremes.rs`](../crates/core/secagg/tests/encoding/extremes.rs).
