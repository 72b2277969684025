//! The settings that a study's operator chooses.

use serde::{Deserialize, Serialize};
use wardround_model::Optimizer;

/// The settings in force. The operator chooses them, within the charter.
///
/// Before adding one, ask whether it could help to isolate a site. If so, the charter must limit it:
/// `journal/charter.md` gives the answer for each of these.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settings {
    /// Versions to save.
    pub rounds: u64,
    pub invite: u32,
    pub quorum: u32,
    /// How long training usually takes. It is also the round's time box: trainers that can stop early are asked to have
    /// their updates in by then.
    pub expected_training_ms: u64,
    /// After the time box: how much longer a round may take for 1% more records, in hundredths of a percent. At 0 a
    /// round closes at its quorum, even within the time box.
    pub inclusion_hundredths: u32,
    /// Round each step within the charter's precision, so that sites can fetch it in place of the whole model.
    pub compact_steps: bool,
    pub graph: Graph,
    pub optimizer: Optimizer,
    /// Pause once the sites' evaluation reaches this.
    pub target: Target,
    /// A JSON object that every trainer gets.
    pub trainer_settings: String,
}

/// Who masks with whom.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Graph {
    /// Each site masks with as few neighbours as the colluders allow.
    #[default]
    Ring,
    /// Every site masks with every other, which gives a baseline for the ring. It is off because it is no safer, and removing
    /// the masks of 30 dropouts among 300 sites takes five times as long. Choose it only to compare. See `journal/ring.md`.
    Complete,
}

/// Reached when any of its figures is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub auroc_millionths: Option<u32>,
    pub auprc_millionths: Option<u32>,
    pub loss_millionths: Option<u64>,
}
