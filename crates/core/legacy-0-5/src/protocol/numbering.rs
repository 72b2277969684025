//! How rounds and versions are numbered after a cluster is restored from a backup.
//!
//! The backup cannot know which numbers were given out after it, nor whether it has been restored before. Only the clock
//! knows that. So from then on a number begins with the time of the restore, in seconds since 1970, and six more digits
//! count as before. Version 41 goes on as version 1798804800000041, and the next is 1798804800000042.

use wardround_identity::Time;

use crate::protocol::Version;

/// What the last six digits can count.
const BLOCK: u64 = 1_000_000;
/// No study gets this far by counting, so every number from here on begins with a time.
const FIRST_WITH_A_TIME: u64 = BLOCK * BLOCK;

/// The last step of a study that has been restored, since the next would need a seventh digit.
pub const LAST_STEP_AFTER_A_RESTORE: u64 = BLOCK - 1;

impl Version {
    /// How many versions the study has made up to this one. It is the version's number, until a backup is restored.
    pub fn step(&self) -> u64 {
        step_of(self.number)
    }
}

/// The step of the version with this number.
pub fn step_of(version: u64) -> u64 {
    if version < FIRST_WITH_A_TIME { version } else { version % BLOCK }
}

/// Where the numbers of a cluster begin that was restored at this time. That is above `last`, the backup's, even if a
/// clock is wrong.
fn first_after_restore(last: u64, restored_at: Time) -> u64 {
    let seconds = restored_at.0 / 1000;
    // A clock that has only just started from 1970 must not give a number that looks like a plain count.
    let seconds = if seconds < BLOCK { seconds + BLOCK } else { seconds };
    let next = last / BLOCK + 1;
    // If a clock was once ahead, so are the backup's numbers. Two restores of it must still not begin at the same one.
    let block = if seconds + 1 < next { next + seconds % BLOCK } else { seconds.max(next) };
    block.saturating_mul(BLOCK)
}

/// The number from which the rounds of a restored study go on. `last` has been moved on by a million already.
pub fn round_after_restore(last: u64, restored_at: Time) -> u64 {
    last.max(first_after_restore(last.saturating_sub(BLOCK), restored_at))
}

/// The new number of a backup's newest version, or `None` if the study has made too many versions to go on.
pub fn version_after_restore(newest: u64, restored_at: Time) -> Option<u64> {
    let step = step_of(newest);
    (step < LAST_STEP_AFTER_A_RESTORE).then(|| first_after_restore(newest, restored_at).saturating_add(step))
}
