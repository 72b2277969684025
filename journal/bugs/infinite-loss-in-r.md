# The example in R sent an infinite loss as text

**Who found it.** An independent test of the clients (G17).

**How it showed.** The loss went out as `"Inf"`. The agent took that for a broken message and restarted the trainer, so every round was aborted.

**The cause.** By default, jsonlite writes such numbers as strings.

**The fix.** The example writes them as null, which is a missing loss.

**The test** is `test_an_infinite_loss_costs_the_example_in_r_only_that_figure`. **The cost** is none.
