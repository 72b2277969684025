# Pooled figures can be wrong, and nothing says so

**This bug is open.**

**How it shows.** An independent review found five cases.

| Finding | What is shown | The cause | The planned fix |
|---|---|---|---|
| A3 | A sum of 130 for 5,130, and a loss of 0.4 for 3.6 million, which ended the study at its target | A site whose values hold a NaN, or whose loss is negative or above a million, reports nothing. A named figure does not keep its number of sites | Accept any finite loss, show each figure's number of sites, and reach a target only if every counted site reported |
| A4 | An AUROC of 0.617 for 0.894, and 1.7 million records for 6.6 million | The bins of the scores are fixed, and too wide for risks that lie close together. A site with over a million records in a class is scaled down | Give each bin two words, centre the bins on the last round's scores, and withhold a figure whose error could exceed 0.005 |
| A6 | `status` shows an AUROC of 1 for a model that predicts only NaN | The study keeps its last figures when a round has none | Name the version that the figures belong to |
| A12 | A loss of 0 for 4e-7, which met a target of 1e-8 | Losses are kept in millionths | Keep a floating-point number |
| A15 | A sum of 600,000.25 is blurred | Every value from 500,000 up is taken for a count | Cap the tolerance with which a count is recognized |

**The aim.** Each figure will be within its stated error or be withheld. Ordinary studies must still get their scores.

**The tests.** Four tests in [`test_open_figures.py`](../python/tests/test_open_figures.py) show A4, A6 and A12, and three in [`evaluation.rs`](../crates/core/model/tests/evaluation.rs) show A3 and A15.
