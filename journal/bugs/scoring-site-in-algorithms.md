# A site that only scores stopped SCAFFOLD at every other site

**Who found it.** An independent test of the clients (ZB3).

**How it showed.** A shown site added zeros to every sum, as the manual asks. After version 1, all other trainers raised an error that two sites had the same number.

**The cause.** Each site passes the shared control on, so the total was divided by `pooled.sites`. That also counts the site that only scores. The regressions divided the start of their last step in the same way.

**The fix.** The terms of both have another sum, `contributors`, to which each site that runs the algorithm adds 1. A SCAFFOLD study with the terms of 0.4.0 lacks it, and its error now names this cause too.

**The test** is `test_scaffold_reaches_the_optimum_beside_a_site_that_only_scores`.

**The cost** is one more number in each upload.
