# Honest outliers

**The problem.** Bounds are learned from all sites but the `c` largest, so that no `c` sites can loosen them. An honest site beyond its bound was clipped, which the version reports, but the step then missed the plain mean.
Two runs showed it. In `wardround sim --any 331` a site with a 1,200th of the weight has an update 1,200 times as large, and so moves the mean no more than the others. In a world written by hand, one ordinary site's update is multiplied by 1,000.
We first took these for one problem, which could not be mended. Only the second is that.

| Option | For | Against |
|---|---|---|
| Let a few sites widen the bound | no honest site is clipped | one liar gets the signed limit: a norm of 17,889 where honest ones are 10 |
| Widen it, and check that the mean stays of honest size | no change at the sites | a broken trainer costs two rounds for each truce, one to widen and one to narrow |
| A site past its bound withdraws | the mean of those counted is exact | it shows the coordinator that site's size; after a jump at all sites nobody is left to report it; a tight quorum stalls |
| Bound weight times norm, by the heaviest site's | simple | every broken trainer gets a giant's pull |
| **Bound weight times norm, by a sixteenth of the mean weight** | no round is lost, and no word changes | light sites get a looser bound in an inquest too |

Only the last was built; the others fell on paper. It mends the first case. A sum can grow by at most a sixteenth of what the whole cohort could make, which fits in the quarter of the ring that was spare, so no precision is lost.
A hostile site gains nothing, since it could always declare more samples. In `larkspur.toml` it touches sites with under a few hundred samples.

The checks on the sum must allow for it. With only the sites' side changed, three tests in `crates/core/secagg/tests/encoding` took honest sums for garbage.

**The second case is a choice, and now the operator's.** Nothing in a masked sum tells an honest site that dominates the mean from a hostile one. The default clips it and says so, because a saved version cannot be withdrawn.
With `clip_outliers = false` the bounds follow the largest site: a thousandfold jump at one site costs at most a round, and the step is within 1e-3.
