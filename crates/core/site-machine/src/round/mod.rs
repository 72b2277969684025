//! What a site knows of the open round. All of it can be heard again after a reboot.

mod committee;
mod context;
mod holder;
mod update;

use std::sync::Arc;

use wardround_model::Layout;
use wardround_protocol::{Committee, Context, Endorsement, Keys, SiteMessage, Stage};

use self::committee::CheckedCommittee;
use self::holder::{CheckedCohort, CheckedSeal};
pub(crate) use self::update::LastOrder;
use self::update::Update;
use crate::invitation::Invited;
use crate::kept::Kept;
use crate::memory::WriteAheadRecord;
use crate::noise::NoiseStock;
use crate::peers::Peers;
use crate::training::Training;
use crate::{Effect, Identity, Misbehaviour};

/// The two roles are independent: a site may play either, or both, and goes on holding after it withdraws.
pub(crate) struct Round {
    pub invited: Invited,
    pub committee: Option<CheckedCommittee>,
    /// The committee, while the site has yet to deal to it because its noise is not ready.
    pub undealt: Option<Committee>,
    /// Whether the site has dealt with the pledge of its oldest noise.
    pub has_pledged: bool,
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
    pub training: &'a mut Training,
    /// The last upload, if the site has all of it.
    pub kept: Option<&'a Kept>,
    pub noise: &'a mut NoiseStock,
    /// The layout of the averaged tensors, once the site has trained since its boot. The charter fixes it.
    pub layout: &'a mut Option<Layout>,
    pub last_order: &'a mut Option<LastOrder>,
    pub effects: &'a mut Vec<Effect>,
}

impl Round {
    pub fn new(invited: Invited) -> Self {
        Self {
            invited,
            committee: None,
            undealt: None,
            has_pledged: false,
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
