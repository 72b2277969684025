//! A holder's last message in a noised round, which it makes without knowing the side that is opened.

use crate::secagg::{ByRingIndex, HiddenSide, HolderIndex, Secret, Share, ShareKey, SideKey};
use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Statement};

use crate::protocol::Release;

/// A holder's shares of both seeds of each counted site. Each is locked to its side's key, so the coordinator can read only
/// one of the two.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LockedRelease {
    pub study: Digest,
    pub round: u64,
    pub context: Digest,
    pub holder_index: HolderIndex,
    /// That of the seal. It is signed here too, so that no other key can make true shares look wrong.
    pub side: HiddenSide,
    pub ephemeral_key: ShareKey,
    /// The plus and the minus side's share, by ring index. They are `None` where the site is not counted, or its ciphertext
    /// did not open. A holder cannot leave out only one of them.
    #[serde(deserialize_with = "crate::protocol::bounded::by_ring_index")]
    pub shares: ByRingIndex<Option<[Share; 2]>>,
}

impl LockedRelease {
    /// The shares of the key's side. There are none if they were locked for another seal, or with an invalid ephemeral key.
    pub fn unlock(&self, key: &SideKey) -> Option<Release> {
        let Self { study, round, context, holder_index, .. } = *self;
        if key.hidden(context.as_bytes()) != self.side {
            return None;
        }
        let pads = key.pads(context.as_bytes(), &self.ephemeral_key)?;
        let shares = (self.shares.indexed())
            .map(|(dealer, both)| both.as_ref().map(|both| pads.apply(dealer, &both[key.side as usize])));
        let secret = Secret::of_updates(Some(key.side));
        Some(Release { study, round, context, holder_index, secret, shares: shares.collect() })
    }
}

impl Statement for LockedRelease {
    const DOMAIN: &'static str = "wardround locked release v1";
}
