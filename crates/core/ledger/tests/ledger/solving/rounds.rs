//! One attempt, in which sites drop out at every stage. Only the replicas stand in the leader's way.

use rand::prelude::*;
use wardround_fixtures::CurrentStudy;
use wardround_identity::Digest;
use wardround_ledger::{Command, Decision, Study};
use wardround_protocol::{AbortReason, SiteEvent, SiteMessage, Stage};
use wardround_secagg::Secret;

use super::Alliance;
use crate::rig::*;

impl Alliance {
    pub fn attempt(&mut self) {
        self.rig.updates = self.idle.iter().map(|&site| (site, 0.0)).collect();
        if self.seal().and_then(|()| self.open_and_save()).is_none() && self.rig.ledger.round().is_some() {
            self.rig.decide(Decision::Abort(AbortReason::TooFewUploads));
        }
    }

    fn seal(&mut self) -> Option<()> {
        let mut present = Vec::from_iter(self.arrived.iter().copied().filter(|&site| self.is_heard(site)));
        self.lose_some(&mut present);
        self.rig
            .decide(Decision::FormTeams(present.iter().map(|&it| (name(it), self.samples[it])).collect()));
        self.rig.decide(Decision::Invite(present.into_iter().map(name).collect()));
        self.is_at(Stage::Keys)?;

        let mut sites = self.rig.invited_sites();
        self.lose_some(&mut sites);
        sites.iter().for_each(|&site| _ = self.rig.send(site, self.rig.keys(site, |_| {})));
        self.rig.decide(Decision::FormCommittee);
        self.is_at(Stage::Deal)?;

        self.lose_some(&mut sites);
        let cheat = sites.choose(&mut self.rng).copied().filter(|_| self.rng.random_ratio(1, 30));
        for &site in &sites {
            if self.is_at(Stage::Deal).is_some() {
                self.deal(site, Some(site) == cheat);
                self.rig.withdraw_if_update_is_lost(site);
            }
        }
        self.rig.decide(Decision::FormCohort);
        self.is_at(Stage::Upload)?;

        self.lose_some(&mut sites);
        self.upload(&sites)?;
        if self.rng.random_ratio(1, 12) {
            self.act_on_a_member();
        }
        self.leave_out_some()?;
        self.upload(&sites)?;
        let accepted = self.rig.ledger.round()?.progress().accepted;
        let has_a_broken_team = !self.sites_of_broken_teams().is_empty();
        let round = self.rig.ledger.round()?;
        if sites.iter().any(|&site| round.waits_for_a_mate(&name(site))) {
            self.observer.note("parked upload left out");
        }
        self.rig.decide(Decision::Close);
        for node in boot_ids(&[0, 1]) {
            self.rig.ledger.round()?;
            self.rig.store(node);
        }
        if has_a_broken_team && accepted.len() >= self.study().settings().quorum as usize {
            self.observer.note("broken team kept from the seal");
        }
        self.is_at(Stage::Confirm)
    }

    fn open_and_save(&mut self) -> Option<()> {
        self.ask_holders(Study::can_review, |rig, site| {
            SiteMessage::Confirm(rig.confirmation(site, |_| {}))
        })?;
        self.ask_holders(Study::can_review, |rig, site| {
            SiteMessage::Release(rig.release_of(Secret::MaskKey, site, |_| {}))
        })?;
        self.study().can_review().then_some(())?;
        let is_scoring = self.study().is_scoring();
        let (decision, learned) = if is_scoring {
            (self.rig.opening(), None)
        } else {
            self.rig.decision_from(&self.rig.plain_reports())
        };
        self.rig.decide(decision);
        self.is_at(Stage::Unmask)?;
        if !is_scoring && self.rng.random_ratio(1, 3) {
            let reasons = [AbortReason::RejectedByValidation, AbortReason::TooFewShares];
            self.rig.decide(Decision::Abort(*reasons.choose(&mut self.rng).unwrap()));
            return None;
        }
        self.ask_holders(Study::can_unmask, |rig, site| SiteMessage::Release(rig.release(site, |_| {})))?;
        self.study().can_unmask().then_some(())?;
        self.rig.order(learned.map_or(Decision::Score(None, None), |learned| {
            let mut new = self.rig.numbered_version();
            (new.forecast, new.version.hash) = (learned, Digest::of(&self.rig.entries.len().to_le_bytes()));
            Decision::Save(new)
        }));
        Some(())
    }

    fn is_at(&self, stage: Stage) -> Option<()> {
        (self.rig.ledger.cursor().stage == stage).then_some(())
    }

    /// Among 300 sites, about a tenth are lost in the four stages together.
    fn lose_some(&mut self, sites: &mut Vec<usize>) {
        let (count, rng) = (sites.len(), &mut self.rng);
        sites.retain(|_| !rng.random_ratio(1, 40));
        if sites.len() < count {
            self.observer.note("dropout");
        }
    }

    /// A site asks for the weight that its samples now give it, and otherwise takes its team's word.
    fn deal(&mut self, site: usize, cheats: bool) {
        let own = self.study().charter.body.weight_of(self.samples[site].into());
        let fixed = self.study().teams().weight_of(&name(site)).filter(|&fixed| fixed != own);
        for weight in [own].into_iter().chain(fixed) {
            let rig = &mut self.rig;
            if rig.events(site).iter().any(|event| matches!(event, SiteEvent::Committee(_))) {
                let mask_key = rig.secrets(if cheats { 999 } else { site }).mask_key();
                let deal = rig.deal(site, |dealing| (dealing.weight, dealing.mask_key) = (weight, mask_key));
                rig.send(site, SiteMessage::Deal(deal));
            }
        }
    }

    fn upload(&mut self, sites: &[usize]) -> Option<()> {
        let mut batch = Vec::new();
        for &site in sites {
            self.is_at(Stage::Upload)?;
            if self.idle.contains(&site) && self.rig.must_move(site) {
                self.rig.withdraw_as_idle(site);
            } else {
                batch.push(site);
            }
        }
        self.is_at(Stage::Upload)?;
        let accepted = self.rig.ledger.round()?.progress().accepted;
        batch.retain(|&site| !accepted.contains(&name(site)) && self.rig.welcomes(site));
        batch.shuffle(&mut self.rng);
        self.park_some(&mut batch);
        for sites in batch.chunks(batch.len() / 3 + 1) {
            let batch = self.rig.batch(sites.iter().copied());
            self.rig.judge(&batch);
        }
        Some(())
    }

    /// In every other call the nodes park these uploads, and keep only those in the `batch` that they may add. A node has
    /// sometimes lost one, or adds one without waiting, as it does when its disk is short of room.
    fn park_some(&mut self, batch: &mut Vec<usize>) {
        if self.rng.random() {
            return;
        }
        for &site in batch.iter() {
            self.rig.apply(Command::Park(self.rig.upload(site, |_| {})));
        }
        let round = self.rig.ledger.round().unwrap();
        batch.retain(|&site| round.may_add(&name(site), |_, _| true) != self.rng.random_ratio(1, 30));
        if batch.iter().any(|&site| round.has_parked(&name(site))) {
            self.observer.note("parked upload accepted");
        }
    }

    fn leave_out_some(&mut self) -> Option<()> {
        let accepted = self.rig.ledger.round()?.progress().accepted;
        let sites = match self.rng.random_range(0..10) {
            0 => Vec::new(),
            1 => accepted.choose(&mut self.rng).map(number).into_iter().collect(),
            _ => self.sites_of_broken_teams(),
        };
        if !sites.is_empty() {
            self.rig.decide(Decision::LeaveOut(names(&sites)));
        }
        Some(())
    }

    fn sites_of_broken_teams(&self) -> Vec<usize> {
        let accepted =
            Vec::from_iter(self.rig.ledger.round().unwrap().progress().accepted.iter().map(number));
        let is_broken = |team: &Vec<usize>| {
            (1..team.len()).contains(&team.iter().filter(|site| accepted.contains(site)).count())
        };
        self.rig.teams().into_iter().filter(is_broken).flatten().collect()
    }

    fn ask_holders(
        &mut self,
        is_done: fn(&Study) -> bool,
        answer: fn(&Rig, usize) -> SiteMessage,
    ) -> Option<()> {
        let stage = self.rig.ledger.round()?.stage();
        for site in self.rig.holders() {
            let holds = || self.rig.events(site).iter().any(|event| matches!(event, SiteEvent::Holding(_)));
            if self.is_at(stage).is_some() && !is_done(self.study()) && self.is_heard(site) && holds() {
                self.rig.send(site, answer(&self.rig, site));
            }
        }
        Some(())
    }
}
