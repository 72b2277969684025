# A restore from before the first round forgets the weights of a study that needs all its sites

A backup that was taken before a study's first round has no teams. Other studies then [wait for a revision](../solving.md). One whose quorum is all its sites can only have had one team, so it forms that again by itself, with the samples that the sites declare now.
If one site's samples have changed, the sums before and after the restore differ by a multiple of its update. So they do if the study lists no sites, and the operator does not repeat an enrolment that came after the backup.

**It is fixed.** Such a study now [waits for a revision](../lost-teams.md) like any other, and the solver no longer leaves the case out. A site whose enrolment is not repeated is unknown to the cluster, so only the root's signature names it, as one of every site.

The test is `a_study_that_needs_all_its_sites_waits_too_since_their_weights_may_have_changed`, in the ledger's `lost_teams.rs`.
