//! The kit's list of the state folders that its agents have used. With it, `report` finds every study's records, and
//! each agent hides the other agents' secrets from its trainer too.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

#[derive(PartialEq, Serialize, Deserialize)]
pub struct StateFolder {
    pub study: Name,
    pub folder: PathBuf,
}

const FILE: &str = "state-folders.jsonl";

pub fn in_kit(kit: &Path) -> io::Result<Vec<StateFolder>> {
    match fs::read_to_string(kit.join(FILE)) {
        Ok(text) => Ok(text.lines().filter_map(|line| serde_json::from_str(line).ok()).collect()),
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

/// Several agents may start at once, so the line is appended in one write.
pub fn add(kit: &Path, new: &StateFolder) -> io::Result<()> {
    if in_kit(kit)?.contains(new) {
        return Ok(());
    }
    let mut file = File::options().append(true).create(true).open(kit.join(FILE))?;
    file.write_all((serde_json::to_string(new)? + "\n").as_bytes())?;
    file.sync_all()?;
    File::open(kit)?.sync_all()
}
