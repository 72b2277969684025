# One bad link between two followers stopped a study

**How it showed.** An independent review ran real processes, and had the link between two followers drop every packet of 1,024 bytes or more. The quorum needed all 20 sites.
The round took 21 s in place of 2.3 s, and no version followed in the next 29 s. That happened with three replicas and with five, and every node said that it was ready.

**The cause.** A node copies its batches and its files of shares to the next replicas by id, and passed one over only if it gave no reports or had [stepped aside](../sick-nodes.md).
Small reports still crossed this link. And neither follower stepped aside, rightly, since each had good links to a majority. So every copy was first sent over the bad link, and went elsewhere only when it had stalled for 10 s.

**The fix** is in [`spread.rs`](../../crates/apps/coordinator/src/peers/spread.rs). A node already times its calls to each peer, and some of those have full packets. If they have got nowhere for 3 s, it calls that peer last and does not count on it.
It does so only while enough of its other links are prompt, since further copies would not help a node whose own link is full. The longest gap between versions was 4.5 s in nine runs.

**The test** is `copies_go_round_a_link_that_carries_only_reports`, in the same file.

**The cost.** A copy that is under way on such a link is made a second time, to another peer.

**What stays.** A new model is still relayed over the bad link. The node that misses it fetches it from a peer, and these rounds were hardly slower for that. We did not try this fault with a model of more than 300,000 weights, or with uploads that are slow enough for standby copies.

**A second independent review** found no fault on real processes. With such links among three and five replicas it killed a minority, and no round was aborted or held up. When the bad link was the only one left, the study went on within 2 s of its repair.
It also filled links of 2 to 8 Mbit/s, with queues of 0.1 to 5 s and a model of 300,000 weights. Over six pairs of runs, the nodes sent each other 658 MB with the fix and 650 MB without it.
With 2 Mbit/s and queues of 5 s, one node of three stepped aside once, for about 7 s, both with the fix and without it.
