//! The slow checks of a site's keys, deal, confirmation and releases.

use wardround_identity::{PublicKey, Signed, Statement};
use wardround_protocol::{Refusal, SiteMessage};

/// Whether the message is of one of those kinds, and all the signatures and proofs in it hold.
pub fn is_signed_by(message: &SiteMessage, key: PublicKey) -> bool {
    match message {
        SiteMessage::Keys(keys) => keys.verify(&key).is_ok_and(|keys| keys.share_key.is_valid()),
        SiteMessage::Deal(deal) => deal.dealing.verify(&key).is_ok_and(|dealing| dealing.owns_mask_key()),
        SiteMessage::Confirm(confirm) => {
            confirm.confirmation.verify(&key).is_ok() && confirm.report_seeds.verify(&key).is_ok()
        }
        SiteMessage::Release(release) => release.verify(&key).is_ok(),
        SiteMessage::LockedRelease(release) => release.verify(&key).is_ok(),
        SiteMessage::Withdraw(_)
        | SiteMessage::Reply(_)
        | SiteMessage::Consent(_)
        | SiteMessage::Complain(_) => false,
    }
}

/// The statement, once its signature is known to be by this key.
pub(crate) fn body_of<'a, T: Statement>(signed: &'a Signed<T>, key: &PublicKey) -> Result<&'a T, Refusal> {
    signed.verify(key).map_err(|_| Refusal::BadSignature)
}
