# `doctor` passed a trainer that withdraws from every round

**Who found it.** An independent test of the clients (ZB12).

**How it showed.** A tensor of floats held counts. The agent refused each update, and `doctor` found nothing.

**The cause.** It left out the encoding's check of the noise that hides the last digits.

**The fix.** It runs that check too.

**The test** is `test_it_finds_whole_numbers_in_a_tensor_of_floats`.

**The cost.** None.
