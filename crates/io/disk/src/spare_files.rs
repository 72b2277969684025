//! Empty files that only hold inodes, for folders whose owner cannot run without making a file now and then.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, PoisonError};

use crate::{Fault, OpenFile, Volume};

/// The replicated log needs two new files at once, and may lose one of their inodes to another store.
const PER_FOLDER: usize = 3;

/// The spare files that a folder and its subfolders have given up.
#[derive(Debug, Default)]
pub(crate) struct SpareFiles {
    spent: Mutex<Vec<PathBuf>>,
}

impl SpareFiles {
    pub fn keep_in(&self, volume: &dyn Volume, folder: &Path) {
        let missing = Vec::from_iter(paths_in(folder).filter(|path| volume.open_or_create(path).is_err()));
        let mut spent = self.spent.lock().unwrap_or_else(PoisonError::into_inner);
        spent.retain(|path| !missing.contains(path));
        spent.extend(missing);
    }

    /// Gives up spare files of the folder until the file can be made. `None` if that does not help.
    pub fn spend_on(
        &self,
        volume: &dyn Volume,
        folder: &Path,
        path: &Path,
    ) -> Option<io::Result<Box<dyn OpenFile>>> {
        let mut spent = self.spent.lock().unwrap_or_else(PoisonError::into_inner);
        let removed = paths_in(folder).filter(|spare| volume.remove(spare).is_ok());
        let mut attempts = removed.map(|spare| {
            spent.push(spare);
            volume.open_or_create(path)
        });
        attempts.find(|made| !made.as_ref().is_err_and(|error| Fault::of(error) == Fault::Full))
    }

    /// Makes those under this folder again for which there is room.
    pub fn refill(&self, volume: &dyn Volume, folder: &Path) {
        if let Ok(mut spent) = self.spent.try_lock() {
            spent.retain(|path| !path.starts_with(folder) || volume.open_or_create(path).is_err());
        }
    }
}

fn paths_in(folder: &Path) -> impl Iterator<Item = PathBuf> {
    (0..PER_FOLDER).map(|number| folder.join(format!(".spare-{number}")))
}
