//! A model of the agent around a site's real state machine. It stands for `agent/driver.rs` in `crates/apps/site`.

mod calls;
mod line;
mod work;

use std::collections::VecDeque;

use rand::SeedableRng;
use rand::rngs::StdRng;
use wardround_identity::{Name, codec};
use wardround_protocol::{Confirm, Release, SiteMessage};
use wardround_secagg::{Secret, Share};
use wardround_site::machine::{Effect, Input, Memory, Outgoing, Site};

use self::line::Line;
use self::work::Work;
use crate::Bug;
use crate::env::Env;
use crate::network::Party;

/// One boot of one site. Only `stored` outlasts a crash.
pub struct Agent {
    number: usize,
    name: Name,
    stored: Memory,
    machine: Site,
    finished: bool,
    polls: Line,
    /// Sent one at a time, each until it is answered.
    outbox: VecDeque<SiteMessage>,
    messages: Line,
    offer: Option<Offer>,
    work: Work,
}

struct Offer {
    outgoing: Outgoing,
    line: Line,
    /// It only wants its receipt now, and sends no more bytes.
    closed: bool,
}

impl Agent {
    pub fn new(number: usize, env: &Env) -> Self {
        Self::boot(number, Memory::default(), env)
    }

    pub fn reboot(&mut self, wiped: bool, env: &Env) {
        let kept = codec::decode(&codec::encode(&self.stored)).expect("a site's memory decodes");
        *self = Self::boot(self.number, if wiped { Memory::default() } else { kept }, env);
    }

    pub fn has_finished(&self) -> bool {
        self.finished
    }

    pub fn tick(&mut self, env: &mut Env) {
        if !self.finished {
            self.call(env);
            if let Some(input) = self.work.result(env) {
                self.step(input, env);
            }
        }
    }

    fn boot(number: usize, stored: Memory, env: &Env) -> Self {
        let hospital = &env.cast.hospitals[number];
        Self {
            number,
            name: hospital.identity.name.clone(),
            machine: Site::new(
                hospital.identity.clone(),
                env.cast.charter.body.digest(),
                stored.clone(),
                hospital.samples,
            ),
            stored,
            finished: false,
            polls: Line::default(),
            outbox: VecDeque::new(),
            messages: Line::default(),
            offer: None,
            work: Work::default(),
        }
    }

    fn step(&mut self, input: Input, env: &mut Env) {
        let is_pledge = matches!(input, Input::Masked(_));
        let now = env.wall_clock(Party::Site(self.number));
        let mut stale = env.planted(Bug::StaleSecrets).then(|| StdRng::seed_from_u64(self.number as u64));
        for effect in self.machine.step(input, now, stale.as_mut().unwrap_or(&mut env.rng)) {
            match effect {
                Effect::Persist(_) if is_pledge && env.planted(Bug::UnsyncedPledge) => {}
                Effect::Upload(_) if !is_pledge && env.planted(Bug::NoResend) => {}
                effect => self.perform(effect, env),
            }
        }
    }

    fn perform(&mut self, effect: Effect, env: &mut Env) {
        match effect {
            Effect::Persist(memory) => self.stored = memory,
            Effect::Send(message) => {
                match &message {
                    SiteMessage::Release(release) if env.planted(Bug::BothShares) => {
                        self.leak(Secret::MaskKey, &release.body, |_| true, env)
                    }
                    SiteMessage::Confirm(Confirm { vote_seeds, .. }) if env.planted(Bug::AllVoteSeeds) => {
                        self.leak(Secret::VoteSeed, &vote_seeds.body, |_| true, env)
                    }
                    SiteMessage::Confirm(Confirm { vote_seeds, .. }) if env.planted(Bug::EarlySelfSeeds) => {
                        self.leak(Secret::SelfSeed, &vote_seeds.body, Option::is_some, env)
                    }
                    _ => None,
                };
                env.history.sent(&self.name, &message);
                self.outbox.push_back(message);
            }
            Effect::Train(job) => self.work.train(job.invitation().clone(), env),
            Effect::Mask(job) => self.work.mask(job, env),
            Effect::Upload(outgoing) => {
                self.work.record(&outgoing.upload.body, env.cast.hospitals[self.number].samples, env);
                self.offer = Some(Offer { outgoing, line: Line::default(), closed: self.work.is_stopped() });
            }
            Effect::Testify(job) => {
                let testimony =
                    job.run(&mut env.rng).expect("an honest site has an answer for an honest coordinator");
                self.perform(Effect::Send(SiteMessage::Testify(testimony)), env);
            }
            Effect::KeepUp(_) | Effect::CannotTestify { .. } | Effect::UploadedAgain { .. } => {}
            Effect::StopWork => self.stop_work(),
            Effect::RoundOver => {
                self.stop_work();
                self.work.begin_next_round();
                self.outbox.retain(|message| matches!(message, SiteMessage::Testify(_)));
                self.messages = Line::default();
            }
            Effect::Caught { lie, .. } => {
                env.coverage.reach("site: sat a round out");
                if env.ailments_of(Party::Site(self.number)).clock_error_ms == 0 {
                    env.history.accusations.push((self.name.clone(), lie));
                }
            }
            Effect::NotApproved { .. } => unreachable!("the only charter is approved by all"),
            Effect::Finished => self.finished = true,
        }
    }

    fn stop_work(&mut self) {
        self.work.stop();
        if let Some(offer) = &mut self.offer {
            offer.closed = true;
        }
    }

    /// Gives away the shares of `secret` for each place whose entry in an honest release `is_leaked`.
    fn leak(
        &self,
        secret: Secret,
        release: &Release,
        is_leaked: fn(&Option<Share>) -> bool,
        env: &mut Env,
    ) -> Option<()> {
        let round = env.history.round(release.round);
        let (secrets, seat) = (self.stored.secrets()?, round.committee.as_ref()?.seat_of(&self.name)?);
        let members = &round.holding.as_ref()?.cohort.members;
        let deals =
            members.iter().map(|member| round.deals.iter().find(|deal| deal.dealing == member.dealing));
        let shares = deals.zip(&release.shares).map(|(deal, honest)| {
            let (dealing, parcel) = (&deal?.dealing.body, &deal?.parcels[seat as usize]);
            secrets
                .open(dealing.binding().as_bytes(), &dealing.terms, seat, parcel, secret)
                .ok()
                .filter(|_| is_leaked(honest))
        });
        let leak = Release { secret, shares: shares.collect(), ..release.clone() };
        round.releases.push((self.name.clone(), leak));
        Some(())
    }
}
