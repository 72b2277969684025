//! The slow checks of a site's keys, deal, confirmation and releases.
//!
//! Every replica makes them as it applies the message. In format 8 the replicas took the proposing node's word for them,
//! and its entries must apply as they did.

use wardround_identity::{PublicKey, Signed, Statement};
use wardround_protocol::{Refusal, SiteMessage};

use crate::ShareCheck;

/// What the proposing node found out about a site's message.
pub(crate) struct Checks {
    pub shares: ShareCheck,
    /// Whether the entry is of format 8, and its [`verified_key`] is the site's present key.
    pub is_verified: bool,
}

/// The sender's identity key, if the message is of one of those kinds, and all the signatures and proofs in it hold.
pub fn verified_key(message: &SiteMessage, key: PublicKey) -> Option<PublicKey> {
    let holds = match message {
        SiteMessage::Keys(keys) => keys.verify(&key).is_ok_and(|keys| keys.share_key.is_valid()),
        SiteMessage::Deal(deal) => deal.dealing.verify(&key).is_ok_and(|dealing| dealing.owns_mask_key()),
        SiteMessage::Confirm(confirm) => {
            confirm.confirmation.verify(&key).is_ok() && confirm.report_seeds.verify(&key).is_ok()
        }
        SiteMessage::Release(release) => release.verify(&key).is_ok(),
        SiteMessage::LockedRelease(release) => release.verify(&key).is_ok(),
        SiteMessage::Withdraw(_)
        | SiteMessage::Reply(_)
        | SiteMessage::Complain(_)
        | SiteMessage::NoteWork(_) => false,
    };
    holds.then_some(key)
}

/// The statement, once its signature is known to be by this key.
pub(crate) fn body_of<'a, T: Statement>(
    signed: &'a Signed<T>,
    key: &PublicKey,
    is_verified: bool,
) -> Result<&'a T, Refusal> {
    if is_verified { Ok(&signed.body) } else { signed.verify(key).map_err(|_| Refusal::BadSignature) }
}
