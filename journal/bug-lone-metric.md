# A node can read a metric that only one hospital has records for

**This bug is open.**

**How it shows.** Independent reviews found it (V10, K32). Only one hospital runs some test, and the others report that metric with no records. An honest coordinator withholds the figure, but the node that unmasks holds it, and one patched site can have it shown to every member.

**The cause.** A site covers a metric with random words only if it does not report it at all. With no records, it sends zeros.

**The planned fix.** Treat a report with no records as silence. Small studies will then often lose that figure.

**The test.** `the_node_that_unmasks_does_not_hold_the_figure_of_the_only_site_with_records` in [`evaluation.rs`](../crates/core/model/tests/evaluation.rs).
