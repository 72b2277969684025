//! Finds rules that were saved in the kit under another name. The hospital would believe that they hold.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use super::{Policy, TrainerRules};

/// How the names end that editors and people give to earlier copies of a file.
const BACKUPS: [&str; 7] = ["~", "#", ".bak", ".old", ".orig", ".swo", ".swp"];
/// A kit's own records can be long, and a policy begins well within this.
const MOST_BYTES_READ: u64 = 64 << 10;

/// A file that has "policy" in its name or sets one of the rules, and is neither the policy nor a backup beside it.
pub(super) fn find(kit: &Path) -> io::Result<Option<PathBuf>> {
    let has_policy = kit.join(Policy::FILE).exists();
    for entry in fs::read_dir(kit)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().to_lowercase();
        let is_backup = has_policy && BACKUPS.iter().any(|ending| name.ends_with(ending));
        if entry.file_name() == Policy::FILE || is_backup || name.ends_with(".key") {
            continue;
        }
        if name.contains("policy") || sets_a_rule(&entry.path()) {
            return Ok(Some(entry.path()));
        }
    }
    Ok(None)
}

fn sets_a_rule(path: &Path) -> bool {
    let mut start = Vec::new();
    if !path.is_file()
        || File::open(path).and_then(|file| file.take(MOST_BYTES_READ).read_to_end(&mut start)).is_err()
    {
        return false;
    }
    let tables = [serde_json::json!(Policy::default()), serde_json::json!(TrainerRules::default())];
    let is_a_rule = |key: &str| tables.iter().any(|table| table.get(key).is_some());
    let text = String::from_utf8_lossy(&start);
    let mut keys = text.lines().filter_map(|line| line.split_once('=')).map(|(key, _)| key);
    keys.any(|key| is_a_rule(key.trim_start_matches('\u{feff}').trim().trim_start_matches("trainer.")))
}
