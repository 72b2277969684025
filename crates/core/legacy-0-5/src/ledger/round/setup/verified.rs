//! The slow checks of a site's keys, deal, confirmation and releases.
//!
//! Every replica makes them as it applies the message. In format 8 the replicas took the proposing node's word for them,
//! and its entries must apply as they did.

use crate::protocol::Refusal;
use wardround_identity::{PublicKey, Signed, Statement};

use crate::ledger::ShareCheck;

/// What the proposing node found out about a site's message.
pub struct Checks {
    pub shares: ShareCheck,
    /// Whether the entry is of format 8, and its `verified_key` is the site's present key.
    pub is_verified: bool,
}

/// The statement, once its signature is known to be by this key.
pub fn body_of<'a, T: Statement>(
    signed: &'a Signed<T>,
    key: &PublicKey,
    is_verified: bool,
) -> Result<&'a T, Refusal> {
    if is_verified { Ok(&signed.body) } else { signed.verify(key).map_err(|_| Refusal::BadSignature) }
}
