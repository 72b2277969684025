# A withdrawal can tell a lying coordinator whether a patient is at a named site

**This bug is open.**

**How it shows.** An independent review recorded it (K20). The coordinator crafts a model on which an update holds a NaN, or exceeds its limit, only if one particular patient is in the records. The site that withdraws as `out_of_range` has that patient. A study with noise is safe from this.

**The cause.** The withdrawal and its cause leave the site under its name.

**What we tried: masked zeros in its place,** as a study with noise sends. We patched the agent to do that, and ran six real sites with 150 to 690 samples. Every trainer moved one value by 0.001 whatever its records were, as a crafted model can arrange.
One site's update was out of range, or none was.

| The site that was out of range | The weight that the saved step lacks in that value | How far the step is from the other sites' mean |
|---|---|---|
| None | 0.000 | 0% |
| The one with 310 samples | 310.000 | 14% |
| The one with 690 samples | 690.000 | 31% |

**Why it failed.** Nobody withdrew, but the sum named the site all the same, since the audit log shows each site's weight. And now every reader could tell, and a wrong step was saved in silence whenever an honest trainer overshot.
There is also the review's objection (V10). A crafted model could turn all updates but one into zeros, which gives away a whole update in place of one bit. [The check against that](one-site-sum.md) is the leader's own, so it does not bind a liar.

No other answer to a bad update can do better without noise. A model that can test for one patient can also move a value for that patient alone, and [such a value shows in an exact sum](values-show-in-sum.md). [Differential privacy](../../docs/privacy.md) closes both.

**The test.** `the_coordinator_cannot_tell_that_one_sites_update_was_out_of_range` in [`agent/open_bugs.rs`](../../crates/apps/site/tests/agent/open_bugs.rs).
