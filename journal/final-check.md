# The final check

Made by someone who wrote none of the system, against [the list of promises](../docs/promises.md). Commit `f80a0dc`, one release build, with seeds that no earlier run had used for the random and fleet runs.

**No run broke a promise of the brief. One of our own is not kept:** a study with no site to spare can [stall until an operator acts](#a-stall-after-an-inquest).

## One machine

`wardround sim scenarios/NAME.toml`, and `wardround sim --random SEED --replicas N`, four at a time on a busy machine. No run had a violation or anything in `not_run`.

| Run | Versions | Rounds aborted | Largest error |
|---|---|---|---|
| `smoke` | 5 | 0 | 9.1e-6 |
| `failover` | 8 | 1 | 1.6e-4 |
| `every_fault` | 8 | 1 | 6.6e-5 |
| `hostile` | 12 | 2 | 1.7e-4 |
| `outsiders` | 8 | 0 | 2.1e-4 |
| `shared_stripping` | 4 | 0 | 6.7e-5 |
| Even seeds from 9200 to 9210, 3 replicas | 150 | 3 | 1.9e-4 |
| Odd seeds from 9201 to 9211, 5 replicas | 150 | 1 | 1.8e-4 |

The first five, and seeds 9100 to 9111, also passed at `4c5e787`. `make planted-bugs` caught 8 of 8, on the tree just before `ad8283a` with that commit's patch and the stricter checker of `713f080`.

## Separate machines

`steady_load.toml` with 200 rounds and seeds 9003 and 9005, [as a fleet](../docs/machines.md). Each replica had a 2-core virtual machine, and each run's sites two of 8 cores.
Both runs took the same faults, which hit one of three replicas, or one or two of five, each in turn:
three power losses that dropped unsynced writes; three partitions, the last from the sites too; a power loss of all; three pauses;
a power loss and a pause that together took the majority, after which the first came back with an empty disk; and another power loss of all.

| Replicas | Entries in the record | Versions | Violations | Lost | Largest error |
|---|---|---|---|---|---|
| 3 | 467,333 | 200 in 348 s | 0 | batches voided at both power losses of all; no round | 1.6e-4 |
| 5 | 492,023 | 200 in 347 s | 0 | one round, as `batch_lost`, at a power loss of all | 1.6e-4 |

Changes of nodes, the archive and backups were read, but not run on separate machines or under the promise checker. Their own tests are all that runs them.

## A stall after an inquest

`wardround-dst --seeds 0..100000`: **46 seeds fail**, all on progress and none on safety. Try `--replay 2756`.

In each, an honest outlier opens a `swamped` inquest, a counted site has lost its state folder and so can never answer, and the quorum needs that site. It is suspended, and no round starts until
`wardround roster reinstate`. The `suspended` line is written only at an invitation, so the audit log does not say why; `roster list` does.
It takes a study whose quorum cannot spare the sites that lost their state.

It was mended after this check, with the test unchanged: see [the bug](bugs.md#a-wiped-site-that-owed-an-inquest-could-stall-a-small-study) and [the run that followed](deterministic-simulation.md).
After that fix, `wardround sim --random` with seeds 9000 to 9015, half of them with five replicas, gave 400 more faults and no violation.

## Review

Reading the evidence for bad shares, stripping by range, the relay, changes of nodes, the archive and backups found no way to frame a site or lose a version.
It found [two bugs](bugs.md), both fixed: `study restore` could drop a set from the retry rule, and a batch came back from disk unchecked.
The checker excused a site for the rest of a run after one lie, and now does so only in that lie's rounds.

## Tests that were changed

| Change | As strict? |
|---|---|
| `286a47a`, bad shares | Yes. Each moved test now asks for a conviction too. The terms no longer prove themselves, so flipping each byte has no meaning: the dealer's signature covers them, and the root, size, threshold, commitment and key each have a test. |
| `ee6f994`, two tests of hiding behind a neighbour | The tests were wrong: on a ring the absent site need not be a neighbour. But every small test lost its ring with them. Only those two have the complete graph now. |
| `7b2bad0` and `ee6f994`, a boost that swamps the mean | **No.** The tests were wrong: the first's boost hides in the sum, and the second's quorum leaves no safe retry. But they stopped asking for one lost round, and for progress. Both are asked again, the latter after `allow-retry`. |
| `dst/src/check/mean.rs` | Nearly. `e294d56` scaled the tolerance by an outlier's unclipped size, up to 100 times the usual. `4275257` takes the largest value that is really averaged, which is wider than at first only in a round with an outlier. |
| `d653ebb`, the crowds | **No:** half the versions under attack, and honest range proofs taken on trust. They are measurements that `make test` does not run; the small tests check every proof. |
| `1334739`, shared stripping | No, and `f80a0dc` put the test back. |
| `d115395`, two tests of fixed voters | Yes. `members.rs` shows that a wrong list commits nothing, and that a learner joins. |
| `three_grow_to_five_past_a_frozen_leader_and_shrink_again` | Yes for nodes and sites. The auditor's kit is used once on the way, a limit that [operations](../docs/operations.md#addresses) states. |
| `d82ebf3`, `7100c4a`, five ledger tests | Yes. They pin waits and counts that were changed on purpose, as exactly as before. |
| `26fed52`, the test firewall; the doctor's unknown name | Yes. The connection is now really held open, and the doctor must name the exact finding. |
| `abc3e19`, `a090cf5`, the simulator | Yes. One labels uploads rightly, and one fires an event that was missed. No rule changed. |
