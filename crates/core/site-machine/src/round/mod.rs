//! What a site knows of the open round. All of it can be heard again after a reboot, except the update.

mod committee;
mod context;
mod holder;
mod update;

use std::sync::Arc;

use bytes::Bytes;
use wardround_protocol::{Context, Endorsement, Keys, SiteMessage, Stage};

use self::committee::CheckedCommittee;
use self::holder::{CheckedCohort, CheckedSeal};
use self::update::Update;
use crate::invitation::Invited;
use crate::memory::WriteAheadRecord;
use crate::peers::Peers;
use crate::{Effect, Identity, Misbehaviour};

/// The two roles are independent: a site may play either, or both, and goes on holding after it withdraws.
pub(crate) struct Round {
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
pub(crate) struct Turn<'a> {
    pub me: &'a Identity,
    pub peers: &'a mut Peers,
    /// The round's write-ahead record. Any change is durable before any of `effects` happens.
    pub write_ahead: &'a mut WriteAheadRecord,
    pub stage: Stage,
    /// The masked bytes that the site has signed in this round, if it has them.
    pub kept_upload: Option<Bytes>,
    pub effects: &'a mut Vec<Effect>,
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

    /// Answers the invitation. Even once the committee is chosen, keys show the coordinator that a deal is worth waiting for.
    pub fn announce(&self, turn: &mut Turn) {
        if turn.stage <= Stage::Deal {
            let keys = Keys {
                study: self.invited.study(),
                round: self.number(),
                site: turn.me.name.clone(),
                share_key: turn.write_ahead.secrets.share_key(),
            };
            turn.send(SiteMessage::Keys(turn.me.key.sign(keys)));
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
