//! Where a milestone is kept: in the node's kit, and again in the machine's memory.
//!
//! The kit's file outlasts a reboot, but it can be damaged or put back from an older copy. The copy in memory cannot be
//! put back, so only that one shows that the node has confirmed nothing more.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_disk::{Disk, File};
use wardround_identity::{Digest, Kit, KitError};
use wardround_ledger::NodeId;
use wardround_replica::Place;

/// The name of the copy in the witness's folder.
const IN_MEMORY: &str = "milestone";
/// That copy is padded to this length, so that one write replaces it.
const COPY_BYTES: usize = 512;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Milestone {
    /// The cluster id.
    pub cluster: String,
    index: u64,
    pub replicas: BTreeSet<NodeId>,
    #[serde(default)]
    term: u64,
    /// The term and the index that the node had reached before the latest forced start. Release 0.4.0 left them out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    before_forced_start: Option<(u64, u64)>,
    /// The history which that start began, if another has begun since without being forced.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    forced_history: Option<u64>,
    /// Release 0.4.0 wrote the machine's boot here. Nothing uses it any more.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    machine_boot: Option<String>,
}

/// What a node's kit shows when the node starts.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Record {
    pub milestone: Option<Milestone>,
    /// Whether the node has confirmed nothing beyond it, or an operator has given that up.
    pub is_exact: bool,
    /// Whether there is a milestone that cannot be read.
    #[serde(default)]
    pub is_damaged: bool,
    /// Whether the kit takes no notes, so that its milestone may be of a cluster that was replaced long ago.
    #[serde(default)]
    pub is_read_only: bool,
    /// Whether the node has started from a log that no leader has added to, as after a restore.
    #[serde(default)]
    pub follows_a_restore: bool,
}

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
        let in_memory = witness.and_then(|it| Milestone::parse(&it.read(IN_MEMORY).ok()?));
        let store = Self { in_memory: witness.and_then(|it| it.open_or_create(IN_MEMORY).ok()) };
        let in_kit = match kit.milestone() {
            Ok(None) => {
                return (
                    store,
                    Record { is_read_only: !kit.can_store_first_milestone(), ..Record::default() },
                );
            }
            Ok(Some(text)) => Milestone::parse(text.as_bytes()),
            Err(_) => None,
        };
        // The copy in memory is written first. If it is behind, the kit has been used elsewhere.
        let is_current = |copy: &Milestone| {
            in_kit.as_ref().is_none_or(|it| it.cluster == copy.cluster && it.place() <= copy.place())
        };
        let exact = in_memory.filter(is_current);
        let (is_exact, milestone) = (exact.is_some(), exact.or(in_kit));
        let is_read_only = milestone.as_ref().is_some_and(|it| kit.store_milestone(&it.text()).is_err());
        let is_damaged = milestone.is_none();
        (store, Record { milestone, is_exact, is_damaged, is_read_only, follows_a_restore: false })
    }

    /// It may block, but it waits for no sync.
    pub fn write(&self, kit: &Kit, milestone: &Milestone) -> Result<(), KitError> {
        let text = milestone.text();
        if let Some(file) = &self.in_memory {
            // If this fails, the copy falls behind the kit's, and so is not used.
            _ = file.write_at(0, format!("{text:<COPY_BYTES$}").as_bytes());
        }
        kit.store_milestone(&text)
    }
}

impl Milestone {
    /// `known` has this node's earlier milestones, the latest last.
    pub fn new<'a>(
        cluster: String,
        place: Place,
        replicas: BTreeSet<NodeId>,
        known: impl Iterator<Item = &'a Self>,
    ) -> Self {
        let reached_before = |it: &Self| match it.place().history() < place.history() {
            true => it.place(),
            false => it.before_forced_start(),
        };
        let known = known.filter(|it| it.cluster == cluster);
        let (before_forced_start, forced_history) = if place.is_forced() {
            let before = known.map(reached_before).max().unwrap_or_default();
            (Some((before.term, before.index)), None)
        } else {
            known.filter_map(|it| Some((it.before_forced_start?, it.forced_history()))).last().unzip()
        };
        Self {
            cluster,
            index: place.index,
            replicas,
            term: place.term,
            before_forced_start,
            forced_history,
            machine_boot: None,
        }
    }

    pub fn place(&self) -> Place {
        Place { term: self.term, index: self.index }
    }

    /// Logs of an earlier history than this are from before the latest forced start.
    pub fn forced_history(&self) -> u64 {
        self.forced_history.unwrap_or(self.place().history())
    }

    /// What a log must hold if the latest forced start is undone.
    pub fn before_forced_start(&self) -> Place {
        self.before_forced_start.map_or(self.place(), |(term, index)| Place { term, index })
    }

    pub fn text(&self) -> String {
        let checked = Checked { milestone: self.clone(), checksum: Some(self.checksum()) };
        serde_json::to_string(&checked).expect("it has only text and numbers")
    }

    /// Whatever follows the text is padding.
    fn parse(bytes: &[u8]) -> Option<Self> {
        let Checked { milestone, checksum } =
            serde_json::Deserializer::from_slice(bytes).into_iter().next()?.ok()?;
        checksum.is_none_or(|checksum| checksum == milestone.checksum()).then_some(milestone)
    }

    fn checksum(&self) -> String {
        let json = serde_json::to_vec(self).expect("it has only text and numbers");
        format!("{:.16}", Digest::of(&json).to_string())
    }
}
