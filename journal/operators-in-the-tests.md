# Seeded tests that vary what the operator does

**The problem.** Independent tests of release 0.4.0 found over a hundred bugs that ours had missed. Most lay where two features meet. Our simulation varied faults, but its operator only paused, aborted and waived.

## The pure ledger

[The seeded histories](../crates/core/ledger/tests/ledger/histories/mod.rs) that attack the gate now also come with an operator, who draws acts between rounds and within them, under random terms. A checker keeps its own account from the audit lines, and compares the ledger with it after each entry.
At the end the study must save a version once it has all that it asks for, and its log must pass `audit verify`. We kept one driver, so the attack on the sums runs in these histories too.

A ledger that stays in format 8 has the rules of 0.4.0, so no fix had to be taken out. A test requires that these are found. The counts are from 150 histories.

| Finding | The promise that breaks | Histories |
|---|---|---|
| W1 | `ClippedAlike` | 3 |
| W2 | `SameSites` | 3 |
| W6 | `EndsForAReason` | 10 |
| P5 | `Bounded` | 55 |
| O1 | `KeepsWhatABackupLists` | 114 |
| O3 | `KeepsWhatTheRuleKeeps` | 16 |
| O7 | `VersionsHaveBytes` | 7 |
| O12 | `KeepsTheTarget` | 39 |
| O13 | `Best` | 27 |

A promise may be broken for other reasons too. Format 8 also ranked a round that lacked a site, which adds to the counts for W6 and O13.

Acts that are drawn one at a time missed W1, and found O7 once. So the operator now often goes back right after it has let a finished study go on, and each history ends with a deleted study and twelve more acts.

Under today's rules, the histories found [a leak across the upgrade](bugs/idle-count-across-the-upgrade.md) and [a waiver that could not help](bugs/waiver-omits-a-kept-site.md).
Writing the checker showed that [the untrained model could still become the best](bugs/best-is-the-untrained-model.md), which 500 histories did not find.

They leave out `[privacy]`, series, a second study, more than one colluder, changes of nodes and key rotation. The simulation has all but series and key rotation.

## The deterministic simulation

From seed 2,000,000,000 on, [the operator](../testing/dst/src/operator/upkeep.rs) amends, stops, goes back, backs up, archives, deletes and renews during the storm. The older seeds keep their plans. The archive's stores are in memory there, because a real folder needs threads.
Half of these seeds restore the cluster and go back before the first round. No seed restores a cluster that has trained since its backup, since the checkers know only one log.

**Seed 601473** was the checker's mistake. It gave a voided upload 15 s, whatever its size. A site may now be late by as long as its upload takes on its link, but only while its bytes keep arriving. That seed no longer reaches the path, so the script `slow-resend` does.

## Cover that earlier changes had lost

- `make searches` runs the ignored searches. The audit log's test of scale had gone stale unnoticed, since its made-up log had unsigned acts and a charter for ten rounds. It is mended.
- The test of a site that chooses its rounds had a limit seven times looser than its predecessor's. A search with 49 times the rounds has the old limit again. Each of its 6,095 uploads gained −0.005 deviations, where 0.039 is allowed. It takes six minutes of one core, so `make test` keeps the short run.
- The binding test offers keys ahead as the agent does, and excuses only two forms of a statement, by name.
- Real nodes are again seen to refuse an FP8 tensor that is not frozen, and to count an inquest.
