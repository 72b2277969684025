# After the upgrade, the retry of a sum that 0.4.0 had lost waited for the root

An independent test of [the work notes](one-site-trains-otherwise.md) found it (QH4). No release had the notes.

**How it showed.** The nodes were upgraded between a rejected model and its retry. One site was cut short in every round, or lacked the version's local tensors. Every round was aborted as `retry_rule`, nine in 80 seconds, and `status` asked for a waiver. Without the upgrade, the same study finished.

**The cause.** Release 0.4.0 has no work notes. The gate read that as "all sites trained as usual", so the site's first note looked like a change.

**The fix.** Such a sum takes the notes of its first retry that moves, as it already takes that retry's count of idle sites. It then keeps them, so later retries are judged as usual. A step that is repeated after going back is judged as before.
`audit verify` shares the rule and needs no change of its own: the log has no notes, so it never held them against a sum.

**The test** is `a_sum_that_format_8_lost_takes_the_notes_of_its_first_retry`, in `other_training.rs` (`crates/core/ledger/tests/ledger/other_training.rs` at `0ce5907`). It has 3, 5 and 12 unequal sites, and verifies the log too.

**The cost.** The nodes cannot tell whether the site had the same local tensors in the lost sum. If it had others, that one retry is opened all the same, as 0.4.0 would have opened it. Only the nodes and `--validate` see the lost sum.
A site that is cut short [has since lost its exception in every retry](one-site-trains-otherwise.md), with or without an upgrade, so this now matters only for local tensors.
