# After a restore, numbers of versions and rounds are used again

**How it shows.** An independent review found it (P3, C4, K17). After `cluster restore`, the versions after the backup get the numbers of the lost ones, so one number names two models. If one backup is restored twice, round numbers repeat as well.

**The cause.** Version numbers go on from the backup's. Round numbers jump, but always by the same million.

**The fix.** A backup cannot know which numbers were given out after it, or whether it has been restored before. So a restored study takes its numbers from the clock: the time at which the new cluster formed, in seconds, followed by six digits that count as before ([`numbering.rs`](../../crates/core/protocol/src/numbering.rs)).

- Round numbers jump when the cluster forms.
- Version numbers jump with the root's waiver, which signs that time. The backup's newest model is listed again under the new number, and a `versions_lost` line records the gap. So each version is still one above the version that it was trained on, and a study that never goes on keeps its numbers. `study restore` is rejected before the waiver, since it would take a lost number.
- A study that the backup lacks may be started again from the same charter. So one that was signed before the restore jumps at its start.
- The last six digits are the version's *step*. Whatever counts versions goes by it: `rounds`, pauses, strict mode, Flower's round, and each site's own check of `max_rounds`. A site refuses a step that goes back, so a lying coordinator gains nothing by faking a gap.
- `audit verify` works the new number out by itself, and requires the line.

We did not ask the operator for the highest lost number, since nobody may know it. Going on above `max_rounds` would give shorter numbers, but the same ones at a second restore.

**The tests.** In [`test_restores.py`](../../python/tests/test_restores.py): `test_a_versions_number_never_names_a_second_model`, `test_no_round_number_is_used_twice_although_one_backup_is_restored_twice` and `test_a_study_that_was_started_after_the_backup_uses_no_number_again`. The ledger's [`restores.rs`](../../crates/core/ledger/tests/ledger/restores.rs) restores six backups out of order, and `a_gap_in_the_numbers_lets_no_step_be_made_again` tries a false gap on a site.

**The cost.** After a restore, numbers have 16 digits. A trainer that takes a schedule or a 32-bit seed from `task.version` or `task.round` must use `task.step`. A restored study ends at step 999,999. Numbers can still repeat if a wrong clock makes two restores begin at the very same second.
It needs format 7, so a backup of 0.2.0 needs `cluster finish-upgrade` before the waiver.

**An independent review** used real processes. It set the nodes' clocks back by an hour between two restores, killed all nodes before and after the waiver, wiped the leader, and went back to an archived version across the gap. The sites stopped, no number came twice, and the log verified. It found four flaws, which are mended:

- If the backup's numbers were ahead of the clock, every restore of it began at the same number. The clock's last six digits are now added in that case.
- In format 6, the waiver was taken and numbers were used again. So they were if a lost study was started again, even after `finish-upgrade`. Nodes now refuse both until the format is raised, and the raise keeps the time of the restore.
- A backup of format 6 without any study has no place for that time. It is now restored in format 7.
- A study at step 999,999 took the waiver and went on waiting for it. It now rejects the waiver and says why.

Their tests are in `restores.rs`, and `test_a_backup_of_format_6_gives_out_no_number_before_the_format_is_raised` is in [`test_stored_alliances.py`](../../python/tests/test_stored_alliances.py).
