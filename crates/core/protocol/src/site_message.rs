//! The one type that carries a site's messages.

use serde::{Deserialize, Serialize};
use wardround_identity::Signed;

use crate::{Complaint, Confirm, Consent, Deal, Keys, LockedRelease, Release, Reply, RoundId, Withdrawal};

/// All that a site sends in a round, other than its upload. Sending one twice is harmless.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SiteMessage {
    Keys(Signed<Keys>),
    Deal(Deal),
    Confirm(Confirm),
    Release(Signed<Release>),
    Withdraw(Withdrawal),
    /// The only kind that belongs to a round that has ended.
    Reply(Reply),
    Complain(Signed<Complaint>),
    LockedRelease(Signed<LockedRelease>),
    /// It belongs to no round, and names round 0.
    Consent(Signed<Consent>),
}

impl SiteMessage {
    pub fn round_id(&self) -> RoundId {
        let study = match self {
            Self::Keys(keys) => keys.body.study,
            Self::Deal(deal) => deal.dealing.body.study,
            Self::Confirm(confirm) => confirm.confirmation.body.study,
            Self::Release(release) => release.body.study,
            Self::LockedRelease(release) => release.body.study,
            Self::Complain(complaint) => complaint.body.study,
            Self::Withdraw(withdrawal) => withdrawal.study,
            Self::Reply(reply) => reply.study(),
            Self::Consent(consent) => consent.body.study,
        };
        RoundId { study, number: self.round() }
    }

    pub fn round(&self) -> u64 {
        match self {
            Self::Keys(keys) => keys.body.round,
            Self::Deal(deal) => deal.dealing.body.round,
            Self::Confirm(confirm) => confirm.confirmation.body.round,
            Self::Release(release) => release.body.round,
            Self::LockedRelease(release) => release.body.round,
            Self::Complain(complaint) => complaint.body.round,
            Self::Withdraw(withdrawal) => withdrawal.round,
            Self::Reply(reply) => reply.round(),
            Self::Consent(_) => 0,
        }
    }
}
