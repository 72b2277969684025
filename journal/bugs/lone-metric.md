# A node could read a metric that only one hospital had records for

**How it showed.** Independent reviews found it (V10, K32). Only one hospital ran some test, and the others reported that metric with no records. An honest coordinator withheld the figure, but the node that unmasked held it, and one patched site could have it shown to every member.

**The cause.** A site covered a metric with random words only if it did not report it at all. With no records, it sent zeros.

**The fix.** No records is silence, for the loss, the scores, a mean and a feature. So is a histogram with no counts, which had the same leak and was even shown. A sum of 0 stays a report, since it is a true count:
a sum to which one hospital alone adds anything is like a weight that one site alone moved.

**The test** is `the_node_that_unmasks_does_not_hold_the_figure_of_the_only_site_with_records` in [`evaluation.rs`](../../crates/core/model/tests/evaluation.rs).

**The cost.** One site without records withholds the figure in 94% of the rounds at a quorum of 8, and in 7% at a quorum of 200. To pool a test that only some hospitals run, name those in the study's `sites`.

**An independent review** only read the fix, and found no way around it beyond what this page says.
