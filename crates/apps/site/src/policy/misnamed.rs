//! Finds rules that were saved under another name, or in a folder next to the right one. The hospital would believe
//! that they hold.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use super::{Policy, TrainerRules};
use crate::approved_code::ApprovedCode;

/// How the names end that editors and people give to earlier copies of a file.
const BACKUPS: [&str; 7] = ["~", "#", ".bak", ".old", ".orig", ".swo", ".swp"];
/// How the names of a kit's own files begin that go on with the name of a study, a data set or a lead.
const OWN_FILES: [&str; 4] = ["approved-", "budget-", crate::mandates::FILE_PREFIX, "seen-version-"];
/// A kit's own records can be long, and a policy begins well within this.
const MOST_BYTES_READ: u64 = 64 << 10;
/// How many folders deep a policy is looked for. A kit may have been made in a folder that holds much else.
const MOST_DEPTH: usize = 3;

/// A file that seems to be meant as the policy, and is neither the policy nor a backup of it.
pub(super) fn find(kit: &Path) -> io::Result<Option<PathBuf>> {
    let has_policy = kit.join(Policy::FILE).exists();
    for entry in fs::read_dir(kit)? {
        let (name, path) = entry.map(|entry| (entry.file_name(), entry.path()))?;
        let lower = name.to_string_lossy().to_lowercase();
        if name == Policy::FILE || (has_policy && is_backup(&lower)) || lower.ends_with(".key") {
            continue;
        }
        // A study's code may have any file.
        if lower.starts_with(ApprovedCode::FOLDER) {
            continue;
        }
        let found = if path.is_dir() {
            find_below(&path, has_policy, MOST_DEPTH)
        } else {
            let text = start_of(&path);
            // A study may have the word in its name, and so may its charter, which is JSON.
            let is_of_a_study =
                OWN_FILES.iter().any(|start| lower.starts_with(start)) || text.contains("\"signature\"");
            (sets_a_rule(&text) || (lower.contains("policy") && !is_of_a_study)).then_some(path)
        };
        if found.is_some() {
            return Ok(found);
        }
    }
    let beside = std::path::absolute(kit)?.with_file_name(Policy::FILE);
    Ok((!has_policy && sets_a_rule(&start_of(&beside))).then_some(beside))
}

/// Other programs' files may lie here, so it takes a file that has a fitting name and sets a rule.
fn find_below(folder: &Path, has_policy: bool, depth: usize) -> Option<PathBuf> {
    let name_of = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    // Kubernetes keeps the true files of a mounted kit in folders whose names begin with two dots.
    if depth == 0 || name_of(folder).starts_with("..") || (has_policy && is_backup(&name_of(folder))) {
        return None;
    }
    fs::read_dir(folder).ok()?.flatten().map(|entry| entry.path()).find_map(|path| {
        if path.is_dir() {
            return find_below(&path, has_policy, depth - 1);
        }
        let name = name_of(&path);
        let is_named =
            name.contains("policy") || name.ends_with(".toml") || name_of(folder).contains("policy");
        let text =
            if is_named && !(has_policy && is_backup(&name)) { start_of(&path) } else { String::new() };
        // A study file has `least_cell` too.
        let is_policy = name.contains("policy") || toml::from_str::<Policy>(&text).is_ok();
        (is_policy && sets_a_rule(&text)).then_some(path)
    })
}

fn is_backup(name: &str) -> bool {
    BACKUPS.iter().any(|ending| name.ends_with(ending)) || ["old", "backup", "backups"].contains(&name)
}

/// The ASCII characters at the start of a file. Every key is among them, whether the file is in UTF-8 or UTF-16.
fn start_of(path: &Path) -> String {
    let mut start = Vec::new();
    if path.is_file() {
        _ = File::open(path).and_then(|file| file.take(MOST_BYTES_READ).read_to_end(&mut start));
    }
    start.into_iter().filter(|&byte| byte != 0 && byte.is_ascii()).map(char::from).collect()
}

fn sets_a_rule(text: &str) -> bool {
    let tables = [serde_json::json!(Policy::default()), serde_json::json!(TrainerRules::default())];
    let is_a_rule = |key: &str| tables.iter().any(|table| table.get(key).is_some());
    let mut keys = text.lines().filter_map(|line| line.split_once('=')).map(|(key, _)| key);
    keys.any(|key| is_a_rule(key.trim().trim_start_matches("trainer.")))
}
