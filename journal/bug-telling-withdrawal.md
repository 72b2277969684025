# A withdrawal can tell a lying coordinator whether a patient is at a named site

**This bug is open.**

**How it shows.** An independent review recorded it (K20). The coordinator crafts a model on which an update holds a NaN, or exceeds its limit, only if one particular patient is in the records. The site that withdraws as `out_of_range` has that patient. A study with noise is safe from this.

**The cause.** The withdrawal and its cause leave the site under its name.

**The planned fix.** Send masked zeros in its place, as a study with noise does. There is an objection (V10): a crafted model could then fill the quorum with zeros, and leave [one site's update as the sum](bug-one-site-sum.md). So that bug must be fixed first, and holders may have to check it too. This has not been tried yet.

**The test.** `the_coordinator_cannot_tell_that_one_sites_update_was_out_of_range` in [`agent/open_bugs.rs`](../crates/apps/site/tests/agent/open_bugs.rs).
