//! The slow checks of a site's keys and deal, which the node that receives the message makes for all replicas.
//!
//! Entries are applied one at a time, under the ledger's lock. With thousands of sites, checking signatures there took
//! most of that time, on every replica. Replicas are trusted not to lie to each other. The leader repeats an
//! aggregator's checks, and sites check these signatures for themselves.

use crate::protocol::Refusal;
use wardround_identity::{PublicKey, Signed, Statement};

use crate::ledger::ShareCheck;

/// What the proposing node found out about a site's message.
pub(crate) struct Checks {
    pub shares: ShareCheck,
    /// Whether the message's `verified_key` is the site's present key.
    pub is_verified: bool,
}

/// The statement, once its signature is known to be by this key.
pub(super) fn body_of<'a, T: Statement>(
    signed: &'a Signed<T>,
    key: &PublicKey,
    is_verified: bool,
) -> Result<&'a T, Refusal> {
    if is_verified { Ok(&signed.body) } else { signed.verify(key).map_err(|_| Refusal::BadSignature) }
}
