//! What a site knows of the open round. All of it can be heard again after a reboot, except the update.

use std::sync::Arc;

use wardround_protocol::{Context, Endorsement, SiteMessage, Stage};

use super::committee::CheckedCommittee;
use super::holding::CheckedCohort;
use super::invitation::Invited;
use super::memory::Pledges;
use super::peers::Peers;
use super::seal::CheckedSeal;
use super::update::Update;
use super::{Effect, Identity, Misbehaviour};

/// The two roles are independent: a site may play either, or both, and goes on holding after it withdraws.
pub(super) struct Round {
    pub invited: Invited,
    pub committee: Option<CheckedCommittee>,
    /// The same for both roles.
    pub context: Option<Context>,
    pub update: Update,
    pub cohort: Option<CheckedCohort>,
    pub seal: Option<CheckedSeal>,
    /// An endorsement of that seal whose signatures were checked, so that the second pass need not check them again.
    pub endorsement: Option<Arc<Endorsement>>,
}

/// What a phase may use besides the round.
pub(super) struct Turn<'a> {
    pub me: &'a Identity,
    pub peers: &'a mut Peers,
    /// Any change is durable before any of `effects` happens.
    pub pledges: &'a mut Pledges,
    pub stage: Stage,
    pub effects: &'a mut Vec<Effect>,
}

/// Why a site gives up both its roles in a round.
pub(super) enum SitOut {
    /// The round holds keys under this site's name, and the site does not have their secrets.
    KeysLost,
    Misbehaved(Misbehaviour),
}

impl Round {
    pub fn new(invited: Invited) -> Self {
        Self {
            invited,
            committee: None,
            context: None,
            update: Update::default(),
            cohort: None,
            seal: None,
            endorsement: None,
        }
    }

    pub fn number(&self) -> u64 {
        self.invited.invitation().round
    }

    pub fn checked_committee(&self) -> Result<&CheckedCommittee, Misbehaviour> {
        self.committee.as_ref().ok_or(Misbehaviour::OutOfOrder)
    }
}

impl Turn<'_> {
    pub fn send(&mut self, message: SiteMessage) {
        self.effects.push(Effect::Send(message));
    }
}

impl From<Misbehaviour> for SitOut {
    fn from(lie: Misbehaviour) -> Self {
        Self::Misbehaved(lie)
    }
}
