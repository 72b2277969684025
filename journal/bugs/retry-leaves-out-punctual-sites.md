# A retry threw punctual sites out needlessly

**How it showed** (P10). Two of eight sites were left out of a retry that was sealed 2 s into a time box of 10 s, although the retry rule allowed all eight.

**The cause.** As soon as the accepted uploads had a quorum in a set that the rule forbade, the leader left sites out. It did not wait for those at work.
The same mistake had a second form. If the rule forbade the set of all the online sites, the round closed at the first allowed quorum, when it could have counted all but two or three.

**The fix.** A retry waits as any other round does, for as long as the sites at work could make a larger allowed set.

**The tests.** `a_retry_waits_for_the_sites_at_work_before_it_leaves_any_out` and `a_retry_that_cannot_count_all_its_sites_counts_as_many_as_the_rule_allows`, in `--test ledger`.

**The cost.** A retry may now last its whole time box.
