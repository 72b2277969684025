use serde::{Deserialize, Serialize};

use crate::{Certificate, Membership, PublicKey, Signed};

/// What a TLS handshake proved about the client, and no more.
///
/// A connection outlives that moment, so dates, revocation and role are checked on each request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller {
    /// The client showed no certificate, or none of this alliance.
    Stranger,
    /// The client holds the key of this genuine certificate. The certificate may have expired, be dated in the future,
    /// or be from a cluster key of an earlier key epoch.
    Member(Certificate),
}

impl Caller {
    /// `der` is a certificate whose private key the client has shown that it holds.
    pub fn proved_by(der: &[u8], root: &PublicKey) -> Self {
        let genuine = Certificate::from_der(der).ok().filter(|certificate| certificate.verify(root).is_ok());
        genuine.map_or(Self::Stranger, Self::Member)
    }

    pub fn certificate(&self) -> Option<&Certificate> {
        match self {
            Self::Stranger => None,
            Self::Member(certificate) => Some(certificate),
        }
    }

    pub fn signed_membership(&self) -> Option<&Signed<Membership>> {
        self.certificate().map(Certificate::membership)
    }

    pub fn membership(&self) -> Option<&Membership> {
        self.signed_membership().map(|signed| &signed.body)
    }
}
