# After a restore, numbers of versions and rounds are used again

**How it shows.** An independent review found it (P3, C4, K17). After `cluster restore`, the versions after the backup get the numbers of the lost ones, so one number names two models. If one backup is restored twice, round numbers repeat as well.

**The cause.** Version numbers go on from the backup's. Round numbers jump, but always by the same million.

**The fix.** A backup cannot know which numbers were given out after it, or whether it has been restored before. So a restored study takes its numbers from the clock: the time at which the new cluster formed, in seconds, followed by six digits that count as before ([`numbering.rs`](../crates/core/protocol/src/numbering.rs)).

- Round numbers jump when the cluster forms.
- Version numbers jump with the root's waiver, which signs that time. The backup's newest model is listed again under the new number, and a `versions_lost` line records the gap. So each version is still one above the version that it was trained on, and a study that never goes on keeps its numbers. `study restore` is rejected before the waiver, since it would take a lost number.
- A study that the backup lacks may be started again from the same charter. So one that was signed before the restore jumps at its start.
- The last six digits are the version's *step*. Whatever counts versions goes by it: `rounds`, pauses, strict mode, Flower's round, and each site's own check of `max_rounds`. A site refuses a step that goes back, so a lying coordinator gains nothing by faking a gap.
- `audit verify` works the new number out by itself, and requires the line.

We did not ask the operator for the highest lost number, since nobody may know it. Going on above `max_rounds` would give shorter numbers, but the same ones at a second restore.

**The tests.** In [`test_restores.py`](../python/tests/test_restores.py): `test_a_versions_number_never_names_a_second_model`, `test_no_round_number_is_used_twice_although_one_backup_is_restored_twice` and `test_a_study_that_was_started_after_the_backup_uses_no_number_again`. The ledger's [`restores.rs`](../crates/core/ledger/tests/ledger/restores.rs) restores six backups out of order, and `a_gap_in_the_numbers_lets_no_step_be_made_again` tries a false gap on a site.

**The cost.** After a restore, numbers have 16 digits. A trainer that takes a schedule or a 32-bit seed from `task.version` or `task.round` must use `task.step`. A restored study ends at step 999,999. The fix relies on the clock not being set back between two restores.
It needs format 7, so a backup of 0.2.0 needs `cluster finish-upgrade` before the waiver.
