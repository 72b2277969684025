//! The costs that must be caught while a run is under way. They are measured from outside the nodes.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::runner::processes::cluster::Cluster;

pub struct Meter {
    cluster: Arc<Cluster>,
    /// All the nodes' CPU time from when the first site hears of a round's seal to that round's end.
    pub unmask_cpu_s: f64,
    cpu_s_at_seal: Option<f64>,
    peak_scratch_mb: watch::Receiver<f64>,
    _sampling: JoinSet<()>,
}

/// A sample looks at each of a node's open files, sockets included, so it is not free.
const SAMPLING_GAP: Duration = Duration::from_millis(500);

impl Meter {
    pub fn start(cluster: Arc<Cluster>) -> Self {
        let ((peak, peak_scratch_mb), mut sampling) = (watch::channel(0.0), JoinSet::new());
        sampling.spawn(sample_scratch(cluster.clone(), peak));
        Self { cluster, unmask_cpu_s: 0.0, cpu_s_at_seal: None, peak_scratch_mb, _sampling: sampling }
    }

    pub async fn unmasking_begins(&mut self) {
        if self.cpu_s_at_seal.is_none() {
            self.cpu_s_at_seal = Some(self.cluster.usage().await.cpu_s);
        }
    }

    pub async fn unmasking_ends(&mut self) {
        if let Some(before) = self.cpu_s_at_seal.take() {
            self.unmask_cpu_s += self.cluster.usage().await.cpu_s - before;
        }
    }

    pub fn peak_scratch_mb(&self) -> f64 {
        *self.peak_scratch_mb.borrow()
    }
}

async fn sample_scratch(cluster: Arc<Cluster>, peak: watch::Sender<f64>) {
    loop {
        for process in cluster.process_ids().await {
            let now = tokio::task::spawn_blocking(move || scratch_mb(process)).await.unwrap_or(0.0);
            peak.send_modify(|peak| *peak = peak.max(now));
        }
        tokio::time::sleep(SAMPLING_GAP).await;
    }
}

/// The room that a node needs only during a round. It holds all those files open, and some have no names.
fn scratch_mb(process: u32) -> f64 {
    use std::os::unix::fs::MetadataExt;
    let open = std::fs::read_dir(format!("/proc/{process}/fd"))
        .into_iter()
        .flatten()
        .flatten()
        .map(|file| file.path());
    let scratch = open.filter(|file| {
        file.read_link().is_ok_and(|path| {
            path.parent().is_some_and(|folder| folder.ends_with("scratch") || folder.ends_with("batches"))
        })
    });
    scratch.filter_map(|file| file.metadata().ok()).map(|file| file.blocks() as f64 * 512.0 / 1e6).sum()
}
