//! The costs that must be caught while a run is under way. They are measured from outside the nodes.

use super::cluster::Cluster;
use super::{Stage, disks};

#[derive(Default)]
pub struct Meter {
    /// All the nodes' CPU time from each round's first share to its end.
    pub unmask_cpu_s: f64,
    pub peak_scratch_mb: f64,
    cpu_s_at_first_share: Option<f64>,
}

impl Meter {
    pub async fn unmasking_begins(&mut self, cluster: &Cluster) {
        self.cpu_s_at_first_share = Some(cluster.usage().await.cpu_s);
    }

    pub async fn unmasking_ends(&mut self, cluster: &Cluster) {
        if let Some(before) = self.cpu_s_at_first_share.take() {
            self.unmask_cpu_s += cluster.usage().await.cpu_s - before;
        }
    }

    pub fn sample_scratch(&mut self, stage: &Stage) {
        for node in stage.operator.nodes() {
            let scratch = stage.folder.node_data(node.id()).join("scratch");
            self.peak_scratch_mb = self.peak_scratch_mb.max(disks::size_mb(&scratch));
        }
    }
}
