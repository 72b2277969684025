# When a round is given up

**The problem.** Every abort costs all sites their training, and the leader got it wrong in both directions. An independent review saw a round wait out its whole patience after too many holders had
lost their keys, which at real speed is 15 minutes for nothing. And when half the sites were offline for 25 s after the seal, the round was aborted after 15 s, although no new round could start until they were back.

**At once, if the round cannot finish.** A site that has lost its secrets already said so, by withdrawing as `keys_lost`. The ledger ignored that from a site that was counted or had withdrawn before, since it thought only of uploads.
It now notes it. A holder can never answer if it has said so, was revoked, convicted or given a new key, or if its membership has ended. When the others are too few, the round is aborted in whatever stage it is.
So is a round that could not meet the window rule even if all its remaining sites uploaded. A holder that lies about its keys gains nothing that it could not get by keeping silent.

**Otherwise, only when a new round could do better.** The options were:

| Option | What happens |
|---|---|
| A fixed deadline (what we had) | An outage longer than the patience costs the round. |
| No deadline while fewer than a quorum are online | The round can wait for ever. A site may be gone for good, a lower quorum takes effect only between rounds, and a dropout in a scenario returns only when its attempt ends. `small_consortium.toml` would hang the first time that three of its twelve sites dropped out. |
| The same, up to a limit | Each such round of `small_consortium.toml` would wait 105 s instead of 15 s. It has two, in a study whose ideal time is 98 s. |
| The same, up to a limit, and before the seal only if half of all sites are offline | Chosen. |

In an outage the deadline stands still, and it goes on from where it was when the sites return. If it began again instead, links that keep breaking would let holders withhold their shares for ever.

The choice has a price. A small study that loses a few sites before the seal still aborts after the ordinary patience, although it cannot start a new round either. The leader cannot tell whether those sites are coming back.

**The limit** is six times the expected training time, and at least 90 s. That is an hour for rounds of ten minutes. The first guess was twelve times the patience, which is the same hour but at least 180 s.
Two of 120 random worlds (`--any 21022` and `21119`) keep about half their sites silent until the attempt ends. They waited 195 s each time, to save a round of under a second, and the second ran into its stall limit.
With a limit that follows what an abort would waste, they take 114 s and 261 s and pass. A world that does this often enough can still run into its limit.
