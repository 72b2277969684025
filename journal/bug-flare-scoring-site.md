# A FLARE site that only scores never has a figure

**This bug is open.** An independent test of the fixes found it (QC5).

**How it shows.** A shown site that only scores must run with `--samples 1`. Its loss is then hidden or absent in every round, and its log does not say why. If `best.site` names it, the study finishes with no best version.

**The cause.** The connector in `flare.py` passes `samples` as the number of evaluated records, so the loss counts as that of one record.

**What is left to try.** The connector needs a way to learn the number of records apart from the weight. No fix has been tried.

**The test** is `test_a_flare_site_that_only_scores_has_a_figure` in [`test_open_clients.py`](../python/tests/test_open_clients.py), which is expected to fail. It passes if the site declares 300 samples and trains.
