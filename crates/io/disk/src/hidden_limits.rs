//! Notices a lack of room that the count of free bytes does not show, as under a quota or without free inodes.
//!
//! Once a write has failed for lack of room, the disk is tried out before its count is believed again.

use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use crate::local::UNFINISHED;
use crate::{Fault, Volume};

/// A trial takes this much room for a moment, or half of what is free. A disk with less explains a failure by itself.
const TRIAL_BYTES: u64 = 128 << 20;
pub(crate) const TRIAL_FILES: usize = 16;
const TRIAL_INTERVAL: Duration = Duration::from_secs(10);

/// What is known of a folder and all its subfolders.
#[derive(Debug, Default)]
pub(crate) struct HiddenLimits {
    is_in_doubt: AtomicBool,
    last_failed_trial: Mutex<Option<Instant>>,
}

impl HiddenLimits {
    pub fn note<T>(&self, outcome: &io::Result<T>) {
        if outcome.as_ref().is_err_and(|error| Fault::of(error) == Fault::Full) {
            self.is_in_doubt.store(true, Ordering::Relaxed);
        }
    }

    /// The free bytes that the volume counts, or 0 if it turns writes down all the same.
    pub fn free_bytes(&self, volume: &dyn Volume, folder: &Path) -> io::Result<u64> {
        let counted = volume.free_bytes(folder)?;
        if !self.is_in_doubt.load(Ordering::Relaxed) {
            return Ok(counted);
        }
        let mut failed_at = self.last_failed_trial.lock().unwrap_or_else(PoisonError::into_inner);
        if failed_at.is_none_or(|at| at.elapsed() > TRIAL_INTERVAL) {
            let is_refused =
                counted >= TRIAL_BYTES && refuses(volume, folder, TRIAL_BYTES.min(counted / 2), 1);
            *failed_at = is_refused.then(Instant::now);
            self.is_in_doubt.store(is_refused, Ordering::Relaxed);
        }
        Ok(if failed_at.is_some() { 0 } else { counted })
    }
}

/// Whether the volume turns down so many bytes for lack of room, if they are spread over so many new files.
pub(crate) fn refuses(volume: &dyn Volume, folder: &Path, bytes: u64, files: usize) -> bool {
    try_out(volume, folder, bytes, files).is_err_and(|error| Fault::of(&error) == Fault::Full)
}

fn try_out(volume: &dyn Volume, folder: &Path, bytes: u64, files: usize) -> io::Result<()> {
    let paths =
        Vec::from_iter((0..TRIAL_FILES).map(|number| folder.join(format!("{UNFINISHED}trial-{number}"))));
    let outcome = paths.iter().try_for_each(|path| volume.open_or_create(path).map(drop)).and_then(|()| {
        let file = volume.open_or_create(&paths[0])?;
        file.write_at(0, &vec![0; bytes.min(1 << 20) as usize])?;
        // A network volume may tell of a quota only now.
        file.sync()?;
        paths[..files]
            .iter()
            .try_for_each(|path| volume.open_or_create(path)?.allocate(bytes.div_ceil(files as u64)))
    });
    paths.iter().for_each(|path| _ = volume.remove(path));
    outcome
}
