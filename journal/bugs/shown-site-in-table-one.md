# Table 1 with a shown site never passed version 1

**Who found it.** An independent test of the fixes (QG8). No release had it.

**How it showed.** The shown site withdrew from every round, and the sums need every site.

**The cause.** `table_one.contribute` declared one sample, which now says that a shown site only scores.

**The fix.** It declares two. The terms cap every weight at one, so nothing else changes.

**The test** is `test_table_one_counts_a_site_whose_own_figures_are_shown`.
