//! The promises that a run can break.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promise {
    /// Every node has the same state, audit lines and outcome after each entry, byte for byte.
    Agreement,
    /// A version is its parent plus the weighted mean of exactly the logged sites' updates. In a study with noise, it also
    /// has each of those sites' noise.
    Mean,
    /// A version's named sums are exactly those of its logged sites in its round.
    Sums,
    /// Every sealed set is made of whole teams, unless the charter accepts changing sites or has noise.
    Teams,
    /// Each accepted upload is counted once or given up in the log, and sites are told only what the log says.
    Counting,
    /// A round that is sealed within its time box counts every invited site that has had no trouble of its own.
    Closing,
    /// Each request gets the verdict that it is owed, and the audit log counts each refusal once.
    Verdicts,
    /// Versions advance one at a time, and nobody sees any other.
    Chain,
    /// An accepted upload outlasts any minority of nodes.
    BatchesKept,
    /// A round's accepted batches are on a majority's disks, and a sealed round is not aborted for their loss while one of those is left.
    SealKept,
    /// A cohort's encrypted shares are on a majority's disks.
    SharesKept,
    /// A saved version outlasts any minority of disks.
    FilesKept,
    /// The log accepts, seals and saves only what enough nodes have promised to keep, and it counts no promise from a
    /// node that it knows to have restarted since.
    EnoughCopies,
    /// After the last round, no node keeps an upload, a batch or a share, or counts a poll as open.
    NoLeftovers,
    /// Every node exports the same audit log, and the offline verifier accepts it.
    Audit,
    /// All nodes together with any `c` sites learn no sum of fewer than `Q - c` other sites, and no sum of updates
    /// that the log has not opened.
    Privacy,
    /// A site masks one update, confirms one set, and never gives a dealer's mask key together with a seed.
    WriteAheadRecord,
    /// An agent calls its trainer again for an update that it has finished only after a restart or a withdrawal.
    TrainsOnce,
    /// A site pays for each noised upload before it signs it, and keeps to the charter's and its hospital's limits.
    Budget,
    /// Honest parties are never taken for liars.
    Honesty,
    /// No version has the upload of a site that cheats in it, and such a site spoils at most two rounds.
    Cheats,
    /// Once the storm is over, the study finishes without long waits or help.
    Progress,
    /// Nothing panics, and no node stops while its disk works.
    NoPanic,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{promise:?} is broken: {detail}")]
pub struct Violation {
    pub promise: Promise,
    pub detail: String,
}
