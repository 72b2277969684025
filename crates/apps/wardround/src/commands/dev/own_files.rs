//! Tells a run's own files from those that the user has put into its kits and state folders while it ran.
//!
//! Nodes and agents make their files as they go, so `dev` cannot record each one as it is made. A file that is missing
//! from these lists is set aside at the next run, and not deleted.

use std::fs;
use std::path::Path;

use wardround_site::policy::Policy;

use super::sites::UNCONFINED;

const IN_A_KIT: [&str; 13] = [
    "approved-*",
    "budget-*.jsonl",
    "certificate.pem",
    "cluster-membership.json",
    "cluster.key",
    "cluster.toml",
    "identity.key",
    "milestone.json",
    "root.key",
    "root.pub",
    "rotation.key",
    "seen-version-*",
    "state-folders.jsonl",
];
const IN_A_STATE_FOLDER: [&str; 9] = [
    ".lock",
    "activity.jsonl",
    "format-*",
    "frozen-tensors",
    "local-*.safetensors",
    "masked-upload",
    "memory",
    "receipts.jsonl",
    "uploads-paid-*",
];

/// Whether wardround makes a file such as `name`, which lies in one of the places of the run in `folder`.
pub fn is_wardrounds(folder: &Path, name: &Path) -> bool {
    let parts = Vec::from_iter(name.iter().map(|part| part.to_str().unwrap_or_default()));
    let is_among = |patterns: &[&str], file| patterns.iter().any(|pattern| matches(pattern, file));
    match parts[..] {
        [_] => true,
        [data, ..] if data.starts_with("replica-") => true,
        ["studies", _, file] => is_among(&["charter.json", "site-*.log"], file),
        ["studies", _, state, file] | [state, file] if state.starts_with("state-") => {
            is_among(&IN_A_STATE_FOLDER, file)
        }
        [_, Policy::FILE] => fs::read_to_string(folder.join(name)).is_ok_and(|text| text == UNCONFINED),
        [_, file] => is_among(&IN_A_KIT, file),
        _ => false,
    }
}

fn matches(pattern: &str, file: &str) -> bool {
    pattern
        .split_once('*')
        .map_or(pattern == file, |(start, end)| file.starts_with(start) && file.ends_with(end))
}
