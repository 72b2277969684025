//! The dealers' encrypted shares, which are kept beside the log unless the study is quick.
//!
//! They are most of a round's control traffic: 61 MB with 3,000 sites. So the node that receives some deals puts their
//! shares in a `ShareFile`, stores that on enough disks, and logs only each signed dealing with the file's hash.
//!
//! Applying an entry must not depend on a file that a node may still be fetching. So whatever a site's message needs
//! from the shares is looked up by the node that proposes it, and goes into the entry as a `ShareCheck`. Replicas are
//! trusted not to lie to each other, the leader looks again for an aggregator, and `audit verify` checks the evidence of
//! every conviction.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use crate::protocol::{Committee, Deal, Dealing};
use crate::secagg::{ByHolderIndex, Delivery, EncryptedShares, RingIndex, ShareKey, shares_tree};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use wardround_identity::Digest;
use wardround_merkle::Tree;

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
    /// For a deal in a quick study: its shares are still in the message, and every replica checks and keeps them.
    InLog,
}

/// Where one dealer's shares are: the hash of a `ShareFile`, and their position in it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SharePlace {
    pub file: Digest,
    pub index: u32,
}

/// The files of one round's shares, each with the nodes that had it on disk when the log first named it.
pub type StoredShareFiles = BTreeMap<Digest, Vec<BootId>>;

/// The shares that came in the log, as a file for each dealer. The dealer's binding stands in for the file's hash.
pub type LoggedShareFiles = BTreeMap<Digest, Arc<ShareFile>>;

/// One dealer's encrypted shares, with the Merkle tree that proves to each holder that they are the dealer's.
pub struct ShareTable {
    /// The digest to which the dealer bound its shares.
    pub binding: Digest,
    pub by_holder_index: ByHolderIndex<EncryptedShares>,
    pub tree: Tree,
}

/// The shares that some dealers have dealt to one committee.
pub struct ShareFile {
    pub holders: Vec<ShareKey>,
    pub tables: Vec<Arc<ShareTable>>,
}

impl ShareTable {
    /// Takes the shares out of a deal. It returns `None` unless the dealing signs exactly these shares, for this
    /// committee and its threshold.
    pub fn take_from(deal: &mut Deal, committee: &Committee, threshold: u32) -> Option<Self> {
        let (dealing, keys) = (&deal.dealing.body, committee.share_keys());
        let table = Self::new(dealing.binding(), std::mem::take(&mut deal.encrypted_shares), &keys);
        table.is_signed_by(dealing, &keys, threshold).then_some(table)
    }

    /// `holders` are the keys with which the table was made.
    fn is_signed_by(&self, dealing: &Dealing, holders: &[ShareKey], threshold: u32) -> bool {
        self.binding == dealing.binding()
            && self.by_holder_index.len() == holders.len()
            && dealing.terms.threshold() == threshold
            && dealing.terms.covers(&self.tree)
    }

    fn new(binding: Digest, by_holder_index: ByHolderIndex<EncryptedShares>, holders: &[ShareKey]) -> Self {
        Self { binding, tree: shares_tree(holders, &by_holder_index), by_holder_index }
    }
}

/// A file's bytes hold the holders' keys, and each dealer's binding and shares.
type Stored = (Vec<ShareKey>, Vec<(Digest, ByHolderIndex<EncryptedShares>)>);

impl ShareFile {
    pub fn new(committee: &Committee, tables: impl IntoIterator<Item = ShareTable>) -> Self {
        Self { holders: committee.share_keys(), tables: tables.into_iter().map(Arc::new).collect() }
    }
}

impl Serialize for ShareFile {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let tables = Vec::from_iter(self.tables.iter().map(|table| (table.binding, &table.by_holder_index)));
        (&self.holders, tables).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for ShareFile {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (holders, tables) = Stored::deserialize(deserializer)?;
        let table = |(binding, shares)| Arc::new(ShareTable::new(binding, shares, &holders));
        Ok(Self { tables: tables.into_iter().map(table).collect(), holders })
    }
}

impl fmt::Debug for ShareFile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ShareFile({} dealers)", self.tables.len())
    }
}
