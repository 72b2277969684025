# Shorter polls, so that silent sites hold a round for seconds

**The problem.** A site that drops out keeps its poll open, and counts as online until that poll has run out. The hold was a twentieth of the time box, and up to 20 s.
So a round with one second of work took 26 s if its study had declared ten minutes. If the dropout's node froze or lost power, [it held the round for 74 s](hang-ups.md), and that node's healthy sites took up to 21 s to notice.

**The decision.** The hold follows what the site is doing, which the leader knows from the site's own polls.

| The site | Its hold, if the box allows a longer one | Why |
|---|---|---|
| Is not at work in a round | As before | Nobody waits for it, and only long polls show whether a firewall cuts silent connections. |
| Fetches or trains | A twentieth of the round's age, and at least 2 s | The wait for a dropout stays a twentieth of the round, whatever was declared. |
| Has trained | 2 s | Whatever it waits for, the round waits for too. It gives up a longer poll that is open. |

A silent node's sites get two of their own holds and 4 s. They used to get the time for a whole upload too, which a site does not need in order to poll another node. The round's deadline still gives that time back to sites that are online.
A site that has trained gets half of the hold that it gave up as a grace. So in a long round, a link that fails during an upload has as long to come back as before, on average.

[`dropouts_of_a_frozen_leader.toml`](../scenarios/dropouts_of_a_frozen_leader.toml) has 30 sites, six dropouts a round and a box of ten minutes. These are single runs on a busy machine.

| Seconds | A round without a fault | The round with the frozen leader | From the freeze to the version |
|---|--:|--:|--:|
| Before | 26.7 and 31.0 | 88.0 | 74.8 |
| With the shorter holds | 25.4 | 11.7 | 8.3 |
| And a new poll ends the wait for the one before | 7.7 and 7.7 | 11.4 | 8.1 |

**A wrong guess.** We expected the second row to gain in every round. But a node takes an answered poll for open until its hold is over, in case the answer was lost, and it did so even after the site's next poll had come. The poll that brings the invitation is a long one.

| Other options | Why not |
|---|---|
| Holds of 2 s for everybody | It is one line. But sites would no longer learn of a firewall that cuts idle connections, and their uploads would hang on those. |
| Heartbeats in every long poll | Sites would notice a frozen node as soon. The node would still not notice a silent site, and the firewall is hidden in the same way. |
| Wait less than 4 s after a poll | A site needs that long to move to another node. With boxes of a second or two, a silent site therefore still holds its round to the deadline. |

**The cost.** 300 sites that have trained send 150 polls a second. A site whose hold was over 2 s opens one more connection in each round. In a round that is much shorter than its box, a link that fails for over 6 s then lost the round where it had up to 24 s. [Heavy teams have that time again](#giving-the-time-back).

**What stays.** A dropout that was still training in a round over 400 s old is awaited for 44 s if its node freezes within those 20 s. For 44 s after all nodes have started, a leader of such a study still takes nobody for offline.
An upload at a frozen node waits there for as long as it had been sending, up to 10 s, and for two probes.

**The tests.** The deterministic script `dropout-of-a-frozen-node` demands the seal within 12 s, and it comes after 8. In three runs of real processes, twelve sites trained for about a minute, and nodes froze or were cut off from them when a few were still at work. Every version counted all twelve.

## Giving the time back

The closing rule already says what a site's records are worth: at an `inclusion` of 1, a third of the records is worth a third of the round. **A silent site at work now stays online for that long,** by its team's records and the round's age, and for at most the 24 s that it had in release 0.5.0.

In [`brief_outage.toml`](../scenarios/brief_outage.toml), nine sites train for 30 s in a box of ten minutes, and one link fails for 10 s during its upload. Before, the round closed without that team, and counted six sites. Now it counts all nine, and takes about 6 s longer. Those are single runs on a busy machine.

| Other options | Why not |
|---|---|
| Give every site half of the box's hold | A round with a light dropout would take about 17 s again in place of 7.7. |
| Measure the worth by the time box, as the closing rule does | The same, since 3% of ten minutes are already 18 s. |

**What stays.** A team with a twentieth of the records, or any team in a round of a few seconds, still has only 6 s. A heavy team that is gone for good now holds its round for up to 18 s longer.
A node that restarts at once and is then elected takes nobody for offline until it has served for two holds and 4 s, although its peers kept running. With a box of 100 s, that held a round for 15 s after the crash. It would need the peers to tell it when they last saw each site.
