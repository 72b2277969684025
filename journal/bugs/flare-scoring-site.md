# A FLARE site that only scores never had a figure

**Who found it.** An independent test of the fixes (QC5).

**How it showed.** A shown site that only scores must run with `--samples 1`. Its loss was then hidden in every round, and its log did not say why. If `best.site` named it, the study finished with no best version.

**The cause.** The connector passed `samples` as the number of evaluated records, so the loss counted as that of one record.

**The fix.** FLARE's messages have no such number, and a guess could show the figure of a few patients. So the site states it with `--records`. A site with one sample that has not stated it is told so in its log.
A first form refused such a site if its weights were unchanged. An independent test (QG5) showed that this stopped sites of equal weight whose learning rate starts at zero.

**The tests** are in [`test_flare_scoring.py`](../../python/tests/test_flare_scoring.py).

**The cost.** Without that option, the site's figures stay hidden.
