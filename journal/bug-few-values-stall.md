# A study stalls on a needed site whose few values cannot be blurred

**This bug is open.**

**How it shows.** An independent review listed it from reading (K69). The study has `blur = ["*"]` and needs all three sites. One takes steps of plus or minus 0.75, within the limit of 1. It withdraws from every round as `few_values`.

**The cause.** Such an update could be read from the sum. Blurring can double a step, so it is possible only within half of `max_abs_update`, and never for whole numbers.

**What a fix would take.** The limit for a blurred tensor would have to be twice the signed one, which doubles what a hostile site may send. That was not done. Sign a larger `max_abs_update`, or accept the risk.

**The test.** `test_a_study_that_blurs_goes_on_with_a_needed_site_whose_few_values_are_large` in [`test_open_nodes.py`](../python/tests/test_open_nodes.py).
