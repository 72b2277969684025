//! The dealers' encrypted shares, which are kept beside the log unless the study is quick.
//!
//! They are most of a round's control traffic: 61 MB with 3,000 sites. So the node that receives some deals puts their
//! shares in a [`ShareFile`], stores that on enough disks, and logs only each signed dealing with the file's hash.
//!
//! Applying an entry must not depend on a file that a node may still be fetching. So whatever a site's message needs
//! from the shares is looked up by the node that proposes it, and goes into the entry as a [`ShareCheck`]. Replicas are
//! trusted not to lie to each other, the leader looks again for an aggregator, and `audit verify` checks the evidence of
//! every conviction.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use wardround_identity::{Digest, Name, codec};
use wardround_merkle::Tree;
use wardround_protocol::{Committee, Deal, Dealing, Release, SiteEvent, SiteEvents, SiteMessage};
use wardround_secagg::{
    ByHolderIndex, ByRingIndex, Delivery, EncryptedShares, HolderIndex, RingIndex, ShareKey, SideKey,
    shares_tree,
};

use crate::BootId;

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

/// Where one dealer's shares are: the hash of a [`ShareFile`], and their position in it.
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
    binding: Digest,
    by_holder_index: ByHolderIndex<EncryptedShares>,
    tree: Tree,
}

/// The shares that some dealers have dealt to one committee.
pub struct ShareFile {
    holders: Vec<ShareKey>,
    tables: Vec<Arc<ShareTable>>,
}

/// The shares of a whole cohort. Using them needs no lock on the ledger.
pub struct CohortShares {
    pub(crate) committee: Arc<Committee>,
    pub(crate) by_ring_index: ByRingIndex<Arc<ShareTable>>,
    /// Known once a noised round is sealed.
    pub(crate) side_key: Option<SideKey>,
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

    fn delivery(&self, holder_index: HolderIndex) -> Option<Delivery> {
        let ciphertext = *self.by_holder_index.get(holder_index)?;
        Some(Delivery { ciphertext, path: self.tree.prove(holder_index.into()) })
    }
}

/// A file's bytes hold the holders' keys, and each dealer's binding and shares.
type Stored = (Vec<ShareKey>, Vec<(Digest, ByHolderIndex<EncryptedShares>)>);

impl ShareFile {
    pub fn new(committee: &Committee, tables: impl IntoIterator<Item = ShareTable>) -> Self {
        Self { holders: committee.share_keys(), tables: tables.into_iter().map(Arc::new).collect() }
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode(self)
    }

    /// Reads a file's bytes. This builds every table's Merkle tree, which takes about 50 µs for each dealer.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        codec::decode(bytes).ok()
    }

    /// Whether the table at this position is what [`ShareTable::take_from`] would have taken from this dealer's deal.
    pub fn has_shares_of(
        &self,
        index: u32,
        dealing: &Dealing,
        committee: &Committee,
        threshold: u32,
    ) -> bool {
        self.holders == committee.share_keys()
            && self.table(index).is_some_and(|table| table.is_signed_by(dealing, &self.holders, threshold))
    }

    pub(crate) fn table(&self, index: u32) -> Option<Arc<ShareTable>> {
        self.tables.get(index as usize).cloned()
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

impl CohortShares {
    /// Whether a site's events lack the shares that [`Self::deliver`] adds.
    pub fn are_needed_for(site_events: &SiteEvents) -> bool {
        site_events.events.iter().any(|event| matches!(event, SiteEvent::Holding(_)))
    }

    /// Whether [`Self::check`] must look at this message before it is proposed.
    pub fn are_needed_to_check(message: &SiteMessage) -> bool {
        matches!(
            message,
            SiteMessage::Confirm(_)
                | SiteMessage::Release(_)
                | SiteMessage::LockedRelease(_)
                | SiteMessage::Complain(_)
        )
    }

    /// Completes a holder's events with the shares that were dealt to it.
    pub fn deliver(&self, site: &Name, site_events: &mut SiteEvents) {
        let Some(holder_index) = self.committee.holder_index_of(site) else { return };
        for event in &mut site_events.events {
            if let SiteEvent::Holding(holding) = event {
                holding.encrypted_shares =
                    self.by_ring_index.iter().filter_map(|table| table.delivery(holder_index)).collect();
            }
        }
    }

    /// Compares a holder's message with what was dealt. The ledger then checks that the sender is the holder that the
    /// message names.
    pub fn check(&self, message: &SiteMessage) -> ShareCheck {
        let check = match message {
            SiteMessage::Confirm(confirm) => self.check_release(&confirm.report_seeds.body),
            SiteMessage::Release(release) => self.check_release(&release.body),
            SiteMessage::LockedRelease(locked) => {
                let release = self.side_key.and_then(|key| locked.body.unlock(&key));
                release.and_then(|release| self.check_release(&release))
            }
            SiteMessage::Complain(complaint) => self
                .delivery(complaint.body.ring_index, complaint.body.holder_index)
                .map(ShareCheck::Delivered),
            SiteMessage::Keys(_)
            | SiteMessage::Deal(_)
            | SiteMessage::Withdraw(_)
            | SiteMessage::Reply(_)
            | SiteMessage::Consent(_) => None,
        };
        check.unwrap_or_default()
    }

    pub(crate) fn delivery(&self, ring_index: RingIndex, holder_index: HolderIndex) -> Option<Delivery> {
        self.by_ring_index.get(ring_index)?.delivery(holder_index)
    }

    fn check_release(
        &self,
        &Release { holder_index, secret, ref shares, .. }: &Release,
    ) -> Option<ShareCheck> {
        let mut ring_indices = Vec::new();
        for ((ring_index, table), share) in self.by_ring_index.indexed().zip(shares) {
            let dealt = table.by_holder_index.get(holder_index)?;
            let is_forged = |share| !dealt.commits_to(table.binding.as_bytes(), holder_index, secret, share);
            if share.as_ref().is_some_and(is_forged) {
                ring_indices.push(ring_index);
            }
        }
        Some(match ring_indices.first() {
            None => ShareCheck::Genuine,
            Some(&first) => ShareCheck::Forged { first: self.delivery(first, holder_index)?, ring_indices },
        })
    }
}
