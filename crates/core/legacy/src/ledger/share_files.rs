//! The dealers' encrypted shares, which are kept beside the log and not in it.
//!
//! They are most of a round's control traffic: 61 MB with 3,000 sites. So the node that receives some deals puts their
//! shares in a `ShareFile`, stores that on enough disks, and logs only each signed dealing with the file's hash.
//!
//! Applying an entry must not depend on a file that a node may still be fetching. So whatever a site's message needs
//! from the shares is looked up by the node that proposes it, and goes into the entry as a [`ShareCheck`]. Replicas are
//! trusted not to lie to each other, the leader looks again for an aggregator, and `audit verify` checks the evidence of
//! every conviction.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::Digest;

use crate::secagg::{Delivery, RingIndex};

use crate::ledger::BootId;

/// What the proposing node found out about the encrypted shares that a site's message concerns.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum ShareCheck {
    /// The message concerns no shares, or has come at a stage in which there is nothing to check it against.
    #[default]
    Unchecked,
    /// For a deal: its shares are not those that its dealing signs, or are not for the round's committee.
    Malformed,
    /// For a deal: its shares were taken out of the message, and are in a file on these nodes' disks.
    Stored { place: SharePlace, storing_nodes: Vec<BootId> },
    /// For a release or a confirmation: each share in it is the one that was dealt.
    Genuine,
    /// For a release or a confirmation: the shares of these dealers are not. `first` is what the first of them dealt.
    Forged { ring_indices: Vec<RingIndex>, first: Delivery },
    /// For a complaint: what the accused dealer dealt to the holder.
    Delivered(Delivery),
}

/// Where one dealer's shares are: the hash of a `ShareFile`, and their position in it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharePlace {
    pub file: Digest,
    pub index: u32,
}

/// The files of one round's shares, each with the nodes that had it on disk when the log first named it.
pub type StoredShareFiles = BTreeMap<Digest, Vec<BootId>>;
