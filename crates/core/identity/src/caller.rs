use serde::{Deserialize, Serialize};

use crate::{BadCertificate, Certificate, Membership, PublicKey, Signed, Time};

/// What a TLS handshake proved about the client, and no more.
///
/// A connection outlives that moment, so expiry, revocation and role are checked on each request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Caller {
    /// It showed no certificate, or none of this alliance.
    Stranger,
    /// It holds the key of a membership that the root signed. The certificate may have expired, or be from a
    /// cluster key of an earlier key epoch.
    Member { membership: Signed<Membership>, certificate_not_after: Time, epoch: u32 },
}

impl Caller {
    /// `der` is a certificate whose private key the client has shown that it holds.
    pub fn proved_by(der: &[u8], root: &PublicKey, now: Time) -> Self {
        let Ok(certificate) = Certificate::from_der(der) else { return Self::Stranger };
        match certificate.verify(root).and_then(|_| certificate.check_time(now)) {
            Ok(()) | Err(BadCertificate::Expired(_)) => Self::Member {
                membership: certificate.membership().clone(),
                certificate_not_after: certificate.not_after(),
                epoch: certificate.epoch(),
            },
            Err(_) => Self::Stranger,
        }
    }

    pub fn membership(&self) -> Option<&Membership> {
        match self {
            Self::Stranger => None,
            Self::Member { membership, .. } => Some(&membership.body),
        }
    }
}
