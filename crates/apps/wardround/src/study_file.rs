//! Reads a study file for a command.

use std::path::Path;

use wardround_protocol::{StudyFile, StudyFileError};

/// It also tells the user which of the file's keys can go.
pub fn load(path: &Path) -> Result<StudyFile, StudyFileError> {
    let file = StudyFile::load(path)?;
    for key in file.unneeded_keys() {
        eprintln!("note: {key} in {} is no longer needed, and has no effect; remove it", path.display());
    }
    Ok(file)
}
