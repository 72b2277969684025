# A slow link stops a transfer for good

**This bug is open.**

**How it shows.** An independent review found it (H3). Below about 17 Mbit/s between two nodes, a round of a large model saved nothing in ten minutes. `study start` fails in the same way below 1 MiB/s.

**The cause.** Each of these transfers has a limit on its whole time, and then starts again from its first byte.

**The planned fix.** Limit the time without progress instead.

**The test.** `test_a_first_model_gets_through_a_slow_link_that_keeps_moving` in [`test_open_nodes.py`](../python/tests/test_open_nodes.py), for the operator's link and for those between nodes. It passes with a trial of the fix.
