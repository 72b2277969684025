# SCAFFOLD's restart threw a converged model off if other sites missed a round

**Who found it.** An independent test of the fixes (QM3). [The fix for a site that leaves](scaffold-keeps-a-leaver.md) had caused it.

**How it showed.** A small site left a study that draws five sites of eight. Forty versions later, the model jumped 0.12 from the fits with and without that site, which differ by 0.026.

**The cause.** After a restart, the total holds only the sites that have been counted since. Their mean gradient is far from zero at the optimum. And a site that had missed the version before got no correction at all.

**The fix.** While the total lacks more than one of its former controls, a site goes on with its last correction. That ends once drawing the sites no longer explains the gap. A correction from before the last version is used only if it makes the site's gradient smaller, since it may be that of a spoiled model (QL5). Otherwise the site has none for that time.

Undoing the restart would have brought back a wrong result that never mends.

**The test** is the first in [`test_scaffold_restarts.py`](../../python/tests/test_scaffold_restarts.py).

**The cost.** Far from the optimum, a study that draws its sites has old corrections, or none, for some versions after a restart.
