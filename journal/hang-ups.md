# A dead node's sites move at once, so its dropouts are not awaited

**The problem.** In a round of 300 sites, the leader was killed at second 85. The last upload was accepted at 119 s, and the seal came at 160 s (SP-3). Only sites that had dropped out still owed uploads.

**The cause.** A site that goes silent keeps its poll open, so its node names it as online for up to 20 s more. If the node fails meanwhile, all the sites that it named last get the time to move, which is 74 s with a box of ten minutes. 85 and 74 make 159.
That time is for a frozen node, whose sites notice nothing until their polls run out. The finding named two rules that could have held the round. It was this one, since the box had not ended.

**The decision.** When a process dies, its kernel closes its connections, and every site that is alive moves at once. The other nodes see the same thing: their next request for a report fails promptly, on a connection that was open, or is answered by a new process. Such a node's sites now count as online for 5.5 s, and a little longer in a large study.
They still get the full time while any peer is silent, since they may have moved to that one.

[`dropouts_of_a_dead_leader.toml`](../scenarios/dropouts_of_a_dead_leader.toml) has 30 sites, six dropouts a round and the same box. These are single runs.

| | A round without a failure | The round with the leader's death | From the death to the version |
|---|--:|--:|--:|
| 0.5.0 | 26.7 s | 82.0 s | 74.3 s |
| Now | 25.9 and 25.8 s | 25.6 s | 17.2 s |

No round was aborted, and the death repeated no training. The 26 s are the usual wait for a dropout's poll.

| Other options | Why not |
|---|---|
| Report when each site's poll is due, and wait only until then | It would help beside a frozen node too. But a site may renew its poll just after the node's last report, and would then lose its round. |
| Stop waiting once most of the node's sites have arrived elsewhere | Polls tend to end together, so most can arrive early from a frozen node too. |
| Shorten the time for every failure | Sites of a frozen node need it. |

**What stays.** If a leader freezes or its machine loses power, a dropout among its sites still holds the round for those 74 s. A site that needs over 5.5 s to reach another node counts as offline until it has. It loses the round only if all others finish meanwhile.

Our first rule looked only for the error. The simulation then restarted a node within 0.3 s, between two reports, and the round waited as before.

**The tests.** The deterministic script `dropout-of-a-dead-node` demands the seal within 10 s. It took 5.6 s, and without the rule the round waited until the site came back. `only_the_sites_of_a_peer_that_has_hung_up_must_move_at_once` shows that a frozen node's sites keep their time.
