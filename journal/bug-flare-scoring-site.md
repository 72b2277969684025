# A FLARE site that only scores never had a figure

**Who found it.** An independent test of the fixes (QC5).

**How it showed.** A shown site that only scores must run with `--samples 1`. Its loss was then hidden in every round, and its log did not say why. If `best.site` named it, the study finished with no best version.

**The cause.** The connector passed `samples` as the number of evaluated records, so the loss counted as that of one record.

**The fix.** FLARE's messages have no such number, and a guess could show the figure of a few patients. So the site states it with `--records`. If a site with one sample reports figures and hands the weights back unchanged, but has not stated it, its trainer fails and names that option.

**The tests** are in [`test_flare_scoring.py`](../python/tests/test_flare_scoring.py).

**The cost.** Such a site sits rounds out until it has the option.
