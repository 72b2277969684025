# A small study waits for the root where going on would expose a site

**This bug went with [the gate](../removing-the-gate.md).** No retry and no repeated step needs a waiver. The rest of this entry describes release 0.5.0.

**How it shows.** [The check of the promises](../promise-check.md) meets it in a study with fewer than three sites to spare. A sum is opened and then aborted, and one of its sites stays away. Or `study restore` goes back to a step that has been saved.
A majority of the replicas and a quorum of sites run, and yet no version comes until the missing site returns or the root signs a waiver. If the root signs for a missing site, the two sums give that site's update. The check recovered it with a cosine of 1.000000.

**The cause.** The retry rule opens no sum that would isolate one or two sites beside the earlier sums on the same model, or that would [show how their records have changed](repeated-step-shows-records.md). In such a study, every set that is left does one or the other.

**Why no fix is possible.** The earlier sum has been seen, and the next must be the exact mean of its sites. If it lacks one site, the difference is that site's update. So the study must either wait or reveal it. Release 0.2.0 [revealed it after a deadline](retry-exemptions.md), which was worse.
The check tries every set of the running sites at each wait, and has found none that was safe. `status` names the sites and prints the waiver's command. A study with three or more sites to spare goes on by itself after one aborted sum.

**Why the charter does not sign `--same-sites` ahead (K108).** Going back needs the root's signature anyway, and `study restore --waiver` takes both at once, so it would save no visit. It would not cover a missing site either.

**The test.** `test_a_study_with_no_site_to_spare_goes_on_after_going_back_without_a_waiver` in [`test_going_back.py`](../../python/tests/test_going_back.py). The episodes `retry-deadline` and `retry-with-a-waiver` of the check play the missing site.
