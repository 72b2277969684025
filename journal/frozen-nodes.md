# What a frozen node costs

**The problem.** A leader that was paused or cut off stalled a full-size round for 3 to 4.7 s, and one that was killed for 1.1 s. The target is 3 s.
A dead node resets its connections, and a frozen one says nothing. Every figure here is from a machine that was very busy: a load of 100 to 500 on 32 cores.

## Where the time went

We laid each request of a run's record beside its fault.

1. **The two figures were of different moments.** The 1.1 s is a death among uploads, which ends with the next acceptance. A pause there cost 1.1 s too. After the seal, the next step is the saved
   version, so the stall includes the whole unmasking, by two nodes and from the start.
2. **Sites left the frozen node after 2 s:** a poll's hold of 1 s, and 1 s of slack. The election was over at 1.1 s, but a third of the holders were stuck, and the threshold often needed some of them.
3. **Healthy nodes sent sites to the frozen one.** A poll that ended during the election was told "no majority". Half of those sites tried the frozen node next, and left it after 3.1 to 3.5 s.
4. **A cut-off node kept its polls** until their hold ran out, again after 2 s.
5. **A node rested after a batch** for as long as that batch had taken, an election included. So some uploads waited for the failure twice.

Peers' copies and ranges wait for a silent node for 1 to 1.2 s, side by side with the election, and added nothing to it.

## What changed

- The shortest hold is 0.4 s. Studies that train for 20 s or more poll as before. The slack stays, since it is what keeps sites in place on a busy machine.
- A poll that ends during an election waits up to 0.7 s for its outcome.
- A node that is out of touch and hears too few replicas turns polls away at once. Uploads get their 1.5 s as before, since their bytes are at stake.
- The rest after a batch is the shorter of the last two batches' times.

No timeout of Raft changed. Each run below had one election for each fault of a leader, and no other.

| When sites had left the node, s | Before: median, 99th percentile | After |
|---|---|---|
| 100 invited, 2M parameters: paused | 1.97, 2.42 | 1.40, 1.58 |
| the same, cut off | 1.96, 2.67 | 1.38, 1.48 |
| 300 invited, 20M parameters: paused | 1.77, 3.13 | 1.22, 1.50 |
| Sites sent away by a healthy node, in those runs | 131 | 0 |

`wardround sim scenarios/frozen_nodes.toml`, one run, in which a clean round took 2 s. The figures are `stalled_s`; the aggregator's are from two faults each in a like run with one aggregator.

| | `uploads:N` | `unmasking` | `before_saved` |
|---|---|---|---|
| Leader killed | 1.1 | 1.3 | 1.4 |
| Leader paused | 1.0 | 1.3 | 1.3 |
| Leader cut off | 1.0 | 1.4 | 1.4 |
| Follower paused | 0.1 | 1.2 | 1.5 |
| Aggregator paused | 0.1, 0.7 | 1.3, 1.3 | 1.7, 1.4 |

**At full size the load decided the figure,** so the target is not shown to hold. From the fault to the saved version took 1.8 and 1.8 s for a paused leader, 1.7 s for a paused follower and 2.0 s for a
cut-off leader while rounds were quick. In the same run, when they were slow, it took 4.3 s for a cut-off leader, 4.5 s for a paused follower, and 5.8 s for a leader that was *killed*.

**Versions an hour** rose by less than the noise: the scenario took 123 s before and 119 s after, run side by side, before the last change. The gain is about 0.6 s for each such fault.

## Not done

- **Giving a silent peer's range or copy to another before its second is up.** It would save about 0.6 s of a paused follower's 1.2, and double the work on exactly the machines that are too busy to answer.
- **Holding uploads through a lost majority.** With 4 Mbit/s links, a majority frozen for 3 s made most sites start over: that round carried 208 and 264 MB before these changes and 239 and 302 MB after,
  against 120 MB in a clean one. A paused leader alone cost 144 MB before, and 136 to 144 after. A node cannot tell a short outage from being cut off for good.
