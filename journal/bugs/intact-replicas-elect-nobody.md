# Intact replicas elected nobody

**These bugs are fixed.** Release 0.4.0 has them. An independent test of the storage found them (L2, L13).

## They had to copy deleted versions

After a general power cut, each replica must copy its peers' files before it votes. One had been away, and still had 25 versions that were deleted since. Those did not fit on the other two, and making room needs a leader.

A list of files now says how far its node's ledger has come. A node skips a file of an older ledger's list if its own ledger has deleted or archived that version.
The first idea was to have lists name what was deleted. But the node that must skip a file knows that already, and the one that lagged does not.

The test is `test_after_a_power_cut_no_replica_must_copy_deleted_versions_before_it_votes`.

## A clean stop was worse than a crash

With one of five down, three others were stopped cleanly and started together. Each had left its farewell with the fourth, so its claim held only together with that one's answer. Each had that answer, but told the other two that it was doubtful, because it judged its claim without any.

A replica at the gate now judges its claim by the answers to its latest probes. Only the latest count, so that a farewell's holder which has become unreachable stops vouching at once. The model checker has the same rule.

The test is `with_one_of_five_gone_three_others_may_stop_cleanly_and_start_together`.
