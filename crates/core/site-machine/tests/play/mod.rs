//! A round played by real state machines, with the test as their coordinator.
//!
//! Each builder returns what an honest coordinator would send, for a test to pass on or to tamper with.

#![allow(dead_code, reason = "each test binary uses a part")]

mod jobs;
mod words;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::SeedableRng;
use rand::rngs::StdRng;
use wardround_identity::{Digest, Kit, NodeAddress, Role, Root, Signed, Terms, Time};
use wardround_model::{DType, Model, Tensor, Trained, Update, UpdateLimits};
use wardround_protocol::privacy::{Privacy, Request, StudySize, Unit};
use wardround_protocol::*;
use wardround_secagg::{Delivery, HolderIndex, ListIndex, Ring, RingIndex, Secret, shares_tree};
use wardround_site_machine::{Effect, Identity, Input, Memory, NoiseJob, Outgoing, Site};

#[allow(unused_imports, reason = "each test binary uses a part")]
pub use self::words::{add_up, first_values, plus_side};

/// Enough for a ring that is not the complete graph.
pub const SITES: usize = 40;
pub const QUORUM: u32 = 24;
/// The first sites by name, so that a holder's index is its holder index.
pub const HOLDERS: usize = 24;
pub const COLLUDERS: u32 = 1;
pub const ROUND: u64 = 5;
pub const PARAMETERS: usize = 100_000;
pub const NOISED_PARAMETERS: usize = 10_000;

pub struct Play {
    pub root: Root,
    pub kits: Vec<Kit>,
    pub model: Model,
    pub invitation: Invitation,
    pub sent: Sent,
    /// What each site last had stored.
    pub stored: Vec<Memory>,
    /// The digest of the charter that every hospital has approved.
    pub approved: Digest,
    pub sites: Vec<Site>,
    /// Fixes the random draws of the next step.
    pub next_seed: Option<u64>,
    /// The jobs that have been put off, each with its site.
    pub noise_jobs: Vec<(usize, NoiseJob)>,
    pub proof_jobs: Vec<(usize, Effect)>,
}

/// The latest of each thing that the sites sent, by site.
#[derive(Default)]
pub struct Sent {
    /// For each site that warned its hospital of a repeated upload, the count that it gave.
    pub warnings: BTreeMap<usize, u32>,
    pub keys: BTreeMap<usize, Signed<Keys>>,
    pub deals: BTreeMap<usize, Deal>,
    /// Each has its trailer, once the site has proven it.
    pub uploads: BTreeMap<usize, Outgoing<Bytes>>,
    /// What the site had kept after the words.
    pub records: BTreeMap<usize, Bytes>,
    pub confirmations: BTreeMap<usize, Signed<Confirmation>>,
    /// By site and secret.
    pub releases: BTreeMap<(usize, Secret), Signed<Release>>,
    pub complaints: Vec<Signed<Complaint>>,
}

/// A cohort with the context that goes with it.
#[derive(Clone)]
pub struct Formed {
    pub cohort: Cohort,
    pub context: Context,
}

impl Play {
    pub fn new() -> Self {
        let address = |id| NodeAddress { id, url: format!("https://node-{id}.invalid"), voter: true };
        let root = Root::generate((0..3).map(address).collect());
        let kit = |site| root.kit(format!("site-{site:02}").parse().unwrap(), Role::Site, &Terms::default());
        let kits: Vec<_> = (0..SITES).map(kit).collect();
        let weights = (Tensor::new("w", [PARAMETERS], DType::F32), vec![0x3c; 4 * PARAMETERS]);
        let model = Model::from_tensors([weights]).unwrap();
        let base = Version { number: 3, hash: Digest::of(model.bytes()), bytes: model.bytes().len() as u64 };
        let charter = root.sign(Charter {
            name: "sepsis".parse().unwrap(),
            signed_at: Time(1000),
            first_model: Digest::of(b"the first model"),
            model_bytes: base.bytes,
            tensors: Default::default(),
            layout: layout_digest(model.layout()),
            fixed_part: fixed_part_digest(&Default::default(), model.bytes()),
            least_quorum: QUORUM,
            colluders: COLLUDERS,
            max_weight: 100,
            blur: Vec::new(),
            round_limits: Some(Default::default()),
            limits: UpdateLimits::uniform(1.0),
            outlier_factor: 4,
            precision: 0.001,
            max_rounds: 100,
            privacy: None,
            metrics: Default::default(),
            least_training_ms: 0,
            // Wide enough that a test can tell sites different settings without leaving the charter.
            hyperparameters: Hyperparameters {
                trainer_settings: r#"{"steps":20}"#.into(),
                amendable: [("settings.steps".into(), Range::new(0.0, 100.0))].into(),
                ..Hyperparameters::default()
            },
            sums: Default::default(),
            disclosure: Default::default(),
            shown_sites: Default::default(),
            schedule: None,
            best: None,
            scores_last: false,
            delegation: None,
            read_from: None,
            local_from: None,
            accepted_risks: [wardround_protocol::Risk::ChangingSites].into(),
            members: Default::default(),
            purpose: None,
            data: None,
            trainer: None,
            revision: None,
            series: None,
        });
        let trainer_settings = charter.body.hyperparameters.trainer_settings.clone();
        let invitation = Invitation {
            round: ROUND,
            charter,
            base,
            quorum: QUORUM,
            expected_training_ms: 0,
            extension_ms: 0,
            trainer_settings,
            teams: Default::default(),
            idle_sites: Default::default(),
            contested_tensor: None,
            local_from: Vec::new(),
            returns: Vec::new(),
            is_scoring: false,
            best: None,
            training: Training::new(ROUND),
        };
        let approved = invitation.charter.body.digest();
        let sites = kits.iter().map(|kit| boot(kit, approved, Memory::default(), 10)).collect();
        let stored = vec![Memory::default(); SITES];
        Self {
            root,
            kits,
            model,
            invitation,
            sent: Sent::default(),
            stored,
            approved,
            sites,
            next_seed: None,
            noise_jobs: Vec::new(),
            proof_jobs: Vec::new(),
        }
    }

    /// A new play, whose study has other terms than the usual ones.
    pub fn under(change: impl FnOnce(&mut Charter)) -> Self {
        let mut play = Self::new();
        play.sign_charter(change);
        play
    }

    /// A new play whose model has another size.
    pub fn with_parameters(count: usize) -> Self {
        let mut play = Self::new();
        let weights = (Tensor::new("w", [count], DType::F32), vec![0x3c; 4 * count]);
        play.model = Model::from_tensors([weights]).unwrap();
        let (bytes, layout) = (play.model.bytes().len() as u64, layout_digest(play.model.layout()));
        play.invitation.base = Version { number: 3, hash: Digest::of(play.model.bytes()), bytes };
        let fixed_part = fixed_part_digest(&Default::default(), play.model.bytes());
        play.sign_charter(|charter| {
            (charter.model_bytes, charter.layout, charter.fixed_part) = (bytes, layout, fixed_part);
        });
        play
    }

    /// A new play with noise for hospitals, on a smaller model, since noise is slow to draw. The clip is 1.
    pub fn private(epsilon: f64, uploads: u32) -> Self {
        let mut play = Self::with_parameters(NOISED_PARAMETERS);
        let request =
            Request { unit: Unit::Hospital, epsilon, delta: 1e-6, clip: 1.0, uploads: Some(uploads) };
        let size = StudySize {
            values: NOISED_PARAMETERS as u64,
            versions: 100,
            invite: SITES as u32,
            honest_sites: QUORUM - COLLUDERS,
            max_samples: 100,
        };
        play.sign_charter(|charter| {
            charter.least_training_ms = 60_000;
            charter.privacy = Some(Privacy::new(request, size).unwrap());
        });
        play
    }

    /// Prepares the invitation to a round in which all sites train again.
    pub fn next_round(&mut self) {
        self.invitation.round += 1;
        self.invitation.training = Training::new(self.invitation.round);
    }

    /// The same for a round that goes on with the training.
    pub fn next_attempt(&mut self) {
        self.invitation.round += 1;
        self.sent = Sent::default();
    }

    /// The same after a seal that has counted every dealer.
    pub fn next_attempt_after_a_seal(&mut self) {
        let dealings = self.sent.deals.values().map(|deal| &deal.dealing.body);
        self.invitation.training.sealed.extend(dealings.map(|it| (it.site.clone(), it.update.tag)));
        self.next_attempt();
    }

    pub fn privacy(&self) -> Privacy {
        self.invitation.charter.body.privacy.unwrap()
    }

    /// The root signs a changed charter, every site restarts with it approved, and the invitation takes its settings.
    pub fn sign_charter(&mut self, change: impl FnOnce(&mut Charter)) {
        let mut charter = self.invitation.charter.body.clone();
        change(&mut charter);
        self.invitation.expected_training_ms = charter.least_training_ms;
        self.invitation.trainer_settings = charter.hyperparameters.trainer_settings.clone();
        self.approved = charter.digest();
        self.invitation.charter = self.root.sign(charter);
        let reboot = |(kit, memory): (_, &Memory)| boot(kit, self.approved, memory.clone(), 10);
        self.sites = self.kits.iter().zip(&self.stored).map(reboot).collect();
        (self.noise_jobs, self.proof_jobs) = Default::default();
    }

    /// Every site has sent its keys.
    pub fn invited() -> Self {
        let mut play = Self::new();
        play.tell_each(0..SITES, Stage::Keys, |play, _| play.invitation());
        play
    }

    /// Every site has dealt.
    pub fn dealt() -> Self {
        let mut play = Self::invited();
        play.tell_each(0..SITES, Stage::Deal, |play, _| SiteEvent::Committee(play.committee().into()));
        play
    }

    pub fn invite_and_deal(&mut self) {
        self.tell_each(0..SITES, Stage::Keys, |play, _| play.invitation());
        self.tell_each(0..SITES, Stage::Deal, |play, _| SiteEvent::Committee(play.committee().into()));
    }

    /// Every holder has its encrypted shares, and every site has offered an update of `site / 100` throughout.
    pub fn uploaded() -> (Self, Formed) {
        let mut play = Self::dealt();
        let formed = play.form();
        play.upload_all(&formed);
        (play, formed)
    }

    pub fn upload_all(&mut self, formed: &Formed) {
        self.tell_each(0..SITES, Stage::Upload, |play, site| {
            SiteEvent::Placement(play.placement(formed, site))
        });
        self.tell_each(0..HOLDERS, Stage::Upload, |play, site| {
            SiteEvent::Holding(play.holding(formed, site))
        });
        (0..SITES).for_each(|site| drop(self.train(site, site as f32 / 100.0)));
    }

    /// Every holder has confirmed a set without the sites at the `absent` places.
    pub fn confirmed(absent: &[RingIndex]) -> (Self, Formed) {
        let (mut play, formed) = Self::uploaded();
        play.tell_each(0..HOLDERS, Stage::Confirm, |play, _| {
            SiteEvent::Sealed(play.seal(&formed, absent).into())
        });
        (play, formed)
    }

    pub fn step_only(&mut self, site: usize, input: Input) -> Vec<Effect> {
        let mut rng = self.next_seed.take().map_or_else(rand::make_rng, StdRng::seed_from_u64);
        let effects = self.sites[site].step(input, Time::now(), &mut rng);
        for effect in &effects {
            match effect {
                Effect::Persist(memory) => self.stored[site] = memory.clone(),
                Effect::Send(message) => self.sent.record(site, message.clone()),
                &Effect::UploadedAgain { uploads, .. } => drop(self.sent.warnings.insert(site, uploads)),
                Effect::Upload(outgoing) => {
                    drop(self.sent.uploads.insert(site, outgoing.clone().in_memory()))
                }
                Effect::Trailer { bytes, record, .. } => {
                    let earlier = self.sent.uploads.get_mut(&site).unwrap().trailer.replace(bytes.clone());
                    assert!(earlier.is_none(), "site {site} has signed two trailers for one upload");
                    self.sent.records.insert(site, record.clone());
                }
                _ => {}
            }
        }
        effects
    }

    pub fn tell(&mut self, site: usize, stage: Stage, events: impl Into<Vec<SiteEvent>>) -> Vec<Effect> {
        self.tell_at(site, Cursor { round: self.invitation.round, stage, voidings: 0 }, events)
    }

    pub fn tell_at(&mut self, site: usize, cursor: Cursor, events: impl Into<Vec<SiteEvent>>) -> Vec<Effect> {
        let events = events.into();
        let must_deal = events.iter().any(|event| matches!(event, SiteEvent::Committee(_)));
        if must_deal && self.noise_jobs.iter().any(|(owner, _)| *owner == site) {
            self.draw_noise();
        }
        self.step(site, site_events(cursor, events))
    }

    /// For honest notices, which must upset nobody.
    pub fn tell_each(
        &mut self,
        sites: impl IntoIterator<Item = usize>,
        stage: Stage,
        event: impl Fn(&Self, usize) -> SiteEvent,
    ) {
        for site in sites {
            let effects = self.tell(site, stage, [event(self, site)]);
            assert!(!effects.iter().any(|effect| matches!(effect, Effect::StopWork)), "{effects:?}");
        }
    }

    pub fn trained(&self, value: f32) -> Input {
        let update = vec![value; self.model.layout().parameters()];
        if self.invitation.charter.body.privacy.is_some() {
            return self.noised(Some(update));
        }
        let trained = Trained {
            update: Update::from_flat(self.model.layout(), &update),
            evaluation: None,
            ..Trained::default()
        };
        Input::Trained { round: self.invitation.round, base: self.model.clone().into(), trained }
    }

    /// `start` has the first values of the update, and the rest are zeros. Without it the site sends noise alone.
    pub fn noised(&self, start: Option<Vec<f32>>) -> Input {
        let update = start.map(|mut values| {
            values.resize(self.model.layout().parameters(), 0.0);
            Update::from_flat(self.model.layout(), &values)
        });
        Input::Noised {
            round: self.invitation.round,
            base: self.model.clone().into(),
            update,
            delay: Duration::ZERO,
        }
    }

    pub fn train(&mut self, site: usize, value: f32) -> Vec<Effect> {
        self.step(site, self.trained(value))
    }

    /// The trainer comes back with another sample count, as it well may.
    pub fn reboot(&mut self, site: usize) {
        self.sites[site] = boot(&self.kits[site], self.approved, self.stored[site].clone(), 11);
        self.noise_jobs.retain(|(owner, _)| *owner != site);
        self.proof_jobs.retain(|(owner, _)| *owner != site);
    }

    pub fn wipe(&mut self, site: usize) {
        self.stored[site] = Memory::default();
        self.reboot(site);
    }

    pub fn cursor(&self, site: usize) -> Cursor {
        self.sites[site].cursor()
    }

    pub fn invitation(&self) -> SiteEvent {
        SiteEvent::Invited(self.invitation.clone())
    }

    pub fn holder(&self, site: usize) -> Holder {
        Holder { membership: self.kits[site].membership(), keys: self.sent.keys[&site].clone() }
    }

    pub fn committee(&self) -> Committee {
        Committee { holders: (0..HOLDERS.min(self.kits.len())).map(|site| self.holder(site)).collect() }
    }

    /// By site.
    pub fn members(&self) -> Vec<Member> {
        let member = |(&site, deal): (&usize, &Deal)| Member {
            membership: self.kits[site].membership(),
            dealing: deal.dealing.clone(),
        };
        self.sent.deals.iter().map(member).collect()
    }

    pub fn form(&self) -> Formed {
        self.form_of(Cohort::arrange(self.members()))
    }

    pub fn form_of(&self, cohort: Cohort) -> Formed {
        let context = Context {
            study: self.invitation.charter.body.digest(),
            round: self.invitation.round,
            invitation: self.invitation.digest(),
            committee: self.committee().digest(),
            cohort: cohort.tree().root(),
            ring: Ring::for_cohort(cohort.members.len() as u32, QUORUM, COLLUDERS),
            quorum: QUORUM,
            weights: cohort.weights(),
            plan: wardround_plan::Plan {
                rotation: *self.invitation.base.hash.as_bytes(),
                words: self.words(),
                ..Default::default()
            },
            is_scoring: self.invitation.is_scoring,
            rotation: self.invitation.charter.body.privacy.map(|_| Digest::of(b"the rotation's seed")),
        };
        Formed { cohort, context }
    }

    /// A large model gets words of about 32 bits, since the default plan would have it send only samples.
    fn words(&self) -> wardround_plan::Words {
        use wardround_plan::{LIFT, Levels, SMALL_MODEL, Size, Words};
        let parameters = self.model.layout().parameters();
        if parameters <= SMALL_MODEL {
            return Words::default();
        }
        // A piece past the end of the list would have no words, and the shortest piece has 1,024 values.
        Words::Shown(Levels { pieces: vec![Size::at_least(LIFT); parameters.div_ceil(1024)], extra_bits: 16 })
    }

    pub fn ring_index_of(&self, formed: &Formed, site: usize) -> RingIndex {
        formed.cohort.members.indices_where(|member| *member.site() == self.kits[site].name()).next().unwrap()
    }

    pub fn site_at(&self, formed: &Formed, ring_index: RingIndex) -> usize {
        self.kits.iter().position(|kit| kit.name() == *formed.cohort.members[ring_index].site()).unwrap()
    }

    pub fn placement(&self, formed: &Formed, site: usize) -> Placement {
        let (Formed { cohort, context }, own) = (formed, self.ring_index_of(formed, site));
        let tree = cohort.tree();
        let placed = |ring_index: RingIndex| Placed {
            ring_index,
            member: cohort.members[ring_index].clone(),
            path: tree.prove(ring_index.into()),
        };
        let neighbours = context.ring.neighbours(own).map(placed).collect();
        Placement { context: context.clone(), own: placed(own), neighbours }
    }

    pub fn holding(&self, formed: &Formed, holder: usize) -> Holding {
        let (keys, holder_index) = (self.committee().share_keys(), holder_index_of(holder));
        let ciphertext = |ring_index| {
            let encrypted_shares = &self.sent.deals[&self.site_at(formed, ring_index)].encrypted_shares;
            Delivery {
                ciphertext: encrypted_shares[holder_index],
                path: shares_tree(&keys, encrypted_shares).prove(holder_index.into()),
            }
        };
        let encrypted_shares = RingIndex::all().take(formed.cohort.members.len()).map(ciphertext).collect();
        Holding { context: formed.context.clone(), cohort: Arc::new(formed.cohort.clone()), encrypted_shares }
    }

    pub fn seal(&self, formed: &Formed, absent: &[RingIndex]) -> Seal {
        let upload = |ring_index| self.sent.uploads[&self.site_at(formed, ring_index)].upload.clone();
        let ring_indices = RingIndex::all().take(formed.cohort.members.len());
        Seal {
            uploads: ring_indices
                .map(|ring_index| (!absent.contains(&ring_index)).then(|| upload(ring_index)))
                .collect(),
            side: formed.context.rotation.map(|_| {
                wardround_fixtures::key_of_side(wardround_secagg::Side::Plus)
                    .hidden(formed.context.digest().as_bytes())
            }),
        }
    }

    /// Exactly a threshold of the confirmations.
    pub fn endorsement(&self) -> Endorsement {
        let signatures = self
            .sent
            .confirmations
            .iter()
            .map(|(&holder, signed)| (holder_index_of(holder), signed.signature));
        Endorsement { signatures: signatures.take(self.committee().threshold(COLLUDERS) as usize).collect() }
    }

    /// All that a holder in the cohort hears again after a reboot at the upload stage.
    pub fn story(&self, formed: &Formed, site: usize) -> Vec<SiteEvent> {
        vec![
            self.invitation(),
            SiteEvent::Committee(self.committee().into()),
            SiteEvent::Placement(self.placement(formed, site)),
            SiteEvent::Holding(self.holding(formed, site)),
        ]
    }
}

impl Sent {
    pub fn record(&mut self, site: usize, message: SiteMessage) {
        match message {
            SiteMessage::Keys(keys) => drop(self.keys.insert(site, keys)),
            SiteMessage::Deal(deal) => drop(self.deals.insert(site, deal)),
            SiteMessage::Confirm(Confirm { confirmation, report_seeds }) => {
                self.confirmations.insert(site, confirmation);
                self.record(site, SiteMessage::Release(report_seeds));
            }
            SiteMessage::Release(release) => drop(self.releases.insert((site, release.body.secret), release)),
            SiteMessage::Withdraw(_)
            | SiteMessage::Reply(_)
            | SiteMessage::LockedRelease(_)
            | SiteMessage::Consent(_) => {}
            SiteMessage::Complain(complaint) => self.complaints.push(complaint),
        }
    }
}

pub fn site_events(cursor: Cursor, events: impl Into<Vec<SiteEvent>>) -> Input {
    Input::SiteEvents(SiteEvents {
        other_studies: Vec::new(),
        charter: Vec::new(),
        cursor,
        events: events.into(),
        finished: false,
        behind: false,
        stepped_aside: false,
        pending_questions: Some(PendingQuestions::default()),
        cluster_config_revision: 0,
        round_age_ms: None,
        leader: None,
        model: None,
        kept_versions: None,
        oldest_training: 0,
        overdue_round: 0,
    })
}

/// The news that no training up to this round goes on.
pub fn end_of_trainings(cursor: Cursor) -> Input {
    Input::SiteEvents(SiteEvents { oldest_training: cursor.round + 1, ..SiteEvents::nothing(cursor) })
}

fn boot(kit: &Kit, approved: Digest, memory: Memory, samples: u64) -> Site {
    Site::new(Identity { name: kit.name(), key: kit.key.clone(), root: kit.root }, approved, memory, samples)
}

/// The first sites are the committee, in their own order.
pub fn holder_index_of(site: usize) -> HolderIndex {
    HolderIndex(site as u32)
}
