# A site that was cut short, or had lost its local tensors, showed in a repeated step

**This bug is open.** Two steps that differ only in how far one site's training came differ by a part of its update. [Scaling that update](../cut-short.md) was built and measured, and lost. The test is the expected failure in [`test_cut_short.py`](../../python/tests/test_cut_short.py).

The rest of this page tells of the work notes of 0.5.0, which went with the gate. An independent test of the core found the bug (YB1).

**How it showed.** A study went back with `--same-sites`. One site's machine was busy, so `task.should_stop` ended its training early. The two steps differed by that site's update, at a cosine of 0.9976. A site that had lost its local tensors showed at 0.99997. After a rejected model, the nodes saw the same without any waiver.

**The cause.** The gate took a site's update to be the same in both sums. The agent could know better, and did not tell it.

**The fix.** The Python package tells the agent if the script has seen its time run out, and the agent knows whether it had the version's own local tensors. In either case the site sends a signed *work note* before it masks its update. The note is in no audit line.
In a repeated step or a retry, a site's term does not cancel if it was cut short in either sum, or began the two with other local tensors. The study then does without enough other sites to hide it, or `status` asks for a waiver that names just that site. An amended time box is covered, since it matters only where it cuts a site short.
A retry in which a site is newly cut short stays closed, and the study goes on once that site finishes in time.

| Option | Why not |
|---|---|
| Stop the trainer at the same batch as the first time | The site would ignore the time box, though a longer box is a usual reason for going back |
| Judge by when uploads arrive | A trainer that overruns the box and finishes its work would need a waiver for nothing |
| Count every term as changed once the box is amended | It would need a waiver for all sites even if none was cut short, and would miss a busy machine |

These options were weighed on paper.

**Trainers that go by `time_left`.** An independent test of the fix (QH2) got a cosine of 0.9997 from a script that stopped at `task.time_left < 2`, and from a Flower client that heeded `config["time_left"]`. The package had noted only a reading of exactly 0.
It now notes a trainer that has heeded the time, and has used at least half of it when it submits. A loop that stops because one more like piece does not fit has always used that much.
To note every slow Flower client would make honest studies wait, and let three of them seem to hide a fourth. So the time is a subclass of `float` (`python/wardround/_clock.py` at `0ce5907`) that notices arithmetic and comparisons. A comparison that finds enough time does not count. Code that takes only an exact `float`, such as `yaml.safe_dump`, needs `float(...)` around it.
[`test_cut_short.py`](../../python/tests/test_cut_short.py) tests this on a clock that the script moves.

**The tests** of the gate are in `other_training.rs` (`crates/core/ledger/tests/ledger/other_training.rs` at `0ce5907`), and in [`test_going_back.py`](../../python/tests/test_going_back.py) on real processes.

**The cost.** One small entry for each site that is cut short in a round. A small study with one or two such sites needs a waiver for them to repeat a step, or to retry a sum that was opened and lost.

**A retry gets no exception.** The first fix passed over a site that the lost sum had already cut short, so that a study with one slow site would not need the root. But the two sums then differ by a few of that site's batches, which says more about single patients than its whole update does.
The exception is gone. A study with sites to spare leaves enough of them out by itself, and so does not wait. Nor does one in which at least three sites of like weights train until their time is up. `a_site_that_was_cut_short_in_a_lost_sum_is_not_shown_by_the_retry` and the next test have 3, 5 and 12 unequal sites.

An independent test of that change (QJ2) found a needless wait after a sum that was too coarse, for a script that only printed `task.time_left` as it went. A reading that is only turned into text no longer counts. So a script that both prints a reading and hands it to compiled code is now missed, if it also reads the time later.

**Which local tensors (QH3).** The note on them was one bit, so "other tensors" in both sums counted as the same ones. A site that had missed the round before trained with older tensors, lost its state folder, and repeated the step with the first model's. It showed at a cosine of 0.9996.
The note now says how many steps had led to the tensors. A version's number would not do, since a repeated step makes the same tensors under another. `test_a_site_that_had_older_local_tensors_and_then_none_is_not_shown_by_a_repeated_step` tests it.

**What is left.** Three or more such sites of like weights are taken to hide each other, though two may stop at the same batch twice. A trainer that does not use the Python package must set `cut_short` itself.

The guess about `time_left` can be wrong (the rest of QH2). The expected failures in `test_cut_short.py` show the first three of these cases.

- A trainer that the clock stops in the first half of its time is not noted.
- Nor is a Flower client that only hands the number to compiled code, such as `timedelta`, or passes it on as text.
- A trainer that computes with the number, or a script that reads it only at the start or logs it with `%f`, is noted if it finishes all its work in the second half. It may then be taken to hide another site, or make a repeated step or a retry wait. `task.should_stop` needs no such guess.
- Only what the submitting process of rank 0 does with the time is seen.
- The package of 0.4.0 notes nothing, even for `should_stop`, and the agent accepts it.

**No rule on one training can be right.** Take two scripts that read the time once, divide it by three, train four batches and submit. One has only four batches, and the other has stopped at a third of its time. The package sees the same calls at the same moments, so it must miss the second or wrongly note the first.
Only a comparison of the two attempts' updates can tell them apart. We [modelled that](retry-shows-records.md#a-fingerprint-from-each-site), and it works only if every trainer repeats every bit.
