# One way to fail over, and which of the agent's heuristics are needed

**The problem.** The site's agent and the client for operators and readers each had their own way to choose a node and to pause between tries. Their timers were
constants, so `--round-trip` did not reach them. The agent had also gained one rule for each bug, and nobody knew which rules were still needed.

## What is shared

`wardround_client::failover` has two types without I/O, and both callers use them. `Picker` holds the order of the nodes and the current one. `Backoff` gives the pauses.

The agent's pause used to be a 32nd of the time that the trouble had lasted. That is nearly the same as exponential backoff with a factor of 1.03, so the `backon` crate now
computes it. We use only its sequence of pauses. Its retry loop does not fit, since a failed try may change the node or renew the certificate.

The loops themselves stay apart. A command gives up after its patience, and an agent never does. An agent also has a long poll that tells it which node is alive.
The coordinator's calls to its peers were left as they are: they ask several nodes at once, or need a majority, and so do not pick one node.

The agent's timers are in `site/src/agent/timers.rs`, as multiples of the round trip. Those that depend on something else remain constants: a firewall's idle limit, the
wall clock, the longest pause, and the most that a slow machine is allowed.

## Removing each heuristic

Each rule was switched off alone, and the agent's 37 tests of failover, transfers, bounds and credentials were run. They run in virtual time, so a busy machine does not affect them.
Some rules had no test. Where we could state the harm of removing one, we first wrote that as a test, marked *new* here.

| Rule switched off | What got worse | Result |
|---|---|---|
| Pauses grow by 3%, and do not double | After a 30 s outage, the site is not back within 2 s | kept |
| Longer pauses after a refusal | A site that waits to be enrolled floods the audit log | kept |
| The timeout grows each time that it expires | A slow machine's upload test fails, and the site never settles on a node (*new*) | kept |
| The timeout leaves room for twice the last delay | A slow machine never settles on a node (*new*) | kept |
| A pause after a poll that is answered at once with no news | A lying node makes the site spin (*new*) | kept |
| Failback to the first choice of node | The site stays away from its node | kept |
| Failback is not taken for a failure | An upload leaves a healthy node | kept |
| A connection that carries nothing for 30 s is given up | A message is never sent again (*new*) | kept |
| A request with little at stake leaves with the poll, without a probe | A frozen node holds a message for 2.9 s, against under 1.5 s (*new*), and an upload for over 3 s | kept |
| Other requests probe their node before they leave it | Uploads leave healthy nodes | kept |
| The probe waits for 0.5 s of quiet | A request away from the polled node is probed though it is answered promptly (*new*, written after the others had passed) | kept |
| An upload waits as long again as it has spent | An upload that is making progress is abandoned | kept |
| A transfer that made progress tries the same node again | Broken transfers do not resume at their node | kept |
| An upload turns back after several nodes failed | Bytes are sent twice after the site's own link was down | kept |
| An upload turns back if much is at stake | The same, after a brief outage (*new*) | kept |
| An upload looks for a node with room | It waits at a full node (*new*) | kept |
| After a failure elsewhere, the polled node comes first | No test. `waiting_uploads` may be slower: see below | kept |
| A second try at the same node without progress ("credit") | Nothing | **removed** |
| A poll may be late by a quarter of its hold | Nothing | **removed** |

Two rules were kept without such a trial. `test_networks.py` waits for a site to learn its firewall's idle limit, so it cannot pass without that rule; the agent's own tests do.
Greeting the other nodes is a promise of [key rotation](key-rotation.md), and not a matter of speed.

The last three rules were then switched off together in four scenarios, side by side with a run that had them all. No run broke a promise, aborted a round or sent an accepted upload again.

| Median stall after a fault, s | With all rules | Without the three | Without "polled first" | Without the second try |
|---|---|---|---|---|
| `key_rotation` | 1.15 | 1.04 | | |
| `leader_deaths` | 1.06 | 1.06 | | |
| `frozen_nodes` | 2.15 | 1.97 | | |
| `waiting_uploads`, run by run | 3.17, 3.42, 3.65, 3.36 | 3.53, 3.81, 4.77, 3.48 | 4.83, 3.20 | 3.79, 3.34 |

**Wrong guess.** We had already deleted "polled first" when `waiting_uploads` came out slower in all four pairs of runs, so it was put back. The runs of single rules do not settle which rule is the cause.

**What a busy machine could not judge.** These were debug builds on 32 cores at a load of 270 to 740, so differences of a few tenths of a second may be noise. The quarter of a hold
mattered only when training takes over 80 s, which none of these scenarios does. The agent did not get shorter: nearly all of its rules turned out to be needed, and now have a test that says why.
