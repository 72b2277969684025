# The replicas agree on the time

## The problem

An independent review set the clock of one leader of five a day ahead for 20 s. The node renewed its own certificate and those of its hospitals with that date. When the clock was put right,
those certificates were not yet valid, and their holders counted as strangers, who may not renew. The node and 3 of 12 hospitals stayed shut out, and the study stopped.
A follower that was 13 hours ahead for 5 s was enough. One clock could also end a membership, or the signed deadline after which [the retry rule](retry-rule.md) exposes a site.

Our tests had missed it because no simulated world had both wrong clocks and the renewal of certificates.

## The options

Only the last was built. The others were judged by reasoning.

| Option | Why not, or why |
|---|---|
| Refuse to store a certificate from the future, as the review advised | The node that issues it has the wrong clock, and sees nothing wrong with it. It would also leave memberships and deadlines to one clock |
| Go by the leader's clock, through the log | That is still one clock |
| Stop a node whose clock differs from its peers', as CockroachDB does | It spends the one failure that three replicas can spare, on a node that can do all its work |
| **Go by the time of a majority, as TigerBeetle does, and let a wrongly dated certificate be renewed** | One wrong clock costs nothing. If most are wrong, the harm ends when they are put right |

## What was built

Each report between nodes, five times a second, carries the sender's clock. A node counts the agreed time on its monotonic clock, which nobody can set, and moves the count only when a majority
say that it is early or that it is late (`identity/src/clock.rs`). A plain median of those that answer would not do: with one of three dead and one wrong, it has two values to choose from.
A node's own clock is used while it is within 2 s of the agreed time, because what it hears from peers is late by the network's delay.

Four more rules make the harm end when most clocks were wrong:

- A certificate from the future is treated like an expired one. Its holder is known, may do nothing but renew, and does so at once.
- Nodes do not judge the dates of each other's certificates. Each issues its own, so the dates prove nothing, and nodes whose clocks differ must talk in order to agree.
- Nodes judge each other's memberships by the earlier of the agreed time and their own clock. Otherwise, after all were years ahead, none could tell another that the clocks are right again.
- An agent stops for an ended membership only if its own clock agrees.

## What remains

A majority of clocks that are ahead together can still end the retry deadline early, and [the threat model](../docs/threat-model.md) says so. Replicas that take their time from one server can be wrong together.

## Tests

[On separate machines](sick-nodes.md#on-separate-machines), one clock that was a day off for 120 s cost no round and no election. After all clocks had been 25 hours ahead for 10 s, the next version came 2.4 s after they were put right.

`scenarios/wrong_clocks.toml` shifts one clock and then all of them, by a day and by two years, also across restarts, in a study that needs every site. The promise checker's rule `one_log.dated` checks the time of every audit line.
