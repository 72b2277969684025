# Versions that one site holds back

## The problem

With `--validate`, a poisoned model is not saved, and the round is lost instead. An independent review had one site of 12 negate its update: 14 of 17 rounds
were lost, and nobody was named. An inquest cannot help, because the update is within its bounds. With equal weights it is the same: before this change,
`test_one_site_cannot_hold_back_version_after_version` passed its limit of 8 lost rounds.

## Options

Only the last was built. The others failed on paper.

| Option | Flaw |
|---|---|
| Rest the heaviest sites in turn | A sensible `max_samples` makes half of the sites equally heavy. |
| Rest sites only in the retries of one version | The search starts again for every version. |
| A strike for each held-back sum, cleared by a saved one | A site that spoils each first attempt and behaves in the retry is cleared every time. |
| Count strikes, and rest the three with the most | Two honest sites can share the culprit's count for ever, since they never train without it. |
| **Rest half of the sites that were in every held-back sum, by turns** | It assumes one culprit. |

A single culprit is in every held-back sum, whenever it chooses to attack. So the intersection of those sums always holds it, and shrinks whenever a sum is held back
while others in the intersection rest. Taking turns keeps an honest site from sitting out for long. If the intersection becomes empty, the search starts again.
The rest lasts 4 versions and doubles with each held-back sum, up to 64. Half of the usual margin over the quorum is kept, as for an inquest's strikes.

## The retry rule

A held-back sum was opened, so the next one on that model must differ from it in three sites, and no combination of the sums may isolate one or two.

The first form rested its half, and let the leader leave out whichever further sites the rule needed. Those were chosen by name, and cleared few. With 12 sites and a quorum of 9,
the last site by name cost 12 rounds. Now a retry that the rule would forbid invites the allowed set with the fewest implicated sites, and the worst case there is 8.
The first rest was also only 2 versions. It could end before the culprit had come back from its turn, which cost one more round.

## Results

The real ledger and leader, with every site in turn as the culprit, spoiling every sum that it is in, for 20 versions. Every site is invited and answers.
The table gives the fewest and the most rounds lost. `crates/core/ledger/tests/ledger/held_back.rs` keeps some of these sizes.

| Sites | 3 beyond the quorum | 4 | 5 |
|---|---|---|---|
| 6 | 4 to 6, and stuck for 1 of 6 | | |
| 7 | 4 to 5, and stuck for 1 of 7 | 4 | |
| 8 | 5 to 6, and stuck for 2 of 8 | 4 to 5 | 4 to 5 |
| 9 | 5 to 7 | 4 to 5 | 4 to 5 |
| 12 | 6 to 8 | 5 to 7 | 4 to 7 |
| 16 | 7 to 10 | 6 to 9 | 5 to 9 |

With 20 sites and a quorum of 14, and with 30 and 20, it was always 8. Once found, the culprit costs one round in 64 versions.

*Stuck* means that the retry rule allows no sum without the culprit. Among seven sites, after two groups of three have sat out, such a sum would reveal the seventh site's update.
We keep the rule: the study goes on repeating an opened sum, `roster list` marks the site, and the root can waive its protection. With fewer than three sites
to spare, the rule allows no other sum at all, so nobody is singled out.
