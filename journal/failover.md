# One way to fail over, and which of the agent's heuristics are needed

**The problem.** The site's agent and the client for operators and readers each had their own way to choose a node and to pause between tries. Their timers were
constants, so `--round-trip` did not reach them. The agent had also gained one rule for each bug, and nobody knew which rules were still needed.

## What is shared

`wardround_client::failover` has two types without I/O, and both callers use them. `Picker` holds the order of the nodes and the current one. `Backoff` gives the pauses.

The agent's pause used to be a 32nd of the time that the trouble had lasted. That is nearly the same as exponential backoff with a factor of 1.03, so the `backon` crate now
computes it. We use only its sequence of pauses. Its retry loop does not fit, since a failed try may change the node or renew the certificate.

The loops themselves stay apart. A command gives up after its patience, and an agent never does. An agent also has a long poll that tells it which node is alive.
The coordinator's calls to its peers were left as they are: they ask several nodes at once, or need a majority, and so do not pick one node.

The agent's timers were then in a file of their own, as multiples of the round trip. Those that depend on something else remain constants: a firewall's idle limit, the
wall clock, the longest pause, and the most that a slow machine is allowed.

The sections above describe the first step. [The last section](#one-client-after-all) tells why the two loops became one.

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
| A request with little at stake leaves with the poll, without a probe | A frozen node holds a message for 2.9 s, against under 1.5 s (*new*), and an upload for over 3 s | kept, and [later widened](slowest-versions.md) |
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

## One client after all

**The problem.** A review counted only 134 shared lines, beside 941 in the agent's `network` folder. The client of commands still had its own list of nodes, retry loop, renewal and way to learn addresses.
That hid a fault. It stored new addresses for the kit's next use, and never used them itself. So a dashboard that stayed open lost the cluster once its first nodes had been replaced.
The test `a_client_that_is_kept_open_outlasts_the_replacement_of_every_node` failed on the old code.

| Option | Why, or why not |
|---|---|
| Give every caller a long poll and the agent's background tasks | Only sites may poll, and a command lives for a second or two. |
| Have the agent use time limits, as commands do | The table above shows what each of the agent's rules buys. An upload of minutes has no good time limit. |
| **One list of nodes and one route, with two ways to tell that a node is dead** | The callers differ only in that, and in whether they ever give up. |

Only the last was built. The agent's folder moved to [`client/src/failover`](../crates/io/client/src/failover/mod.rs), and `Client` lost its own versions.
Both now choose a node, pause, renew and learn of new nodes by the same code. The product grew by 79 lines, so the gain is one mechanism in place of two, and not length.

`Client` has no background task. It asks for the list of nodes after an answer, at most every ten seconds, and after each pass in which no node served it.
It does not fail back by a timer as a site does. Each request for the status goes to all nodes, and later requests start at the node that knew best.

**Wrong guess.** At first it waited ten seconds after any request for the list. But a removed node's list is as old as its removal, so the client could miss a node that had joined since. The new test caught that on a busy machine.

These runs used `wardround-sim sim scenarios/NAME.toml` on one 8-core VM, with release builds that differed only by this change, and before that last mend. No run broke a promise, aborted a round or sent an accepted upload again.

| Scenario | Whole run before, s | After | Median stall after a fault before, s | After |
|---|---|---|---|---|
| `leader_deaths` | 86.4 | 86.3 | 0.96 | 0.99 |
| `frozen_nodes`, twice | 73.9, 71.2 | 79.9, 69.6 | 1.17, 1.14 | 1.20, 1.21 |
| `sick_links` | 16.6 | 16.2 | 1.78 | 1.88 |
| `blinking_links` | 163.9 | 164.1 | no faults of nodes | |

We ran `frozen_nodes` a second time, in the other order, because the first pair differed by 6 s in rounds with and without a fault. The median stalls are 0.03 to 0.10 s longer in all four pairs.
So few runs cannot tell whether that is noise. The agent's decisions did not change, but the simulator's own operator uses `Client`. Seeds 0 to 799 pass.
