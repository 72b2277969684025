//! A round's set-up: sites send fresh keys, a committee of holders is chosen, and sites deal their shares to it.
//!
//! Nothing here depends on the model that the round trains on. The round consumes its set-up when it forms its cohort
//! from the sites that have dealt.

pub mod deal;
pub mod keys;
pub mod verified;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::protocol::{Committee, Holder, Member, Refusal, Stage};
use crate::secagg::{HolderIndex, MaskKey};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Membership, Name};

pub use self::verified::{Checks, body_of};
use crate::ledger::command::share_files::{LoggedShareFiles, SharePlace, StoredShareFiles};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Setup {
    /// Each site's signed keys. Those that come too late for the committee still show that their site is alive.
    pub keys: BTreeMap<Name, Holder>,
    /// `None` until the committee is chosen.
    pub holders: Option<Holders>,
    pub deals: BTreeMap<Name, (Member, SharePlace)>,
    /// The mask keys of all those deals.
    pub mask_keys: BTreeSet<MaskKey>,
    pub files: StoredShareFiles,
    pub logged_files: LoggedShareFiles,
}

/// The committee, with its digest and the number of shares that rebuild a secret.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holders {
    pub committee: Arc<Committee>,
    pub digest: Digest,
    pub threshold: u32,
}

impl Setup {
    pub fn stage(&self) -> Stage {
        if self.holders.is_some() { Stage::Deal } else { Stage::Keys }
    }

    pub fn holders(&self) -> Option<&Holders> {
        self.holders.as_ref()
    }

    /// Whether the site has sent what the present stage asks for.
    pub fn has_answered(&self, site: &Name) -> bool {
        if self.holders.is_some() { self.has_dealt(site) } else { self.keys.contains_key(site) }
    }

    /// How many sites have sent what the present stage asks for.
    pub fn answers(&self) -> usize {
        if self.holders.is_some() { self.deals.len() } else { self.keys.len() }
    }

    pub fn has_dealt(&self, site: &Name) -> bool {
        self.deals.contains_key(site)
    }

    pub fn dealers(&self) -> impl Iterator<Item = &Member> {
        self.deals.values().map(|(member, _)| member)
    }

    pub fn shares_of(&self, dealer: &Name) -> Option<SharePlace> {
        self.deals.get(dealer).map(|&(_, place)| place)
    }
}

impl Holders {
    /// The other holders know a holder index by its key, so a site that was given a new one has lost its holder index.
    pub fn holder_index_of(&self, site: &Membership) -> Result<HolderIndex, Refusal> {
        let holder_index = self.committee.holder_index_of(&site.name);
        holder_index
            .filter(|&holder_index| self.committee.holders[holder_index].membership.body.key == site.key)
            .ok_or(Refusal::Forbidden)
    }
}
