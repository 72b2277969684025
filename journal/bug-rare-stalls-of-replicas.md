# Rare stalls of a majority that runs

**These bugs are open** (K66, K68). They cost time, and never a result. We have tried nothing new. `test_a_replica_rejoins_after_all_its_peers_were_replaced` shows the last one, and is expected to fail. No test shows the others.

| The stall | Why it stays |
|---|---|
| Among five replicas no three all reach each other, as when four reach only the fifth. The log goes on, but [rounds may wait](sickness-rules.md). | Batches and models go straight from node to node, and would need a relay. |
| A link's queues exceed three seconds, so the log stops. | Raft shares the link with uploads, and would need a port and a priority of its own. |
| After a power cut, a replica copies every version that it missed before it votes. | It cannot know that its disk is not old. Voting sooner could lose a version. |
| A replica [waits inside a snapshot](bug-snapshot-blocks-vote.md) for audit lines that turned out wrong, just as the leader dies. | It takes two faulty nodes, and ends when the leader is back. |
| A replica was away while all its peers were replaced. | It knows no address of the cluster, until its kit gets the present `cluster.toml`. It cannot take a caller's word for them, since a kit that never joined could then replace its log. |
