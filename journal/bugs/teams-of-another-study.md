# A revision does not name a site that was its newcomers' mate in a later study

Study B continues study A, and gives the newcomers x, y and z a team. The cluster is then restored from a backup that lacks B. A revision of A adds x and y, and exposes them. Their sums in A can be taken off their team's in B, which tells of z.
No charter in the backup has z, so no `revised` line names it. [The solver](../solving.md) found this in seed 5784. By reading, it needs no restore: A may be revised while B runs, and two studies that both continue A can cut the same newcomers differently. The histories play neither.

**We did not build the cure that would satisfy the solver.** The first revision after a restore could expose every enrolled site that has no team. But z would be no safer, since a site outside a study is not asked.
And the nodes would reject a lost revision that is only given again, if the alliance has any hospital outside the study. The waiver needs that revision, so the study would stall.

A real cure keeps teams for a whole family of studies, and has the root's waiver name the studies that the backup lacks. Until then, keep `cluster backup --follow` running, and add hospitals only to the latest study of a family.

The test is `a_revision_that_takes_sites_from_a_team_of_a_lost_study_exposes_their_mate`, in the ledger's `lost_teams.rs`. The solver excuses exactly the sites that only lost studies counted and that lost an exposed mate, and counts those histories.
