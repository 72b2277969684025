# `audit export --site` left out the waiver that names the site

**Who found it.** A second independent test of the operator's tools (J4).

**How it showed.** The `retry_allowed` line that gave up a hospital's protection was missing from that hospital's filtered export. So were `cap_lowered` and `study_started`.

**The cause.** The filter read only a line's own `site` and `sites`.

**The fix.** It looks at any depth, under every key that holds sites.

**The tests.** `a_site_is_found_in_a_waiver_a_charter_and_a_table_of_weights`, in [`export.rs`](../../crates/apps/wardround/src/commands/audit/export.rs).

**The cost.** None.
