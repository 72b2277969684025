# Solving all opened sums

The promise is that no combination of the sums which a study opens separates a site from its team, unless a revision has named it. The tests of [teams](teams.md) check each seal against the teams that the ledger has at that moment.
They cannot see a ledger that has forgotten its teams, and the other seeded histories make their checker forget with it at a restore. So the ledger's `solving` tests, by someone who did not write the rule, keep every sum of every cluster and study.

## What is checked

Each sum is a row of the weights in its `accepted` lines, with zero for an idle site. Each update is taken to be the same in all sums, which is the worst case. A site is safe exactly if its column is proportional to those of its first mates, which integers decide.
They must be three without the shown sites, three of them must move, and they must not be lopsided. Elimination in big integers then names the updates that can be solved for outright. Elimination alone would miss a pair, and a mate that takes its own part off.
A site counts as named only if a `revised` line exposes it, the root's signature names it, and it has approved or is gone.

One case is left out. A site that has always been idle and then moves is shown, as [the manual says](../docs/teams.md#what-teams-do-not-hide).
The histories play the real ledger and the real review of size reports, with a leader that is often careless. They have no proofs, inquests, agents or clipped sites. `test_team_traps.py` tries the main cases on real processes.

## What it found

| Leak | How it was found | The fix |
|---|---|---|
| A cluster that was restored from a backup older than a team cut those sites anew. | 1 of the first 60 histories | Sites without a team wait for a revision that names them all. |
| A study that continued another dropped the teams that it did not list. A third study, or a revision, then cut them anew. | 1 of 900 | The study remembers those teams. |
| A revision, a continuing study or a restore forgot that a site had moved. It could then rest, and two sums differed by its update. | 2 of 900 | They keep that record, and a restore assumes that any site may have moved. |
| A revision changed the sites of a census without the comparison with other censuses. | By reading the deleted tests | The comparison is made for revisions too. |

By reading, one of two resting sites could also move in an opened sum and then rest again, since the nodes knew only the count. Such a sum now stays closed until the idle sites have said who they are.

For the restore, the root could have restated the teams in its waiver. But the log that has them is what was lost. Sites could remember their mates, but a state folder can be lost too, and a site that refuses gives `status` nothing to name.
Waiting needs no knowledge. It costs an approval by the sites that have no team, and the backup's teams go on meanwhile.

## The first run of 10,000

It ran once, with these fixes and before uploads were parked, and took 75 CPU-minutes in an unoptimized build. **Three histories failed,** all by [one bug, since fixed](bugs/newcomer-beside-exposed-sites.md). One of them gave an update outright.
There were 3,330 histories each of 3, 5 and 12 sites and 10 of 300, with up to six newcomers. They opened 65,905 sums. Of the 68,567 sites in those, no revision named 56,407. With teams of one, 9 of 12 histories gave an exact update.

| Event | Histories in which a sum followed it | Event | Histories |
|---|--:|---|--:|
| A dropout | 8,821 | A conviction | 2,193 |
| A retry after an opened sum | 7,330 | A revocation | 4,093 |
| A rejected model | 5,426 | A new key | 5,853 |
| Going back | 3,769 | An idle site withdrew; was counted; began to move | 2,278; 621; 89 |
| A restore; from before a team | 1,750; 1,027 | A shown site | 475 |
| A team formed after the first sum | 1,758 | Named sums; a scoring round | 1,116; 1,570 |
| A study that continues another | 1,591 | A revision that exposes sites; nobody | 1,783; 5,875 |

## The second run, of 20,000

It had [the rule for lost teams](lost-teams.md), changed samples in every study, and parked half of the uploads. It is from before a site kept its update for a further attempt. Each half had the same sizes as the first run.

| Seeds | Sums | Sites that no revision named | Histories with a restore | With a parked upload left out | Failed |
|---|--:|--:|--:|--:|--:|
| 0 to 9,999 | 62,335 | 55,018 of 67,974 | 1,699 | 4,962 | 2 |
| 10,000 to 19,999 | 62,635 | 54,016 of 67,709 | 1,674 | 4,899 | 0 |

**Seed 5784 is a real leak,** which [was mended later](bugs/teams-of-another-study.md), and which the solver excused until then. Seed 2648 was [the solver's own mistake](changed-tests.md#lost-teams-and-two-tests-that-were-looser). Only those two were played again with the changed solver, and both then passed. With teams of one, 8 of 12 histories still give an exact update.

## The third run

It had sending again, and [teams that related studies share](bugs/teams-of-another-study.md). The solver excused no site of a lost study. Each kind of history had seeds 0 to 9,999, and both together took about 75 CPU-minutes in a test build at the first level of optimization.
In the second kind, the operator often starts a further study, or takes an earlier one up again, and then revises it.

| Histories | Sums | Sites that no revision named | With a restore | With an update sent again after a seal | With a return to an earlier study | Failed |
|---|--:|--:|--:|--:|--:|--:|
| The usual ones | 63,076 | 55,758 of 66,948 | 1,402 | 4,328 | 0 | 0 |
| Related studies take turns | 58,664 | 49,596 of 66,900 | 1,546 | 3,608 | 1,561 | 0 |

**These runs show that the fix broke nothing, and not that it mended the leak.** Seed 5784 now takes another path, and has no restore. With the sharing of teams switched off, 999 histories of the second kind still found no leak. The evidence for the fix is the four tests in `lost_teams.rs`. One was the expected failure, and the other three fail without the sharing.
