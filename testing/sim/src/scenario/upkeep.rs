//! What the operator does to the cluster while the study runs.

use super::When;
use super::fields::{Fields, Parsed};

#[derive(Clone, Debug)]
pub struct UpkeepEvent {
    pub when: When,
    pub action: UpkeepAction,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UpkeepAction {
    /// A new replica, with the next id, takes this one's place.
    Replace {
        node: u64,
    },
    Backup,
    /// Of all versions but the newest.
    Archive,
    /// Of the cluster key.
    RotateKey,
}

impl UpkeepEvent {
    pub(super) fn parse(table: &mut Fields) -> Parsed<Self> {
        let action = match table.required::<String>("action")?.as_str() {
            "replace" => UpkeepAction::Replace { node: table.required("node")? },
            "backup" => UpkeepAction::Backup,
            "archive" => UpkeepAction::Archive,
            "rotate_key" => UpkeepAction::RotateKey,
            other => return Err(table.bad("action", &format!("unknown action `{other}`"))),
        };
        Ok(Self { when: When::parse(table)?, action })
    }
}
