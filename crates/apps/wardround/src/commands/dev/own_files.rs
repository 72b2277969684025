//! Tells a run's own files from those that the user has put into its kits, data and state folders while it ran.
//!
//! Nodes and agents make their files as they go, so `dev` cannot record each one as it is made. A file that is missing
//! from these lists is set aside at the next run, and not deleted. In them, `*` stands for any text, and `#` for
//! numbers and hashes.

use std::fs;
use std::path::Path;

use wardround_identity::Name;
use wardround_site::policy::Policy;

use super::sites::UNCONFINED;

const IN_A_KIT: [&str; 11] = [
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
    "state-folders.jsonl",
];
/// A study's name follows each of these.
const IN_A_KIT_FOR_EACH_STUDY: [&str; 3] = ["approved-", "seen-version-", crate::shown_model::SHOWN];
const IN_A_STATE_FOLDER: [&str; 9] = [
    ".lock",
    "activity.jsonl",
    "format-#",
    "frozen-tensors",
    "local-#.safetensors",
    "masked-upload",
    "memory",
    "receipts.jsonl",
    "uploads-paid-#",
];
const IN_A_DATA_FOLDER: [&str; 14] = [
    ".lock",
    "audit/audit.index",
    "audit/audit.jsonl",
    "batches/#",
    "cluster-#",
    "cluster-undecided",
    "format-#",
    "log/cluster-#",
    "log/cluster-undecided",
    "log/incarnations",
    "log/log.wal",
    "log/log.wal.fresh",
    "models/#",
    "shares/#",
];

/// Whether wardround makes a file such as `name`, which lies in one of the places of the run in `folder`.
pub fn is_wardrounds(folder: &Path, studies: &[Name], name: &Path) -> bool {
    let parts = Vec::from_iter(name.iter().map(|part| part.to_str().unwrap_or_default()));
    let is_among = |patterns: &[&str], file: &str| patterns.iter().any(|pattern| matches(pattern, file));
    match parts[..] {
        [_] => true,
        [_, .., file] if matches(".unfinished-#", file) => true,
        [data, ..] if data.starts_with("replica-") => is_among(&IN_A_DATA_FOLDER, &parts[1..].join("/")),
        ["studies", _, file] => is_among(&["charter.json", "site-#.log"], file),
        ["studies", _, state, file] | [state, file] if state.starts_with("state-") => {
            is_among(&IN_A_STATE_FOLDER, file)
        }
        [_, Policy::FILE] => fs::read_to_string(folder.join(name)).is_ok_and(|text| text == UNCONFINED),
        [_, file] => match IN_A_KIT_FOR_EACH_STUDY.iter().find_map(|start| file.strip_prefix(start)) {
            Some(study) => study.parse().is_ok_and(|study| studies.contains(&study)),
            None => is_among(&IN_A_KIT, file),
        },
        _ => false,
    }
}

fn matches(pattern: &str, file: &str) -> bool {
    let Some((start, end)) = pattern.split_once(['*', '#']) else { return pattern == file };
    let is_numbers = |text: &str| text.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-');
    let middle = file.strip_prefix(start).and_then(|rest| rest.strip_suffix(end));
    middle.is_some_and(|middle| pattern.contains('*') || is_numbers(middle))
}
