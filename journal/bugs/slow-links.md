# A slow link stopped a transfer for good

**How it showed** (H3). Below about 17 Mbit/s between two nodes, a round of a large model saved nothing in ten minutes. `study start` failed in the same way below 1 MiB/s.

**The cause.** Each of these transfers had a limit on its whole time, and then started again from its first byte. Raft's entries and snapshots had such a limit too, and so had `cluster backup` and `cluster archive`.

**The fix.** Between nodes, the limit now runs from the last piece that the connection took ([`StallTimer`](../../crates/io/net/src/stall.rs)).
One peer with a slow link, or an aggregator that reads slowly on purpose, could then hold a round for long. So after 30 s a node also sends to another peer, and leaves the first transfer running.

A command cannot see the transfers that its node makes for it. So the node sends it [heartbeats](../../crates/apps/coordinator/src/api/heartbeats.rs) while it waits for one, and the command gives up only on silence.
Each such transfer fails by itself if it stalls, and one that keeps breaking and starting again does not count as moving. Only requests that move a model accept heartbeats, so a stolen node cannot use them to hold up its own revocation.

The relay of a new model down the chain of nodes keeps its limit. Nothing depends on it, since a node that it does not reach fetches the model.

**The tests** are in [`test_slow_links.py`](../../python/tests/test_slow_links.py), for the operator's link and for those between nodes, and beside the code in `stall.rs`. With the fix, the review's case of 10 million parameters over links of 10 Mbit/s saved a version within its ten minutes.

**The cost.** Where all links are slow, a transfer that takes more than 30 s is made to one peer more than is needed. A client may be answered with 202, but only if it asks for heartbeats.

**An independent review** limited every connection to a node to 200 kB/s, with a model of 4 MB, and killed a replica in the middle of `study start`. The command succeeded, and a version was saved with no round aborted. The test of the operator's link fails without heartbeats. It did not try Raft's snapshots over a slow link.
