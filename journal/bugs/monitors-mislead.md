# Two alerts fired for healthy studies, and the dashboard called a stalled one healthy

**Who found it.** An independent test of what the commands say (T14, T15).

**How it showed.** With a frozen base, `DiskWillFill` expected 15,000 GB for versions of 256 trained bytes. `UploadsStayLong` fired for every study with noise. And with the newest version damaged on all nodes, `status` called for an operator while the dashboard said "Healthy".

**The cause.** The forecast counted a whole model for each version. The alert knew nothing of noise. The dashboard never asked what the nodes lack.

**The fix.** The forecast uses the figure with which a node already plans its disk, in which versions share their base in whole chunks. The alert leaves out a study whose new gauge `wardround_study_has_noise` is 1. The dashboard asks the nodes as `status` does.

**The tests.** `test_the_room_that_is_still_needed_counts_a_frozen_base_only_once` and a case of `test_each_trouble_fires_its_own_alert_and_no_other`, in `make pytest/monitoring`, and the dashboard's `a_study_whose_newest_version_no_node_has_is_stalled`.

**The cost.** The dashboard makes one more request for each look. Operators must install the new `alerts.yml`.
