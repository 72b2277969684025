//! The slow checks of a site's keys, deal, confirmation and releases, which the receiving node makes for all replicas.
//!
//! Entries are applied one at a time, under the ledger's lock. With thousands of sites, checking signatures there took
//! most of that time, on every replica. Replicas are trusted not to lie to each other. The leader repeats an
//! aggregator's checks, and sites check these signatures for themselves.

use wardround_identity::{PublicKey, Signed, Statement};
use wardround_protocol::{Refusal, SiteMessage};

use crate::ShareCheck;

/// What the proposing node found out about a site's message.
pub(crate) struct Checks {
    pub shares: ShareCheck,
    /// Whether the message's [`verified_key`] is the site's present key.
    pub is_verified: bool,
}

/// The sender's identity key, if the message is of one of those kinds, and all the signatures and proofs in it hold.
///
/// The replicas skip those checks if that is still the site's key when they apply the message. Otherwise they make
/// them, so every refusal is still their own.
pub fn verified_key(message: &SiteMessage, key: PublicKey) -> Option<PublicKey> {
    let holds = match message {
        SiteMessage::Keys(keys) => keys.verify(&key).is_ok_and(|keys| keys.share_key.is_valid()),
        SiteMessage::Deal(deal) => deal.dealing.verify(&key).is_ok_and(|dealing| dealing.owns_mask_key()),
        SiteMessage::Confirm(confirm) => {
            confirm.confirmation.verify(&key).is_ok() && confirm.report_seeds.verify(&key).is_ok()
        }
        SiteMessage::Release(release) => release.verify(&key).is_ok(),
        SiteMessage::LockedRelease(release) => release.verify(&key).is_ok(),
        SiteMessage::Withdraw(_) | SiteMessage::Reply(_) | SiteMessage::Complain(_) => false,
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
