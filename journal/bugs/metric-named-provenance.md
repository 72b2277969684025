# A metric named `provenance` hid the figures' provenance

**How it showed.** In an independent test of the core (F6), each row of `wardround metrics --json` had that key twice, and a JSON reader got the metric in place of the version and the sites. `by_site` and `scored_version` collide too.

**The cause.** The list of reserved names had not grown with the history's columns.

**The fix.** `study sign` refuses the three names. The ledger's own check stays as it is, since a study that 0.4.0 started with such a name must replay and go on. Its audit lines keep the two apart.

**The test** is `some_terms_are_refused_only_before_they_are_signed` in [`study_file.rs`](../../crates/core/protocol/tests/study_file.rs).
