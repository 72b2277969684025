# Model checking the recovery gate

**The problem.** The gate's safety rested on an argument and on scripted tests, and random tests had caught only three of ten bugs planted in it ([the recovery gate](recovery-gate.md)).
Nothing showed that a vote from a voter's earlier life is handled, or that the runbook's list of waits is complete.
An earlier experiment with Stateright checked a copy of the gate's logic with five voters and one restart. It took 2.4 million states, and gave no verdict for two restarts.

[The document](../crates/io/replica/src/recovery/model/README.md) has the properties, the bounds and what is left out.

## Options

| Option | Verdict |
|---|---|
| A specification in TLA+, or a copy in Rust | Not built. A copy can drift from the product, as the first deterministic simulation did. |
| The whole replica, with `openraft`, under the checker | Not built. Its state is spread over tasks, and cannot be copied or hashed. |
| The real `Survey`, `Lives` and `Tally` as the checker's state | Not built. They hold maps and instants, and symmetry reduction would have to renumber the voters inside them. |
| Plain data as the state, and the real values built from it for each step | Chosen. It tries about 400,000 steps a second on one core. |

The product changed in two places. `Standing` moved out of the asynchronous gate into a file of its own, and the handling of a reply moved from `Link::call` into `Known::accept_reply`.

## Making five voters fit

The first search of five voters with a leader, one more election and one restart passed 1.5 million states at depth 10, and was stopped. These steps made the bounds reachable:

- States that differ only in the numbering of voters share a hash. This was there from the start, and its gain was not measured.
- A leader forgets its votes, which it no longer needs. That search then ended at 957,341 states.
- The first property looks one election ahead: it asks the real gate whether a voter that lacks a committed entry could win. So two restarts, which is the real claim for five voters,
  need no second election to be played out. That search ends at 1.7 million states.

## What it found

It found no run that loses a committed entry or gives a term two leaders.

The runbook's list of waits was incomplete. It spoke only of restarts that come after a replica is gone, but the cluster also waits in two cases in which Raft runs on a majority:

1. A replica restarts, and hears of an entry that only one peer holds. That peer is then lost for good. The replica cannot tell whether the entry was committed with its own forgotten help, so it must not vote.
   This was noticed while the property was being written, and the searches now require such a state to be reached.
2. A replica of five restarts twice. Only one peer hears of the first start, and the second draws a lower life without hearing that peer. Two others are then lost for good.
   When the replica learns of the higher life it must announce a new one, and too few are left to hear it. The checker found this one.

Both waits are safe, and the runbook now lists them. `wardround status` does not name either, because it asks only which nodes have yet to start Raft. That was [mended later](bugs/first-bugs.md#a-wait-that-safety-did-not-need), and the second wait is gone.

## Planted bugs

Each is a fail point in the product's code. The steps are those of one run's counterexample. With two threads it is not always the shortest.

| Bug | Voters | Broken property | Steps |
|---|---|---|---|
| One answer too few is enough | 3 | An entry is lost | 6 |
| A voter votes below its floor | 3 | An entry is lost | 7 |
| A voter stands below its floor | 3 | An entry is lost | 7 |
| The term that was heard is not entered | 3 | A term has two leaders | 8 |
| The floor never falls | 3 | A wait that is not listed | 10 |
| Every peer must answer | 5 | A wait that is not listed | 5 |
| A restarted voter's acknowledgement still counts | 5 | An entry is lost | 7 |
| The same bug, with its vote | 5 | A term has two leaders | 11 |
| A delayed reply from an earlier life counts | 5 | An entry is lost | 8 |
| Peers that have not caught up count in full | 5 | An entry is lost | 9 |
| An empty log counts like any other | 3 | A listed wait does not happen | 4 |
| A witness is believed for any disk | 3 | An entry is lost | 6 |
| A farewell is believed for any disk | 3 | An entry is lost | 5 |
| A proof counts although a later process has run | 3 | An entry is lost | 8 |
| A witness counts without the peer that has its farewell | 3 | An entry is lost | 8 |
| A witness needs a majority that has caught up, although all have answered | 3 | A wait that is not listed | 9 |
| A witness counts with the answers of any majority | 4 | An entry is lost | 20 |
| A voter without a proof relies on a witness that is not confirmed | 4 | An entry is lost | 20 |

## Wrong guesses

- The first property at first demanded an entry of every leader after the entry's own term. The checker answered with the case of figure 8 in the Raft paper, in which an old entry is committed by a later leader. The term of the commit is what counts.
- The third property at first asked only whether a leader can commit. It missed the bug in which every peer must answer, since four voters of five commit without the fifth. It now also demands that every remaining voter catches up.
- That demand then failed on the correct gate, because the fault-free ending let the last voter pass the gate and never sent it the log. The ending now does.
- The model's stand-in for the random step between lives could land below the life that it was meant to pass. A counterexample showed it.
- The bug in which the floor never falls needs three restarts. With two, the other voters commit without the one that is stuck, and it catches up from them.

## The searches of release 0.4.0

A restart can be onto the voter's own disk, an empty one, or any old copy. Any request or reply can be lost, and a request can be repeated or arrive at any time while its sender is still asking.
A *delayed* message is a reply that arrives at any later time, or a request that arrives after its sender has moved on or restarted.
Each search runs to its end. It fails if it reaches its limit on steps, and it has no limit on time. States that differ only in how the voters are numbered count as one.

| Voters | Begins with a leader | Elections after that | Restarts | Delayed messages | States | Runs in |
|---|---|---|---|---|---|---|
| 3 | no | 3 | 1 | 0 | 327,064 | `make test` |
| 3 | no | 2 | 2 | 0 | 885,525 | `make test` |
| 3 | no | 2 | 1 | 1 | 340,256 | `make test` |
| 3 | yes | 0 | 2 | 1 | 232,809 | `make test` |
| 3 | yes | 0 | 3 | 0 | 411,136 | `make test` |
| 5 | no | 1 | 1 | 0 | 36,359 | `make test` |
| 5 | yes | 0 | 1 | 1 | 105,976 | `make test` |
| 5 | yes | 0 | 2 | 0 | 3,773,248 | `make test` |
| 3 | yes | 1 | 2 | 1 | over 5 million | `--ignored` |
| 3 | yes | 1 | 3 | 0 | over 5 million | `--ignored` |
| 5 | yes | 1 | 1 | 0 | over 1 million | `--ignored` |
| 5 | no | 2 | 1 | 0 | over 1 million | `--ignored`, without the third property |

In those searches no restart has a proof of its disk. In the next ones a process may leave [a witness or a farewell](../docs/runbook.md#when-restarted-replicas-wait-for-an-operator), and the next one may or may not find the witness.
One that is not found stays, as on a machine that the voter has left and may come back to. A start keeps the incarnations on its disk, and takes its second round of probes. They check the first two properties,
and that each kind of proof lets a voter start while a peer has not heard of it.

| Voters | Begins with a leader | Elections after that | Restarts | States |
|---|---|---|---|---|
| 3 | no | 2 | 1 | 289,757 |
| 3 | yes | 0 | 2 | 1,179,071 |
| 5 | yes | 0 | 1 | 283,313 |

These run in `make test`. A search with three restarts found nothing in 25 minutes on a busy machine, and did not end.

To reach further, the last searches follow a *plot*, which fixes the kind of each restart. The checker still tries every voter and every moment for them. They all begin with a leader, and have no further election.
A voter that *moves* goes on with its disk on another machine. One that *moves back* starts on the old disk and the witness that it left behind. Restarts that are joined by "and" happen at the same moment.

| Voters | Plot | States | Runs in |
|---|---|---|---|
| 3 | A loss of power, then a wiped disk, then a crash | 34,861 | `make test`, with the third property and nobody gone |
| 3 | A crash, then a loss of power, then a wiped disk | 75,666 | The same |
| 4 | A loss of power and a wiped disk and a crash | 299,379 | The same |
| 3 | A move, then a move back and two losses of power | 20,164 | `make test` |
| 4 | A move, then a move back and an old or empty disk | 514,884 | `make test` |
| 4 | The same, and a loss of power | 4,531,810 | `--ignored` |
| 4 | The same, and a crash in place of the loss of power | 3,921,082 | `--ignored` |
| 5 | A move, then a move back and a wiped disk | 2,197,730 | `--ignored` |
