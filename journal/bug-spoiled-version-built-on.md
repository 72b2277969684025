# A version whose update later convicts its sender stays unmarked, and is built on

**This bug is open.**

**How it shows.** An independent review found it (G3). A spot check convicts a site whose boosted update is in version 2. That version moved 176 weights the wrong way, and versions 3 to 5 were built on it. An operator must match the audit lines by hand to learn that.

**The cause.** A conviction changes only the roster and the strict mode. A version has no place for a mark.

**The planned fix.** Mark the version in the log, in `status` and for readers, and withdraw nothing. The study then pauses until the operator restores an earlier version or resumes. Each such conviction will cost one pause.

**The test.** `a_version_with_the_update_that_convicts_its_sender_is_not_built_on` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
