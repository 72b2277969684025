# A rule for deleting took versions that the root wanted

**Who found it.** An independent test of the operator's tools (O3, O12), and a second one (J1).

**How it showed.** There were three ways.

- After `study resume` at a target, the next save deleted the version that had reached it.
- `--keep 6` did not keep the sixth version of a cluster that was restored before it.
- A restore brought back a rule that the root had ended after the backup, and it deleted new versions.

**The cause.** The ledger remembered the target's version only for as long as it paused the study. A restore changes the numbers of later versions, and the rule compared numbers. A backup cannot know of later rules.

**The fix.** All three are now in [the list of reasons](../reasons-to-keep.md). A version that has reached a target stays until `sign-delete --all`. A named version is known by its step. A restore suspends the rule until the operator gives the root's latest one again, and `status` says so. `audit verify` checks all three.

`study resume` at a target also used to drop a pause that was ordered for a later version. It now leaves that.

**The tests.** In the `ledger` suite: `the_version_that_reached_the_target_is_kept_when_the_study_goes_on`, `a_version_that_the_rule_names_is_kept_under_the_number_that_a_restore_gives_it`, `a_restored_cluster_deletes_only_what_its_backup_lacks_until_it_is_given_the_rule_again` and `going_past_the_target_leaves_a_pause_that_was_ordered_for_a_later_version`.

**The cost.** A restore has one more step, and disks fill until it is taken. [A later fix](upgrade-forgets-a-target.md) covers a study that was resumed at its target under release 0.4.0.
