//! Tells a run's own files from those that the user has put into its kits, data and state folders while it ran.
//!
//! Nodes and agents make their files as they go, so `dev` cannot record each one as it is made. A file that is missing
//! from these lists is set aside at the next run, and not deleted. In them, `#` stands for numbers and hashes.

use std::fs;
use std::path::Path;

use wardround_identity::Name;
use wardround_site::approved_code::ApprovedCode;
use wardround_site::policy::Policy;
use wardround_site::studies::CODE_FOLDER;

use super::policy;

const IN_EVERY_KIT: &[&str] = &["certificate.pem", "cluster.toml", "identity.key", "root.pub"];
const IN_THE_ROOTS_FOLDER: &[&str] = &["cluster.toml", "root.key", "root.pub"];
const IN_A_SITES_KIT: &[&str] =
    &["budget-records.jsonl", "given-models.txt", "state-folders.jsonl", "used-models.jsonl"];
const IN_A_NODES_KIT: &[&str] =
    &["cluster-membership.json", "cluster.key", "milestone.json", "revoked.json", "rotation.key"];
/// A study's name follows each of these.
const IN_A_KIT_FOR_EACH_STUDY: [&str; 4] =
    ["approved-", "seen-version-", "unopened-", crate::shown_model::SHOWN];
const IN_A_STATE_FOLDER: [&str; 11] = [
    ".lock",
    "activity.jsonl",
    "format-#",
    "frozen-tensors",
    "local-#.safetensors",
    "masked-upload",
    "memory",
    "model-#",
    "receipts.jsonl",
    "step",
    "uploads-paid-#",
];
const IN_A_DATA_FOLDER: [&str; 24] = [
    ".lock",
    "audit/audit.index",
    "audit/audit.jsonl",
    "batches/#",
    "batches/#.draft",
    "cluster-#",
    "cluster-undecided",
    "format-#",
    "incoming-audit-lines",
    "log/cluster-#",
    "log/cluster-undecided",
    "log/incarnations",
    "log/log.wal",
    "log/log.wal.copy",
    "log/log.wal.shelf-#",
    "log/log.wal.shelf-#.copy",
    "log/log.wal.unfinished",
    "models/#",
    "models/#.draft",
    "models/#.shared",
    "models/new-#.draft",
    "reserve",
    "shares/#",
    "stocked",
];

/// Whether wardround makes a file such as `name`, which lies in one of the places of the run in `folder`.
pub fn is_wardrounds(folder: &Path, studies: &[Name], name: &Path) -> bool {
    let parts = Vec::from_iter(name.iter().map(|part| part.to_str().unwrap_or_default()));
    let is_among = |patterns: &[&str], file: &str| patterns.iter().any(|pattern| matches(pattern, file));
    match parts[..] {
        [_] => true,
        [_, .., file] if is_among(&[".unfinished-#", ".spare-#"], file) => true,
        [data, ..] if data.starts_with("replica-") => is_among(&IN_A_DATA_FOLDER, &parts[1..].join("/")),
        [_, ApprovedCode::FOLDER, file] => is_among(&["#.json", "#.tar", "last.json"], file),
        [_, CODE_FOLDER, ..] | ["studies", _, _, CODE_FOLDER, ..] => true,
        ["studies", _, file] => is_among(&["charter.json", "site-#.log"], file),
        ["studies", _, state, file] | [state, file] if state.starts_with("state-") => {
            is_among(&IN_A_STATE_FOLDER, file)
        }
        [_, Policy::FILE] => fs::read_to_string(folder.join(name)).is_ok_and(|text| policy::is_own(&text)),
        ["root", file] => is_among(IN_THE_ROOTS_FOLDER, file) || is_among(IN_A_NODES_KIT, file),
        [kit, file] if kit.starts_with("site-") && is_among(IN_A_SITES_KIT, file) => true,
        [kit, file] if kit.starts_with("node-") && is_among(IN_A_NODES_KIT, file) => true,
        [_, file] => match IN_A_KIT_FOR_EACH_STUDY.iter().find_map(|start| file.strip_prefix(start)) {
            Some(study) => study.parse().is_ok_and(|study| studies.contains(&study)),
            None => is_among(IN_EVERY_KIT, file),
        },
        _ => false,
    }
}

fn matches(pattern: &str, file: &str) -> bool {
    let Some((start, end)) = pattern.split_once('#') else { return pattern == file };
    let middle = file.strip_prefix(start).and_then(|rest| rest.strip_suffix(end));
    middle.is_some_and(|middle| middle.split('-').all(is_number_or_hash))
}

/// A short run of hexadecimal digits may be a word, such as `face`.
fn is_number_or_hash(text: &str) -> bool {
    text.parse::<u64>().is_ok() || (text.len() >= 12 && text.bytes().all(|byte| byte.is_ascii_hexdigit()))
}
