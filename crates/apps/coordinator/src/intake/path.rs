//! Chooses the way that an upload takes through this node.

use wardround_ledger::{Ledger, Round};
use wardround_protocol::SMALL_UPLOAD_BYTES;
use wardround_threads::is_simulated;

/// An upload's way from its first byte to its batch. Whatever the way, it may be [parked](super::parking) before the batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadPath {
    /// The sites are few. It is written and [copied](super::copier) while it arrives, and is a batch by itself.
    Stored,
    /// It waits in memory for the node's next sum, or on the disk if its link is slow.
    Summed,
    /// Like `Summed`, but the node's share of the round would fill its memory. So teams [take turns](super::queue), and
    /// their uploads are added into [accumulators](super::accumulator).
    Queued,
    /// This node is an aggregator. It keeps the upload on its disk, and [hands a sum on](super::relay).
    Relayed,
}

/// The sizes of a round, on which the choice depends.
#[derive(Clone, Copy)]
pub struct Load {
    pub upload_bytes: usize,
    pub sites: usize,
    pub replicas: usize,
}

/// What this node has for a round's uploads.
#[derive(Clone, Copy)]
pub struct Means<F> {
    pub is_aggregator: bool,
    pub memory_bytes: usize,
    /// Whether every working replica has the disk space for all the uploads as they are.
    pub can_keep_whole: F,
}

/// A sum of shorter uploads costs little, and less than it would to wait for more of them.
pub const LONG_UPLOAD_BYTES: usize = 16 << 20;
/// The deterministic simulation's uploads are tiny, and should not all be small.
const SIMULATED_SMALL_BYTES: usize = 8 << 10;
/// Uploads are stored as they are in a round with up to this many sites for each replica. `journal/streamed-uploads.md` has
/// the measurements.
const FEW_SITES_PER_REPLICA: usize = 6;
/// Memory must hold the node's accumulator, a team's accumulator, and the upload that is arriving.
pub const LEAST_QUEUED_IN_MEMORY: usize = 3;

impl UploadPath {
    pub fn choose(round: u64, load: Load, means: Means<impl FnOnce() -> bool>) -> Self {
        let Load { upload_bytes, sites, replicas } = load;
        let (is_few, is_crowd) = if is_simulated() {
            // Its rounds are all tiny, and should take every way.
            (rand::random_ratio(1, 3) && !round.is_multiple_of(3), round.is_multiple_of(3))
        } else {
            let share = sites.div_ceil(replicas).saturating_mul(upload_bytes);
            (
                !is_small(upload_bytes) && !load.has_many_sites(),
                upload_bytes >= LONG_UPLOAD_BYTES && share > means.memory_bytes / 2,
            )
        };
        if means.is_aggregator {
            Self::Relayed
        } else if is_few && (means.can_keep_whole)() {
            Self::Stored
        } else if is_crowd && upload_bytes <= means.memory_bytes / LEAST_QUEUED_IN_MEMORY {
            Self::Queued
        } else {
            Self::Summed
        }
    }
}

impl Load {
    pub fn of(ledger: &Ledger, round: &Round, upload_bytes: usize) -> Self {
        Self { upload_bytes, sites: round.invited(), replicas: ledger.cluster_config().replicas.len() }
    }

    /// Whether the uploads are so long and so many that aggregators' sums spare the replicas' links.
    pub fn suits_aggregators(self) -> bool {
        !is_small(self.upload_bytes) && (self.has_many_sites() || is_simulated())
    }

    fn has_many_sites(self) -> bool {
        self.sites > FEW_SITES_PER_REPLICA * self.replicas
    }
}

pub fn is_small(upload_bytes: usize) -> bool {
    upload_bytes <= if is_simulated() { SIMULATED_SMALL_BYTES } else { SMALL_UPLOAD_BYTES }
}

#[cfg(test)]
mod tests {
    use super::UploadPath::*;
    use super::*;

    const REPLICA: Means<fn() -> bool> =
        Means { is_aggregator: false, memory_bytes: 4 << 30, can_keep_whole: || true };

    fn path(sites: usize, upload_mib: usize, means: Means<fn() -> bool>) -> UploadPath {
        UploadPath::choose(1, Load { upload_bytes: upload_mib << 20, sites, replicas: 3 }, means)
    }

    #[test]
    fn few_uploads_are_stored_and_many_queue_only_if_they_would_fill_the_memory() {
        assert_eq!([4, 18, 19, 300].map(|sites| path(sites, 200, REPLICA)), [Stored, Stored, Summed, Queued]);
        assert_eq!([0, 8, 40, 2000].map(|mib| path(300, mib, REPLICA)), [Summed, Summed, Queued, Summed]);
        assert_eq!(path(18, 1000, Means { can_keep_whole: || false, ..REPLICA }), Queued);
        assert_eq!(path(300, 200, Means { is_aggregator: true, ..REPLICA }), Relayed);
    }
}
