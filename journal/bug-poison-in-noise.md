# A patched agent can hide poison in its noise

**This bug is open.**

**How it shows.** An independent review recorded it (K25). In a study with differential privacy for patients, one patched agent took the AUROC from 0.82 to 0.52 in a replay. In the test, one site moves the sum by about 40 clips and passes its inquest.

**The cause.** An inquest bounds the length of a site's update together with its noise. The noise is far longer than the update, and nothing shows that it is random.

**The planned fix.** [Random signs](privacy.md) worked in a replay, and are not built. A site first commits to its noise, and the coordinator then chooses a sign for each value, which turns poison into noise. That costs a second upload and a new proof.

**The test.** `a_site_that_passes_an_inquest_moves_a_noised_sum_by_no_more_than_a_few_clips` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
