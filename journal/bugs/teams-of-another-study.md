# A revision did not name a site that was its newcomers' mate in a later study

**This bug is fixed,** and was in no release.

**How it showed.** Study B continues study A, and gives the newcomers x, y and z a team. The cluster is then restored from a backup that lacks B. A revision of A adds x and y, and exposes them. Their sums in A can be taken off their team's in B, which tells of z.
No charter in the backup has z, so no `revised` line named it. [The solver](../solving.md) found this in seed 5784. It needed no restore: A could be revised or take latecomers after B had begun, and two studies that both continue A could cut the same newcomers differently.

**The cause.** A study heard of other teams only once, at its start, and only from the study that it continued.

**The fix** has a part for each case.

- **The cluster has both studies.** Studies that continue one another are a *family*. Whenever one starts or its teams change, each notes the others' teams for the sites that have none in it. It takes such a team as it is, with its weights, if it has all the sites. Otherwise they wait, and the revision that lets one in exposes them all. A site that has joined a known team elsewhere is noted as a piece by itself, which no study can take.
- **A restore may have lost one.** Nothing says who was in it. So a revision that gives any site a team exposes every enrolled site that has none, also outside the study. `--renew-teams` now names every site, so the steps of a restore stay the same.

**What the second part is worth.** It makes z no safer than a leaver is. The root is told, and must sign for it, but z is not asked, since it has no agent in that study. It is named only if it is enrolled, so [the steps of a restore](../../docs/operations.md#restore) repeat the enrolments before any revision.
We had rejected this part, because a lost revision that adds a hospital can then be refused when it is given again. That is no stall: the root, which must sign a waiver anyway, revises it once more.

| Option, weighed on paper | Why not |
|---|---|
| The root's waiver names the lost studies | The safe answer would depend on a person's memory, and the default would be "none". |
| Sites remember their mates, and refuse others | A state folder can be lost too, and unrelated studies may rightly cut them otherwise. |
| One record of teams for the whole family | Every revision of one study would then wait for the approvals in all. |

**A mistake on the way.** At first, being named while outside the study counted as that site's exposure for good. It could then join by a revision that exposed nobody, and get a team with sites whose sums were known. An older test caught that. Such a site now counts as unexposed again when it is let in.

**The tests** are the last four in the ledger's `lost_teams.rs`. The solver has lost its excuse, and has a second kind of history, in which the studies of a family take turns. [Its page](../solving.md#the-third-run) has the results.
