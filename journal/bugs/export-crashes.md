# The exports crashed on a shown site's hidden figure

**Who found it.** Independent tests of the clients (C13) and of a clinical project (U15).

**How it showed.** The export to TensorBoard or MLflow said "could not convert string to float: 'auprc'".

**The cause.** It passed over a row's `provenance`, but not that of each shown site.

**The fix** passes over both. **The test** is `test_an_export_passes_over_what_is_said_about_a_shown_sites_figures`. It costs nothing.

The same tester read that the first row after `cluster restore` got the wrong step, since the version's number jumps there. The exports now use the row's `evaluated_version`, as `test_an_export_gives_figures_to_the_version_that_was_evaluated` shows.
