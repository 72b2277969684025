# Counting the rules on sick nodes

**The problem.** [One fix](bugs/three-late-replicas.md) had made the system weaker: followers that could not hear the leader no longer stepped aside. It also let one prompt peer be evidence enough against a node's links, so that a majority could step aside, which release 0.3.0 promised would never happen. We also wanted fewer rules than release 0.3.0 had.

**What changed.**

- The time for which a node has been out of touch with any leader counts as a lag of its links. During an election no node is prompt, so nobody steps aside for that.
- So a follower that cannot hear the leader steps aside even if it misses no entry, which release 0.3.0 did not manage. That made [the shorter wait for an upload at a node that is not ready](bugs/sick-leader-holds-a-round.md) needless, and it is gone.
- A node takes its peers' word for the majority's lag again. Without that, two slow nodes of five that each miss a prompt one excuse each other. It now always does, where release 0.3.0 asked whether it heard every peer.
- One prompt peer is no longer evidence, so again only a minority steps aside. Instead, a leader whose broken links leave no prompt majority hands over to a prompt peer with more links. Among five replicas, that finds a good leader whenever three can all reach each other. If no three can, as when four reach only the fifth, the study may wait, as in release 0.3.0.
- [A node that has just been paused](bugs/upload-sent-again-under-load.md#a-healthy-node-stepped-aside-for-its-peers-pauses) does not count as working.

**The count.** A rule here is a condition of its own by which a node that half works is found, or is got round.

| Rules | 0.3.0 | Now |
|---|--:|--:|
| Waits that are measured: links with a majority, calls with the leader, disk, log, threads and validation | 6 | 6 |
| The same for contact with a leader, a thin link and a full disk | 0 | 3 |
| The verdict: ten times a majority's lag, the peers' word, three seconds, the excuse of many sites, and coming back when needed | 5 | 5 |
| A leader that lacks links hands over | 1 | 1 |
| A paused node is no measure for others | 0 | 1 |
| The lead: its renewal, and a better validator | 2 | 2 |
| Getting round a node that does not step aside: copies avoid a bad link, padded polls, and fresh reports after a pause | 3 | 3 |
| The shorter wait for a node that is not ready | 1 | 0 |
| All | 18 | 21 |

**The aim of fewer rules is missed.** Three of the four new ones deal with faults that release 0.3.0 did not handle, and the fourth replaces a rule. We looked for more to remove, by reading:

- The log's lag overlaps with the loss of contact, but only it shows a node that hears the leader and cannot apply entries.
- The calls with the leader do too, but only they show a follower that gets heartbeats and cannot propose.
- One prompt peer as the evidence for every lag would replace the peers' word and the handover. But two slow disks of three would then both step aside, and leave all the sites to one node while every commit still waits for one of them.

## Changed tests

| Test | Change |
|---|---|
| `a_node_that_hears_only_the_leader_believes_what_that_says_of_the_majority` and `two_late_nodes_of_five_that_miss_a_prompt_one_do_not_excuse_each_other` | They are back, word for word as in release 0.3.0. |
| Their replacements, `a_node_without_links_to_a_majority_is_late_if_the_one_peer_that_it_hears_has_them` and `two_nodes_of_five_without_links_to_a_majority_do_not_excuse_each_other` | They went with their rule. The scripts `lonely-follower` and `uncallable-leader` guard the same progress, and the first now also demands that no three nodes are aside. |
| `followers_that_cannot_hear_the_leader_step_aside` | It is new, and demands that case of real nodes in the simulation. Without the loss of contact and the peers' word, the two followers stepped aside in no seed of four. |
| `an_upload_does_not_wait_at_a_node_that_is_cut_off_from_the_leader_and_does_not_step_aside` | Only its name has changed, and now ends in `misses_no_entry`. |
| The script `restart-in-a-refill` | Seed 0 failed, and the script was wrong. It keeps a node from fetching models, but the end of the storm lifted that cut for one step. The node fetched its models in those 20 ms, and rightly voted. A script now renews its fault in the same step. The seeds, times and assertions are the same. |

**A second reader** found these as strict. The two old tests are the same as in release 0.3.0. The scripts' one more call is the one that every step makes, so it can only keep a fault up, and it removes no check.
