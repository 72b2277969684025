# `study restore` can leave a study waiting for a waiver

**This bug is open.**

**How it shows.** An independent review found it (H9). If a site has left since the step that is to be repeated, `study restore` succeeds, and then no round can start until the offline root has signed a waiver.

**The cause.** The two published steps would differ by that one site, so the retry rule rightly forbids the round. But nothing checks that before the restore is applied.

**The planned fix.** Have `study restore` refuse, unless the waiver comes with it.

**The test.** `test_going_back_after_a_site_has_left_is_refused_or_lets_the_study_go_on` in [`test_open_nodes.py`](../python/tests/test_open_nodes.py).
