# The exports crashed on a shown site's hidden figure

**Who found it.** Independent tests of the clients (C13) and of a clinical project (U15).

**How it showed.** The export to TensorBoard or MLflow said "could not convert string to float: 'auprc'".

**The cause.** It passed over a row's `provenance`, but not that of each shown site.

**The fix** passes over both. **The test** is `test_an_export_passes_over_what_is_said_about_a_shown_sites_figures`. It costs nothing.
