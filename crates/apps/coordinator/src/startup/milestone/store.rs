//! Where a milestone is kept: in the node's kit, and again in the machine's memory.
//!
//! The kit's file outlasts a reboot, but it can be damaged or put back from an older copy. The copy in memory cannot be
//! put back, so only that one shows that the node has confirmed nothing more.

use serde::{Deserialize, Serialize};
use wardround_disk::{Disk, File};
use wardround_identity::{Digest, Kit, KitError};
use wardround_replica::admission::{Milestone, Record};

/// The name of the copy in the witness's folder.
const IN_MEMORY: &str = "milestone";
/// That copy is padded to this length, so that one write replaces it.
const COPY_BYTES: usize = 512;

#[derive(Default)]
pub struct MilestoneStore {
    in_memory: Option<File>,
}

/// The text of either copy.
#[derive(Serialize, Deserialize)]
struct Checked {
    #[serde(flatten)]
    milestone: Milestone,
    /// Release 0.4.0 left it out.
    checksum: Option<String>,
}

impl MilestoneStore {
    pub fn open(kit: &Kit, witness: Option<&Disk>) -> (Self, Record) {
        let in_memory = witness.and_then(|it| parse(&it.read(IN_MEMORY).ok()?));
        let store = Self { in_memory: witness.and_then(|it| it.open_or_create(IN_MEMORY).ok()) };
        let in_kit = match kit.milestone() {
            Ok(None) => {
                return (
                    store,
                    Record { is_read_only: !kit.can_store_first_milestone(), ..Record::default() },
                );
            }
            Ok(Some(text)) => parse(text.as_bytes()),
            Err(_) => None,
        };
        // The copy in memory is written first. If it is behind, the kit has been used elsewhere.
        let is_current = |copy: &Milestone| {
            in_kit.as_ref().is_none_or(|it| it.cluster == copy.cluster && it.place() <= copy.place())
        };
        let exact = in_memory.filter(is_current);
        let (is_exact, milestone) = (exact.is_some(), exact.or(in_kit));
        let is_read_only = milestone.as_ref().is_some_and(|it| kit.store_milestone(&text_of(it)).is_err());
        let is_damaged = milestone.is_none();
        (store, Record { milestone, is_exact, is_damaged, is_read_only, ..Record::default() })
    }

    /// It may block, but it waits for no sync.
    pub fn write(&self, kit: &Kit, milestone: &Milestone) -> Result<(), KitError> {
        let text = text_of(milestone);
        if let Some(file) = &self.in_memory {
            // If this fails, the copy falls behind the kit's, and so is not used.
            _ = file.write_at(0, format!("{text:<COPY_BYTES$}").as_bytes());
        }
        kit.store_milestone(&text)
    }
}

pub fn text_of(milestone: &Milestone) -> String {
    let checked = Checked { milestone: milestone.clone(), checksum: Some(checksum_of(milestone)) };
    serde_json::to_string(&checked).expect("it has only text and numbers")
}

/// Whatever follows the text is padding.
fn parse(bytes: &[u8]) -> Option<Milestone> {
    let Checked { milestone, checksum } =
        serde_json::Deserializer::from_slice(bytes).into_iter().next()?.ok()?;
    checksum.is_none_or(|checksum| checksum == checksum_of(&milestone)).then_some(milestone)
}

fn checksum_of(milestone: &Milestone) -> String {
    let json = serde_json::to_vec(milestone).expect("it has only text and numbers");
    format!("{:.16}", Digest::of(&json).to_string())
}
