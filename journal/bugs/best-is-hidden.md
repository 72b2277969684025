# A version whose mistakes are all at one or two sites cannot be the best

**It is fixed** in release 0.6.0, in which [the sites vote](../votes-for-the-best.md). The rest of this page describes the earlier releases, and its argument holds only for rules that go by pooled figures. The bound for a small count is gone. `test_a_version_whose_mistakes_are_all_at_two_sites_is_the_best` shows it.

**How it showed.** An independent test of the clients (Z5) chose the best version by its accuracy. From version 2 on, the model made 3 mistakes in 900 records, so its accuracy was hidden. The study ran all its rounds, and named version 1, with 0.8, as the best.

**The cause.** Versions are ranked by the figures in the audit log, so that `audit verify` can check the choice. A hidden figure is passed over.

**The fix.** In the metric that `[best]` names, a count below the least cell is replaced by the least cell less a half, and `provenance.errors` says how far off that can be. The figure is then the same for every small count, like the "<5" of a published table. It beats every version whose count is shown, and uses up the patience.

A first form gave such a figure at both ends of a rate. An independent test of the fix (QC2) had an untrained model find no case. Its bound flattered it, so it became the best and ended the study. A bound is now given only at the end that the rule favours, where it understates, and only if there are at least two least cells of records.

A loss that is a rate of errors, and a low rate in percent, at first got no such figure, and now do. A total of 300 may be 3 mistakes in percent or 300 as a fraction. The bound for percent holds in both cases, and is given only if few records are unusual. A loss does not count those, so it gets none (QK6).

Ranking by the true figure would have put it into the replicated log, and the order of the versions would have told of the hidden counts.

**What is left.** A count to which only one or two sites added is hidden whatever its size. No rule can rank it, even one that shows no figure. Say that the best version so far has 41 mistakes, and that all of the next one's are at one site. Whether that version becomes the best tells every reader whether the site has fewer than 41. If a later version with 39 then takes its place, the site had exactly 40. So a right ranking is a figure of one site, which another promise forbids, and we keep the one on privacy.
With many sites it is rare. The loss is hidden far less often, and is the safer choice in a small study.

**The tests** are `test_a_version_with_too_few_mistakes_to_show_is_the_best_and_the_patience_runs_out` and the next in [`test_choosing.py`](../../python/tests/test_choosing.py), and `a_small_count_in_the_ranked_metric_gives_the_same_bound_whatever_it_is` and the next in [`disclosure`](../../crates/core/model/tests/disclosure/main.rs). The expected failure is in [its `open_bugs.rs`](../../crates/core/model/tests/disclosure/open_bugs.rs).

**The cost.** Readers learn that this count is below the least cell, and the number of records. Of several versions with such a count, the first is the best.
