# An operator's act made a version that no node had

**Who found it.** An independent test of the operator's tools (O7, O10).

**How it showed.** `study restore` went back to a version that a restore had skipped, or of which every copy was damaged. The waiver after a restore gave a study whose models were all deleted a new last version. Either way the newest version could not be fetched, and backups failed. A lost last model also kept every other study from starting.

**The cause.** Only an archived version was put on a majority before it became a version again. The waiver did not look at the version that it renumbers. The check for equal models read only another study's newest file.

**The fix.** The node [puts the model on a majority](../../crates/apps/coordinator/src/api/copies.rs) before it proposes either act, and each replica checks its copy on the way. A waiver for a deleted study changes nothing. We refused it at first, but a script that gives every study its waiver would then stop half way. The upgrade marks a version as deleted that such a waiver has already made. The check for equal models reads any of the other study's last 16 kept versions, since it needs only their header.

**The tests.** `test_a_study_does_not_go_back_to_a_version_that_no_node_has` and `test_a_study_starts_although_the_last_model_of_another_is_lost` in [`test_lost_versions.py`](../../python/tests/test_lost_versions.py), and `no_waiver_gives_a_deleted_study_a_version` in the `ledger` suite.

**The cost.** Going back and the waiver after a restore each read the model once on a majority of the replicas. The proposing node makes this check, and the ledger does not ask for its evidence.
