//! The memory and the disk space that a study takes.

use serde::Serialize;
use wardround_model::Optimizer;
use wardround_protocol::Room;

use super::Args;
use super::sizes::Sizes;

/// A node's budgets hold it within this, however large the model is. Only a machine with memory to spare gives uploads more.
const MOST_NODE_MEMORY: f64 = 1.5e9;
/// What a program takes apart from a model's values.
const LEAST_MEMORY: f64 = 0.2e9;
const SITE_MEMORY_PER_PARAMETER: f64 = 6.0;

/// These are for a study without differential privacy.
#[derive(Serialize)]
pub struct Machines {
    node_memory_gb: f64,
    /// The free space that each replica needs for a round, and what it keeps of each.
    node_round_disk_gb: f64,
    node_version_disk_gb: f64,
    /// Beyond what the trainer itself needs.
    site_memory_gb: f64,
    site_disk_gb: f64,
}

impl Machines {
    pub fn of(args: &Args, sizes: &Sizes) -> Self {
        let (model, upload) = (args.model_bytes() as f64, sizes.upload);
        let state = args.optimizer.state_len(&args.layout()) as f64;
        let room = Room::of_sizes(args.invite, model as u64, upload as u64, state as u64);
        let all_at_once = LEAST_MEMORY + f64::from(args.invite + 4) * upload + 2.0 * (model + state);
        let is_adaptive = matches!(args.optimizer, Optimizer::FedAdam(_) | Optimizer::FedYogi(_));
        let keeps_float64 = args.parameter_bytes == 8 || is_adaptive;
        let per_parameter = SITE_MEMORY_PER_PARAMETER * if keeps_float64 { 2.0 } else { 1.0 };
        Self {
            node_memory_gb: all_at_once.min(MOST_NODE_MEMORY) / 1e9,
            node_round_disk_gb: room.for_versions(1) as f64 / 1e9,
            node_version_disk_gb: model / 1e9,
            site_memory_gb: (LEAST_MEMORY + per_parameter * args.parameters as f64) / 1e9,
            site_disk_gb: (2.0 * model + sizes.step + upload) / 1e9,
        }
    }

    pub fn describe(&self) -> String {
        let Self { node_memory_gb, node_round_disk_gb, node_version_disk_gb, site_memory_gb, site_disk_gb } =
            self;
        format!(
            "memory       up to {node_memory_gb:.1} GB on a node, and {site_memory_gb:.1} GB at a site beside its trainer; \
             a larger node uses more, to spare its disk\n\
             node disks   {node_round_disk_gb:.2} GB free for a round, and {node_version_disk_gb:.2} GB for each version that is kept\n\
             site disks   {site_disk_gb:.2} GB"
        )
    }
}
