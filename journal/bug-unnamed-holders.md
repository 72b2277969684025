# Holders that withhold their shares abort rounds unnamed

**This bug is open.**

**How it shows.** An independent review listed it from reading (K62). One holder of three stays online, and refuses to confirm about every second seal. After five lost rounds its standing is still clear. With differential privacy, each such round spends budget.

**The cause.** A holder that withholds looks like one whose link has failed.

**What a fix would take.** Sites that have let several sealed rounds down could be left off the committee. That punishes outages too, and does not help a study that needs every holder. It was not built.

**The test.** `a_holder_that_withholds_its_shares_is_named_within_five_lost_rounds` in [`inquest/open_bugs.rs`](../testing/dst/tests/inquest/open_bugs.rs).
