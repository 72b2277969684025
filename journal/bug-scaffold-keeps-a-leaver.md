# SCAFFOLD kept the last gradient of a site that had left

**Who found it.** An independent test of the clients (ZC5).

**How it showed.** One of eight sites withdrew at version 2. A coefficient ended at 2.78, where the pooled fit is 2.06 with that site and 2.12 without it. Nothing warned.

**The cause.** The shared control is passed on from version to version, and only its owner can take a part out. The other sites converged to where their gradients cancel the stale one.

**The fix.** Each site stores since which step each note has stood. If drawing the sites at random would leave a note standing for so long in fewer than one version of a thousand, all sites begin afresh. A needless restart costs two slower rounds, and moves no optimum.
Restarting whenever a site is missing would have turned every study that draws its sites into plain averaging.

**The test.** `test_scaffold_forgets_the_control_of_a_site_that_has_left` in [`test_algorithms.py`](../python/tests/test_algorithms.py).

**The cost.** One more small file in the folder. The stale gradient still counts for a few versions: five if one site of eight is missing, and about a hundred if a study draws ten sites of a hundred.
