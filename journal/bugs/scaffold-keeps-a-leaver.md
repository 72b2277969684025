# SCAFFOLD kept the last gradient of a site that had left

**Who found it.** An independent test of the clients (ZC5).

**How it showed.** One of eight sites withdrew at version 2. A coefficient ended at 2.78, where the pooled fit is 2.06 with that site and 2.12 without it. Nothing warned.

**The cause.** The shared control is passed on from version to version, and only its owner can take a part out. The other sites converged to where their gradients cancel the stale one.

**The fix.** Each site stores since which step each note has stood. If drawing the sites at random would leave a note standing for so long in fewer than one version of a thousand, all sites begin afresh.
Restarting whenever a site is missing would have turned every study that draws its sites into plain averaging.

A test of this fix (QK4) found that it threw a converged model 0.10 off when a site missed the last seven versions. The restart's round had no corrections, and the model then moved towards the other sites' fit. That round now repeats the corrections of the version before. We first took the last ones of any version, which after going back were those of a spoiled model (QL5). And a control stays four times as long if the pooled gradient was below a tenth of a site's own when it was sent, since it is then usually near the right one.
We first let such a control stay for good. That was a wrong guess: a rare flag's coefficient was still far off when the gradient was small, and ended at 2.15 for a true 1.86 (QL2). A study that ends soon after a restart lies between the fits with and without that site.

**The tests.** `test_scaffold_forgets_the_control_of_a_site_that_has_left` and the one after it, in [`test_algorithms.py`](../../python/tests/test_algorithms.py).

**The cost.** Two more files in the folder, of which one is as large as a control. The stale gradient still counts for a few versions: five if one site of eight is missing, and about a hundred if a study draws ten sites of a hundred.
