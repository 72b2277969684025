# A running variance that the study does not name is blurred

**This bug is fixed.** Signing now asks for `running_variances` and `running_means` if `blur` matches a vector that may be a variance, and prints the likely lines. The rest of this page is about the first, partial fix, which still protects other buffers and studies that are signed already.

We considered asking in every study with such a vector, which would let us delete the note `possible_variance`. But under the plain mean without blur, that note is no guess: it sends the vector exactly, and holds it at zero only against rounding, which is right for either kind. Asking would have stopped studies whose results are right, such as any with two vectors of ones, and running studies have the note in their headers anyway.

**Who found it.** An independent test of the clients (ZC12).

**How it showed.** With `blur = ["*"]` and Flax's or Keras's names, variances fell from 1 to 0.04 in the first round. Of 256, 112 were saved below zero, so the model predicted NaN.

**The cause.** Sites spare known statistics from blurring, but not a vector that only may be a variance. Blurring can double a step, and the nodes took the negative mean for the sites' own.

**The fix.** In such a vector, a site narrows the noise of each element that it could take below zero. The noise still has a mean of zero.
Sparing these vectors would have sent the signs of a trained scale without noise. Asking at signing would have stopped most Flower studies that `init` wrote, and not helped a running one.

**The tests** are `test_a_study_that_blurs_must_name_its_variances_and_then_gets_their_mean` and the next in [`test_batch_norm.py`](../../python/tests/test_batch_norm.py).

**The cost.** An element that loses more than half its value in one step has less noise.

## A variance whose name shows nothing

A variance that starts at zero, as a debiased average does, or that has no mean beside it, was still missed unless its name had `var`. The blur then took it below zero, and so did noise.

Sites now narrow the blur in every tensor that has no negative value. That asks nothing of the user, and costs other tensors almost nothing: an element of zero is never narrowed, nor is a scale that keeps half its value.
Noise cannot be narrowed, so signing asks about each vector without negative values that is not known to be trained.

We first left out a vector of zeros with no other of its shape, since it looks exactly like the `b` of every regression in NumPy. But that was a guess, and a wrong one saves negative variances. Signing now asks about it too, so such a study with noise needs the line `running_variances = []`.
Only a study's single averaged tensor is not asked about, since that must be what it trains. `noise_asks_about_a_vector_of_zeros_that_has_no_other_of_its_shape` failed first.
The tests are `a_tensor_without_negative_values_gets_none_from_the_blur_whatever_its_name` and `noise_asks_about_a_variance_whose_name_shows_nothing`, and both failed first.
