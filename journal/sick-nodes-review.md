# A review of sick nodes, and ten planted bugs

After [the rule for sick nodes](sick-nodes.md) and [the new checks](blind-spots.md) were built, an independent review invented further ways for one node to be sick, and planted ten bugs of its own.
Four of its thirteen faults stopped the study or cost rounds, and three of those are mended. **The tests caught only two of its ten bugs.** They now catch all ten.
Its verdicts on the fault tests that had changed are [the sixth check](changed-tests.md#the-sixth-check).

## Thirteen further faults

The simulator causes its faults through hooks inside a node, so it reaches only what somebody thought of hooking. `bench/sick_processes.py` runs the real `wardround node` in network namespaces, and uses the operating system's own means.
It has 20 sites with a quorum of 18, three readers, three replicas, and rounds of about a second. The targets are no gap of over 10 s between versions, no aborted round, and 80% of the usual rate.

Each cell is one run's longest gap and its rate, after the mends. Each fault lasted 60 s, and four runs shared an 8-core VM, with the programs that `make test` builds. The usual rate comes from 15 versions, so a rate is uncertain by some 15 points.
The promise checker did not judge these runs. The runs before the mends lasted 45 s on an overloaded machine, so only their stalls mean anything.

| Fault | Before the mends | Leader | Follower | What the node does now |
|---|---|---|---|---|
| Its `--validate` command hangs | **No version while it lasted** | 4.9 s, 92% | | It steps aside |
| That command is missing | **No version, and 9 rounds aborted** | 5.1 s, 93% | | It steps aside |
| Its `scratch` folder cannot be written, with `--validate` | **The same, on the leader** | 5.8 s, 87% | 1.5 s, 93% | A leader steps aside |
| Its link to the sites loses large packets | **17 s, and a round** | **31.5 s, 47%, a round** | **31.6 s, 47%, a round** | It says that it is ready |
| Its link to its peers loses large packets | 14 s once, on the overloaded machine | 5.2 s, 96% | 6.2 s, 93% | It steps aside |
| Nothing reads its standard error | It froze, and the others went on | 1.6 s, 108% | 1.5 s, 111% | It goes on working |
| Its `shares` folder cannot be written | It said that it was ready | 1.4 s, 97% | 1.4 s, 104% | It stops |
| Its `batches` folder cannot be written | | 2.1 s, 95% | 2.1 s, 94% | It stops |
| Its `models` folder cannot be written | | 2.0 s, 101% | 1.3 s, 101% | It stops |
| It can open no more files or sockets | | 2.4 s, 101% | 3.0 s, 100% | It stops |
| It is stopped for 0.5 s of every second | | 1.8 s, 89% | 1.9 s, 95% | The follower stepped aside |
| It is stopped for 0.8 s of every 3 s | | 2.0 s, 86% | 1.8 s, 83% | It stays |
| It is stopped for 90 ms of every 100 ms | | 2.5 s, **63%** | 2.1 s, **73%** | It was ready at the end |

With five replicas, the leader's two broken commands gave 4.9 s and 93%, and 5.3 s and 89%. The other faults were played with three replicas only, apart from one run that lost large packets between the leader and its peers (5.3 s, 94%).

### The validation command

Only the leader runs the command, and nothing measured it. A hang held the round for the command's limit of an hour. Any failure counted as a verdict on the model, so a program that was missing on one machine aborted every round and made honest sites sit out.

The command is now one more of the waits that the existing rule compares. A command that cannot be started is tried again, and counts as one that goes on, as a failed call to a peer does. The hard part is its allowance, because an honest command may take milliseconds or most of an hour.

| Allowance | Why not, or why |
|---|---|
| A fixed time, or a new option | Too short, it passes the lead round for ever. Too long, it mends nothing |
| What the peers need for the same model | Every node would have to run the command for every version |
| **Ten times the study's longest run on this node, counting runs that were broken off** | A command that has become slow everywhere costs a few handovers, gets ten times as long at each, and finishes |

Only the last was built. A node that has never run the command has no allowance, and an exit code such as 1 is still a verdict. [The architecture](../spec/architecture.md#a-node-that-half-works) states both limits.

### Two wrong guesses

We expected a blocked log and an unwritable `shares` folder to stop the study, and neither did. The node with the blocked log froze so completely that it looked dead, and the other's sites left it after an error.
Both are mended all the same. One log collector often serves all nodes, and in a test that stopped them all. And a node that stores no shares was a failure that nobody was told of, although the documents say that a failed write stops a node.

### What is not mended

**A path that begins to lose only large packets, between the sites and one node.** A site's polls still work there, so it trusts that node and waits 30 s for its other request. The rate was 47% over a minute, which is that one stall.
The site cannot tell this from a node that is busy. The kernel can, and `TCP_USER_TIMEOUT` would end such a connection sooner. But it also ends a connection whose receiver is merely not reading, which is how a full node holds uploads back. We did not try it.
It [has since been mended](sick-nodes.md#a-path-that-drops-large-packets) in another way.

**A node that runs for a tenth of the time** is the ten times slower node of [the earlier table](sick-nodes.md#what-it-costs-fault-by-fault), and costs as much.

## Ten planted bugs

The bugs were chosen from the product's code before its test suites were read. Each is one line, and all are in the coordinator. All ten were switched on together for the suites that run a node: the unit tests, `seeds`, `sim`, `alliance`, `floods` and `planted`.
Each failure was then traced to single bugs. Twelve of the Python suites, those that exercise the nodes most, were run with the eight that remained, and passed.

| Bug | Caught before by | Caught now by |
|---|---|---|
| 1. A file of shares that was fetched from a peer counts as being on disk | Nothing | 48 of 200 seeds |
| 2. Files of shares that an earlier boot left are never removed | Nothing | 34 of 100 seeds |
| 3. The count of open polls never falls, so in time every poll is held for 30 s | Nothing | 16 of 16 seeds |
| 4. A held poll is not checked again when its study starts without that site | Nothing | A test in `alliance/studies.rs` |
| 5. A node hears of its peers' online sites only for the first study | 3 of 300 seeds, and `alliance` | The same |
| 6. A site is sent on to a standby copy for ever, even if it cannot reach it | Nothing | A unit test that came with a change to that rule, during the review |
| 7. Nodes do not take a round's age and progress from their peers | Nothing | A test in `alliance/studies.rs` |
| 8. A node judges the uploads of a batch by its own clock | Nothing | Clippy |
| 9. A node that lags gives a receipt for an upload that was voided | Nothing | 5 of 500 seeds |
| 10. An old version is served without a check of its file | `alliance` | The same |

These are the classes that got through.

- **A leak breaks no promise in a short run** (2 and 3). After the last round of a seed, no node may now hold an upload, a standby copy, a batch, a file of shares or an open poll.
  This found a real bug in 5 of 900 seeds: a file of shares that arrived after a study's last round stayed on disk. It is mended, and seeds 0 to 1199 pass.
- **A checker excused too much** (1 and 9). A disk that had ever been lost was excused for good, and is now excused only until its node is ready. A receipt only had to name an acceptance, and must now name one that still stood.
- **The code had two clocks to choose from** (8). Clippy now forbids the coordinator to read its own machine's, except in the two places that report it.
- **A part was tested, and the line that uses it was not** (4, 6 and 7). These three have a test each, and the class is still open. The seeds' uploads are too small for standby copies, and no seed checks when a round closes.

The figure of two in ten is not a sample of all bugs, because these were aimed at the lines that join parts together.
