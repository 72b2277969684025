# A site that was cut short, or had lost its local tensors, showed in a repeated step

**This bug is open** in the cases under "What is left". An independent test of the core found it (YB1).

**How it showed.** A study went back with `--same-sites`. One site's machine was busy, so `task.should_stop` ended its training early. The two steps differed by that site's update, at a cosine of 0.9976. A site that had lost its local tensors showed at 0.99997. After a rejected model, the nodes saw the same without any waiver.

**The cause.** The gate took a site's update to be the same in both sums. The agent could know better, and did not tell it.

**The fix.** The Python package tells the agent if the script has seen its time run out, and the agent knows whether it had the version's own local tensors. In either case the site sends a signed *work note* before it masks its update. The note is in no audit line.
In a repeated step, a site's term does not cancel if it was cut short in either sum, or had its tensors in only one. The study then does without enough other sites to hide it, or `status` asks for a waiver that names just that site. An amended time box is covered, since it matters only where it cuts a site short.
A retry in which a site is newly cut short stays closed, and the study goes on once that site finishes in time.

| Option | Why not |
|---|---|
| Stop the trainer at the same batch as the first time | The site would ignore the time box, though a longer box is a usual reason for going back |
| Judge by when uploads arrive | A trainer that overruns the box and finishes its work would need a waiver for nothing |
| Count every term as changed once the box is amended | It would need a waiver for all sites even if none was cut short, and would miss a busy machine |

These options were weighed on paper.

**The tests** are in [`other_training.rs`](../crates/core/ledger/tests/ledger/other_training.rs), and in [`test_going_back.py`](../python/tests/test_going_back.py) on real processes.

**The cost.** One small entry for each site that is cut short in a round. A small study with one or two such sites needs a waiver for them to repeat a step.

**What is left.** The retry of a lost sum passes over a site that this sum had already cut short. Otherwise a study with one slow site would need the root after every sum that is too coarse, and the waiver would show the same. Only the nodes and `--validate` see the lost sum.
Three or more such sites of like weights are taken to hide each other, though two may stop at the same batch twice. A trainer that does not use the Python package must set `cut_short` itself. A note is lost if its agent dies before delivering it, and its upload is counted all the same.
`a_site_that_was_cut_short_in_a_lost_sum_is_not_shown_by_the_retry` shows the first case.
