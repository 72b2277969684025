# The retry rule exposed a site by itself, at its deadline or on a conviction

**How it showed** (V3, P5, K16). A sum of six sites was opened and rejected, and one site's link stayed down past the charter's `answer_deadline_s`. The study then saved the other five.
The rejected sum less the saved one was the sixth site's update, with a cosine of 1.000000, and `audit verify` passed. Eight of the first 300 seeds of the deterministic simulation did the same, and the sweep only counted them.
A convicted site lost its protection in the same way, even if it was convicted in another study. The threat model said that an operator does not see the aborted sum, but its `--validate` command does.

**The cause.** We had let progress outrank privacy. When no safe set was left, the leader exempted the sites in the way. The requirements allow a round to be delayed, and never allow an update to be revealed.

**The fix.** Only the root's waiver exempts a site. No automatic way out exists, because every set that is left is unsafe. So the study waits, and `status` names the sites and prints the waiver's command.
The ledger, `audit verify`, the promise checker and the seeds all follow this rule. The seeds fail on any exposure. Their root signs a waiver only after it has tried every set of the usable sites and found none safe, so a needless wait still fails.
What is left of the deadline is in the frozen crate `core/legacy`, and only replays the entries of format 6.

We found one more hole on the way. The rule takes exempt sites out of every set. A waiver for all but one site of a sum therefore left a set of one, which looked exposed already, and so a retry could isolate that site though the waiver did not name it.
The rule now checks the whole sets too.

**The tests.** In `--test ledger`, `no_deadline_ends_the_protection_of_a_site_that_is_offline_or_revoked` and `a_conviction_does_not_end_a_sites_protection`. In `--test retry`, `a_waiver_for_most_sites_of_a_sum_does_not_expose_the_rest`.
In `--test verify`, `in_format_7_no_deadline_exempts_a_site_and_those_of_format_6_end`. With real processes, `python/tests/test_stalls.py`.

**The cost.** After an aborted sum, one site that stays away or is convicted holds a study with fewer than three sites to spare until the root signs. A larger study loses two more sites' updates in the retry after a conviction.
The rule needs format 7, although a leader of this release proposes no exemption in format 6 either. In `status --json`, `retry_wait` has lost `deadline`, and has gained `version` and `repeats_a_saved_step`.

**The independent attack.** With real processes, the review's case waited and then saved when the site returned. A site was revoked after its upload to a retry, and the leader was killed: six sites waited for a waiver for that site alone, eight went on with a safe set, and both logs verified.
No way was found to expose a site that no waiver names. But [some waivers were wider than needed](waivers-too-wide.md).
