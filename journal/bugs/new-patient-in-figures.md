# Evaluations of one model still gave a new patient's loss

**Who found it.** Independent tests of the core (YC1, YC4) and of the operator's tools (SC2, SC6), in [the rule that keeps figures apart](figures-of-one-model.md).

**How it showed.** In each case but the last, one hospital admitted one patient between two evaluations, and the audit log gave that patient's loss or age.

| The case | The cause | The fix |
|---|---|---|
| The whole, and then its two regions | Weights were compared only for the present round's sites | They are compared among all the combined sums. So are the numbers of records, if the new set of sites follows from earlier ones. |
| A scored study that is extended | Only studies that train nothing noted their records | All do. |
| A third evaluation of that version | The second, though hidden, replaced what was noted of the first | Each evaluation of a version has its own notes. |
| A metric of the kind `"sum"` | It has no number of records | A few new records in one figure hide all that both rounds have. |
| A site that shows its own figures | The rule did not look at those | It hides them too. |
| Figures from before the upgrade | Their records were not read | They are. |
| Figures of release 0.2.0 gave a missing site's loss | They have no provenance, and passed for not shown | Each that has a value counts as shown. |

A test of this fix found three more. A region and the whole, each evaluated twice, gave the one record that came outside the region (QJ7), so the gains of nested sets are now compared. A site that was pooled in one evaluation and shown in the other covered a new record (QJ3), so its records are now added. We first added those of every shown site, whose own changes then covered the record again (QL6). So did a shown site that was new, or whose own figures were hidden once (QM1). Only a site that the other round has pooled is now added. And the fix took the blur of a training study's counts for new records, and hid the figures of an exact validation (QJ4). Counts are now compared only if both are blurred, or both exact.

**The tests** are in [`new_records.rs`](../../crates/core/ledger/tests/ledger/new_records.rs).

**The cost.** The ledger notes a few bytes for each figure whose number of records differs from the last version's. If a repeated evaluation has one to four records more or less, it now loses all its figures.
