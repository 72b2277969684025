//! What shows that the coordinator took back its word. While it is there, the site does not run.

use std::io;
use std::path::PathBuf;

use serde_json::{Value, json};
use tracing::error;
use wardround_disk::Disk;
use wardround_identity::Time;

use super::{Stopped, receipts, store};

/// The name of each log event in which an agent says that the coordinator broke the protocol, and goes on running.
/// A subscriber can find these by it, whatever their level and wording.
pub const ACCUSATION: &str = "accusation";

#[derive(Clone)]
pub(super) struct Evidence(Disk);

const FILE: &str = "evidence.json";

/// The hospital's word that the history which its site saw is gone for a good reason: the coordinator was restored from
/// a backup, or that history came from a stolen node. The site forgets that history. Its evidence and receipts stay for the auditor, and their paths are returned.
pub fn accept_restore(disk: &Disk) -> io::Result<[PathBuf; 2]> {
    if !disk.list()?.iter().any(|name| name == FILE) {
        return Err(io::Error::other(
            "this site has not stopped over a changed history, so there is nothing to accept",
        ));
    }
    let [kept_receipts, kept_evidence] =
        [receipts::FILE, FILE].map(|name| format!("before-restore-{}-{name}", Time::now().0));
    disk.remove(store::FILE)?;
    disk.open_or_create(receipts::FILE)?;
    disk.rename(receipts::FILE, &kept_receipts)?;
    disk.sync_dir()?;
    // Last, since the site stays stopped for as long as it is there.
    disk.rename(FILE, &kept_evidence)?;
    disk.sync_dir()?;
    Ok([kept_evidence, kept_receipts].map(|name| disk.path().join(name)))
}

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
