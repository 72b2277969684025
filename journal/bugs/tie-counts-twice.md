# A noted tie counted twice in the clip

**How it showed.** In an independent test of the clients (G5), every site moved a tied tensor by a norm of 0.95, under a clip of 1. The saved step was 0.74 of that, with and without noise.

**The cause.** A site sent the update under both names, although the step makes the copy from its source.

**The fix.** The agent sets a copy's update to zero before it checks, blurs, clips or encodes the update.

**The test** is `test_a_noted_tie_counts_once_in_the_clip` in [`test_ties.py`](../../python/tests/test_ties.py).

**The cost.** None. A running study with a noted tie and a fixed clip takes larger steps after the upgrade.
