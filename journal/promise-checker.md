# The promise checker

**The problem.** Tests that are written beside the code share its mistakes, and a right average says nothing of what clients were told on the way.
So [the promises](../spec/promises.md) were listed from the documents alone, and `testing/checker` was written before its author had read the ledger or the
coordinator. It depends on no wardround crate: it has its own types, its own RFC 6962 tree, and its own encoding of what is signed.

## Choices

None of these was a race between measured options.

- **Rules over the record, not a search for a linearization.** The audit log already claims an order, and each verdict names its line. It is enough to check
  that the claimed order is legal and bears out what each client was told. For `failover.toml` (82,752 entries, 3,041 audit lines) that took 1.3 s
  (`wardround sim --check`, debug build, load average 170 on 32 cores).
- **Q and the root come from the record.** Taken from the log, they would let a coordinator choose its own test.
- **A reader that pries.** Ordinary readers fetch only what a node has announced, so they could never see a model that is served too early. One more reader for each
  replica keeps asking for the next version.
- **No majority means both proposed and seen in one outage.** A line that is only seen in an outage may have been decided before it.
- **The retry rule is worked modulo a prime**, by residues of unit vectors, where the system uses big integers.

## Doctored records

`cargo test -p wardround-checker` builds an honest run of three rounds with real signatures, which breaks no rule. Each of the 48 rules then has a
change to that run which must break it: a site counted twice, a fork, a withdrawn version, a missing refusal, a log rewritten and signed afresh, and so on.

## Planted bugs

At first each bug was a patch. `make planted-bugs` applied it to a copy of the tree and played `scenarios/planted_bugs.toml`, which passes with nothing planted.
All eight were caught on the first try, with no change to the scenario or the checker (debug build, load average 170 to 240).

| Bug | Caught by | Without the checker |
|---|---|---|
| A duplicate is counted | `quorum.counted_once`: site-23 accepted at both lines 29 and 35 | `audit verify` objects |
| A round is sealed below the quorum | `quorum.reached`: 14 sites, and Q is 16 | `audit verify` objects |
| A refusal is not logged | `verdicts.refusal_logged`, 19 times | **passes** |
| A model is served before it is saved | `versions.saved_first`, 8 times, and `versions.node_goes_forward`, 13 times | **passes** |
| A batch is accepted without copies | `kept.outlasts_minority`: voided though only one node had failed | **passes** |
| The model store skips its fsync | `durability.served`: after the power loss no replica has version 1 | the study stalls |
| The replicated log skips its fsync | `one_log.append_only`, 42 lines; `versions.never_withdrawn`: readers had seen version 2 | the study stalls |
| A site does not mask | `masks.applied`, 180 uploads | the study stalls, and nothing names the leak |

The patches went stale as the code moved, as one did within the hour. They are now [fail points](simulating-the-real-node.md#planted-bugs).

## The real system

Debug builds, load average 150 to 300.

| Run | Coordinator faults | Violations |
|---|---|---|
| `smoke`, `every_fault`, `failover` | 1, 8, 6 | none |
| `--random 101 --faults 12`; `--random 102 --faults 12 --replicas 5` | 24 | none |
| `--random 104` and `106`; `103` and `105` with `--replicas 5` | 100 | none |
| `values`, `task`, `time_boxed` | 0, 1, 0 | none |
| `outsiders` | 1 | `verdicts.refusal_logged`: three refusals shared a line that counted one. See [bugs.md](bugs/first-bugs.md); the run after the fix had none |

No rule has had to be loosened for a run of honest sites. Two changes followed the system: sites that the simulator sets to lie are not held to the agent's promises, and
the retry rule leaves out convicted sites, as the design says.

**Not exercised.** Four of these records were looked through (`failover`, `every_fault`, seeds 101 and 102). None voided a batch, and their only aborts were `batch_lost`.
So the rules on voiding and on retries rest mostly on the doctored records and the planted bugs.
