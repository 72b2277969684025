//! What shows that the coordinator took back its word. While it is there, the site does not run.

use serde_json::{Value, json};
use tracing::error;
use wardround_disk::Disk;

use super::stopped::Stopped;

/// The name of each log event in which an agent says that the coordinator broke the protocol, and goes on running.
/// A subscriber can find these by it, whatever their level and wording.
pub const ACCUSATION: &str = "accusation";

#[derive(Clone)]
pub(super) struct Evidence(Disk);

pub const FILE: &str = "evidence.json";

impl Evidence {
    /// Fails if there is some already, so that a service manager's restart does not hush it up.
    pub fn open(disk: Disk) -> Result<Self, Stopped> {
        let is_there = disk.list()?.iter().any(|name| name == FILE);
        let evidence = Self(disk);
        if is_there { Err(evidence.stop("an earlier run caught it".into())) } else { Ok(evidence) }
    }

    /// Returns the reason to stop.
    pub fn keep(&self, what: String, proof: Value) -> Stopped {
        let text = format!("{:#}\n", json!({ "what": what, "proof": proof }));
        if let Err(error) = self.0.write_atomically(FILE, text.as_bytes()) {
            error!("the evidence cannot be stored ({error}), so here it is: {text}");
        }
        self.stop(what)
    }

    fn stop(&self, what: String) -> Stopped {
        Stopped::HistoryRewritten { what, evidence: self.0.path().join(FILE) }
    }
}
