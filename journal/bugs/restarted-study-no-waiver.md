# A study that the backup lacked opened a second sum with no waiver

**Who found it.** An independent test of the operator's tools (O6).

**How it showed.** A study began after the last backup, and was started again after the restore. Three of its four hospitals made the first step again, and a reader had the fourth's update at a cosine of 1.0000000.

**The cause.** The ledger gave such a study new numbers, but did not treat its record of opened sums as incomplete.

**The fix.** A study that was signed before the restore waits for the waiver with `--after-backup`, as the backup's own studies do. `audit verify` checks that, and `study sign-waiver` says what the waiver risks.

**The test.** `a_study_that_is_started_again_after_a_backup_is_restored_waits_for_the_roots_waiver` in `gate.rs` (`crates/core/ledger/tests/ledger/gate.rs` at `0ce5907`).

**The cost.** The cluster cannot know whether such a study ever ran. So one that never did waits too, and so does each later run of a series that was signed before the restore.
