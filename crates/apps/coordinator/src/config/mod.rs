//! What a node is started with.

pub(crate) mod sum_tap;

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use tracing::warn;
use wardround_disk::Disk;
use wardround_identity::Kit;

use crate::config::sum_tap::OnSum;

pub struct Config {
    /// A node's kit. It says which node this is, and where the others are.
    pub kit: Kit,
    pub disk: Disk,
    /// The folder for the log's witness, from [`witness_of`]. See [`wardround_replica::Replica::start`].
    pub witness: Option<Disk>,
    pub listen: SocketAddr,
    /// Where to serve metrics and health checks, in plain HTTP.
    pub monitor: Option<SocketAddr>,
    /// Has an alert say which hospital is failing, and not only why. It is off because that port asks for no credential.
    /// Turn it on where only the alliance's monitoring can reach the port. See journal/failures-by-hospital.md.
    pub monitor_names_sites: bool,
    /// The operator's word that the disk has lost nothing, so that a bare majority can start. It is off because a wrong word
    /// loses saved models. Give it for one start, when a peer is gone for good. See
    /// [`wardround_replica::Config::trust_disk`] and `journal/recovery-gate.md`.
    pub trust_disk: bool,
    /// A command that is given each new model's path, and rejects the model by failing.
    pub validate: Option<Vec<String>>,
    /// The lifetime of the certificates that this node renews.
    pub certificate_lifetime: Duration,
    pub upkeep: UpkeepConfig,
    /// Lets a simulator change sums as faulty memory would.
    pub on_sum: Option<OnSum>,
}

/// The folder for the witness of this data folder, if the machine has a place for one.
pub fn witness_of(data: &Disk) -> io::Result<Option<Disk>> {
    match data.in_memory() {
        Err(error) if matches!(error.kind(), ErrorKind::Unsupported | ErrorKind::ResourceBusy) => {
            warn!(
                "this node has no place in memory for its log's witness ({error}). If it crashes while another replica \
                 is gone, the cluster will wait for an operator; set RUNTIME_DIRECTORY to a folder of its own on a tmpfs"
            );
            Ok(None)
        }
        folder => folder.map(Some),
    }
}

/// What an operator may choose for each node.
#[derive(Clone, Debug)]
pub struct UpkeepConfig {
    /// A folder, or `s3://BUCKET/PREFIX`. It must be the same store for every node.
    pub archive: Option<String>,
    /// Another such store, for the second copy.
    pub second_archive: Option<String>,
    /// A replica warns once it has room for fewer versions than this.
    pub warn_below_versions: u64,
}

impl Default for UpkeepConfig {
    /// The default lasts for half a week of ten-minute rounds.
    fn default() -> Self {
        Self { archive: None, second_archive: None, warn_below_versions: 500 }
    }
}
