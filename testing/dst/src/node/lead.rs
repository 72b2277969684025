//! The leader's work, which a deposed leader goes on doing until it finds out: `lead/`.

use std::time::Duration;

use bytes::Bytes;
use wardround_ledger::{Command, Conductor, Decision, NewVersion, Sight, Unmasked, Unmasking};
use wardround_model::Model;
use wardround_secagg::Pass;

use super::files::Files;
use super::peers::Spread;
use super::replica::Purpose;
use super::{Node, PeerMessage};
use crate::Bug;
use crate::env::Env;

pub(super) struct Leading {
    term: u64,
    conductor: Conductor,
    saving: Option<Saving>,
}

/// A model on its way to a majority's disks.
struct Saving {
    round: u64,
    new: NewVersion,
    spread: Spread,
}

impl Node {
    pub(super) fn lead(&mut self, env: &mut Env) {
        self.learn_who_leads(env);
        let Some(mut leading) = self.leading.take() else { return };
        if self.in_touch() && !self.awaits(Purpose::Decision) {
            self.conduct(&mut leading.conductor, env);
        }
        let round = self.ledger.cursor().round;
        leading.saving.take_if(|saving| saving.round != round || !self.ledger.can_unmask());
        self.give_up(|purpose| matches!(purpose, Purpose::Finish(earlier) if earlier < round));
        if !self.awaits(Purpose::Finish(round))
            && let Some(decision) = self.finish(&mut leading.saving, env)
        {
            self.propose(
                Purpose::Finish(round),
                Command::Decide { term: leading.term, round, decision },
                env,
            );
        }
        self.leading = Some(leading);
    }

    fn learn_who_leads(&mut self, env: &mut Env) {
        let (id, term) = (self.life.node, env.log.term);
        let is_deposed = self.leading.as_ref().is_some_and(|leading| leading.term < term);
        if is_deposed && env.hears_the_leader(id) && env.chance(0.2) {
            self.leading = None;
            self.give_up(|purpose| matches!(purpose, Purpose::Decision | Purpose::Finish(_)));
        }
        if self.leading.is_none() && env.log.leader == Some(id) && self.barrier(env) {
            self.leading =
                Some(Leading { term, conductor: Conductor::new(term, env.unique()), saving: None });
        }
    }

    fn conduct(&mut self, conductor: &mut Conductor, env: &mut Env) {
        let peers = || self.gossip.reports();
        let sight = Sight {
            now: Duration::from_millis(env.now),
            wall_clock: env.wall_clock(self.party()),
            online: &|site| self.gossip.is_online(site as usize, self.uptime),
            alive: &peers().map(|peer| peer.life).chain([self.life]).collect(),
            held: &peers().flat_map(|peer| peer.batches.iter().copied()).chain(self.batches.ids()).collect(),
        };
        if let Some(command) = conductor.decide(&self.ledger, &sight) {
            self.propose(Purpose::Decision, command, env);
        }
    }

    /// The decision that follows a pass of shares, once it can be made.
    fn finish(&mut self, saving: &mut Option<Saving>, env: &mut Env) -> Option<Decision> {
        if self.ledger.can_review_votes() {
            return self.review_votes(env);
        }
        if saving.is_none() {
            match self.unmask(env)? {
                Ok(unmasked) => *saving = Some(self.begin_saving(unmasked, env)),
                Err(failure) => return Some(failure),
            }
        }
        let keepers = saving.as_mut()?.spread.drive(&self.gossip, env)?;
        Some(Decision::Save(NewVersion { keepers, ..saving.take()?.new }))
    }

    /// `None` while sums or files are missing.
    fn review_votes(&self, env: &mut Env) -> Option<Decision> {
        let unmasking = self.ledger.unmasking_after(Pass::Votes)?;
        let base = self.disk.contents.files.get(&unmasking.base.hash)?.clone();
        let base = Model::parse(base).expect("a saved version is a model");
        let decision = unmasking.run_votes(&self.sums(&unmasking)?, &base);
        if !matches!(decision, Decision::Open(_)) {
            env.coverage.reach("round: ended by its votes");
        }
        Some(decision)
    }

    /// `None` while shares, sums or files are missing.
    fn unmask(&self, env: &Env) -> Option<Result<Unmasked, Decision>> {
        let (unmasking, files) = (self.ledger.unmasking()?, &self.disk.contents.files);
        let base =
            if env.planted(Bug::StaleBase) { env.cast.charter.body.first_model } else { unmasking.base.hash };
        let base = Model::parse(files.get(&base)?.clone()).expect("a saved version is a model");
        let state = match unmasking.optimizer_state {
            Some(hash) => Some(&files.get(&hash)?[..]),
            None => None,
        };
        Some(unmasking.run(&self.sums(&unmasking)?, &base, state))
    }

    fn sums(&self, unmasking: &Unmasking) -> Option<Vec<&[u32]>> {
        unmasking.batches.iter().map(|id| Some(&self.batches.get(id)?.sum[..])).collect()
    }

    fn begin_saving(&mut self, Unmasked { files, new, .. }: Unmasked, env: &mut Env) -> Saving {
        let (round, errand) = (self.ledger.cursor().round, new.version.hash);
        let state = new.optimizer_state.zip(files.state.map(Bytes::from));
        let files: Files = [(new.version.hash, files.model.into())].into_iter().chain(state).collect();
        env.history.files.extend(files.clone());
        self.disk.keep(round, files.clone());
        let copy = PeerMessage::KeepFiles { errand, round, files };
        Saving { round, new, spread: Spread::new(errand, copy, self.life, env.plan.majority()) }
    }
}

impl Leading {
    pub fn spread(&mut self) -> Option<&mut Spread> {
        self.saving.as_mut().map(|saving| &mut saving.spread)
    }
}
