//! The lies that a script can have site 0 tell. Its agent stays honest, and what that sends is changed and signed again.

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use wardround_identity::{Name, Signed};
use wardround_protocol::{
    Confirm, Event, LockedRelease, Release, SiteEvent, SiteEvents, SiteMessage, Upload,
};
use wardround_secagg::Share;
use wardround_site::memory_on;

use super::forgery::Makings;
use crate::Script;
use crate::env::Env;
use crate::env::sites::Forgery;
use crate::plan::Lie;

const LIAR: usize = 0;

impl Env {
    pub fn cheats_in_uploads(&self, site: usize) -> bool {
        self.lie_of(site).is_some_and(Lie::is_in_uploads)
    }

    /// Has a cheat note its place in the round, and work out its answer to each new question.
    pub fn overhear(&mut self, site: usize, site_events: &SiteEvents) {
        if !self.cheats_in_uploads(site) {
            return;
        }
        let notebook = &mut self.sites[site].notebook;
        for event in &site_events.events {
            if let SiteEvent::Placement(placement) = event {
                notebook.placement = Some(placement.clone());
            }
        }
        for asked in site_events.pending_questions.iter().flat_map(|pending| &pending.questions) {
            let round = asked.placement.context.round;
            if !notebook.answers.contains_key(&round)
                && let Some(cheat) = notebook.forgeries.get(&round)
                && let Some(answer) = cheat.answer(asked)
            {
                notebook.answers.insert(round, answer);
            }
        }
    }

    /// The upload and the body that a cheat sends in place of its agent's. There are none if it has lost its secrets.
    pub fn cheat(&mut self, site: usize, honest: &Upload) -> Option<(Signed<Upload>, Bytes)> {
        let (lie, own) = (self.lie_of(site)?, &self.sites[site]);
        if !own.notebook.forgeries.contains_key(&honest.round) {
            let makings = Makings {
                honest,
                placement: own.notebook.placement.as_ref().filter(|it| it.context.round == honest.round)?,
                charter: &self.cast.charter.body,
                // The base only sets the noise in the last digits.
                base: &self.cast.first_model,
                update: own.trained.get(&(0, self.history.study.rounds.get(&honest.round)?.training))?,
                key: self.cast.site_kit(site).key.clone(),
                secrets: memory_on(&own.state(0).ok()?)?
                    .decrypted(&self.cast.site_kit(site).key)
                    .secrets_for_inquest(honest.round)?
                    .clone(),
            };
            let cheat = Forgery::new(lie, makings, &mut StdRng::from_rng(&mut self.rng));
            self.sites[site].notebook.forgeries.insert(honest.round, cheat);
        }
        let cheat = &self.sites[site].notebook.forgeries[&honest.round];
        Some((cheat.upload.clone(), cheat.body.clone()))
    }

    pub fn lie_of(&self, site: usize) -> Option<Lie> {
        self.plan.lie.filter(|_| site == LIAR)
    }

    pub fn is_liar(&self, site: &Name) -> bool {
        self.cast.number_of(site).is_some_and(|site| self.lie_of(site).is_some())
    }

    /// Whether an honest holder's release must wait for the forger's. Shares that come after enough others are never checked.
    pub fn awaits_forged_shares(&self, site: usize, message: &SiteMessage) -> bool {
        let forger_is_a_holder = || {
            let round = self.history.study.rounds.get(&message.round());
            round.and_then(|round| round.committee.as_ref()).is_some_and(|committee| {
                committee.holders.iter().any(|holder| self.is_liar(&holder.membership.body.name))
            })
        };
        self.plan.script == Some(Script::ForgedShares)
            && site != LIAR
            && matches!(message, SiteMessage::Release(_))
            && forger_is_a_holder()
            && !self.history.events().any(|event| matches!(event, Event::Convicted { .. }))
    }

    /// What a site sends for its agent's message, if it sends anything.
    pub fn forged(&self, site: usize, message: &SiteMessage) -> Option<SiteMessage> {
        let wrong = |share: &Share| Share::from_bytes(share.as_bytes().map(|byte| !byte));
        let forge = |honest: &Signed<Release>| {
            let shares = honest.body.shares.iter().map(|share| share.as_ref().map(wrong)).collect();
            self.cast.site_kit(site).key.sign(Release { shares, ..honest.body.clone() })
        };
        let forges_shares = self.lie_of(site) == Some(Lie::ForgedShares);
        Some(match message {
            SiteMessage::Confirm(confirm) if forges_shares => SiteMessage::Confirm(Confirm {
                report_seeds: forge(&confirm.report_seeds),
                ..confirm.clone()
            }),
            SiteMessage::Release(release) if forges_shares => SiteMessage::Release(forge(release)),
            SiteMessage::LockedRelease(Signed { body, .. }) if forges_shares => {
                let shares =
                    body.shares.iter().map(|both| Some(both.as_ref()?.each_ref().map(wrong))).collect();
                SiteMessage::LockedRelease(
                    self.cast.site_kit(site).key.sign(LockedRelease { shares, ..body.clone() }),
                )
            }
            SiteMessage::Reply(reply) if self.cheats_in_uploads(site) => {
                SiteMessage::Reply(self.sites[site].notebook.answers.get(&reply.round())?.clone())
            }
            honest => honest.clone(),
        })
    }
}
