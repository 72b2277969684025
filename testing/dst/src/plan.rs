//! What a seed decides before its run begins.
//!
//! Each seed turns on its own few kinds of fault, and hard (swarm testing: Groce et al., 2012). With all kinds on at
//! once, the commonest would end every round before a rare one could matter.

mod troubles;

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use wardround_planted::Bug;
use wardround_protocol::Stage;
use wardround_protocol::privacy::{Request, Unit};

pub use self::troubles::{Fault, Lie, SICKNESS_LASTS, Sickness, Target};
use crate::Script;
use crate::time::{Ms, TRAINING_MS};

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    pub nodes: u64,
    /// Further founders, which do not vote. Only scripts have any.
    pub aggregators: u64,
    pub sites: usize,
    pub invite: u32,
    pub quorum: u32,
    pub colluders: u32,
    pub versions: u64,
    /// Of the model. Most seeds have 15, and those with slow links have enough for a transfer to take seconds.
    pub parameters: usize,
    /// The length of a further tensor, which no site trains. Only a script has one.
    pub frozen_values: usize,
    pub links: Links,
    /// Of the server's optimizer. Any but 0 gives each version a second file.
    pub momentum: f64,
    /// Whether updates change their size from one version to the next, so that the bound must be learned again.
    pub drift: bool,
    /// When the last site's membership ends, if it does so anywhere near the study.
    pub membership_ends: Option<Ms>,
    /// The shorter ones must be renewed several times in a run.
    pub certificate_lifetime: Duration,
    pub has_intruder: bool,
    pub has_two_studies: bool,
    pub noise: Option<Noise>,
    pub has_sums: bool,
    /// Whether the study ends with a round that only scores its last version.
    pub scores_last: bool,
    /// Whether its sites also vote on the best version.
    pub votes: bool,
    /// Whether the study counts whoever delivers. Otherwise it counts whole teams.
    pub accepts_changing_sites: bool,
    /// Whether the operator amends, stops, goes back, backs up, archives, deletes and renews during the storm.
    pub is_operated: bool,
    /// Whether the cluster is restored from a backup, and the study goes back, before the storm begins.
    pub starts_restored: bool,
    /// Whether every trainer stands still in about a third of the steps, as under a learning rate of zero.
    pub has_steps_of_zeros: bool,
    /// Whether a trainer now and then stands still by itself, for as long as the storm lasts.
    pub has_idle_sites: bool,
    pub storm: Storm,
    /// The one fault of a scripted run, until it has struck.
    pub script: Option<Script>,
    /// What one site lies about. Only scripts have a liar.
    pub lie: Option<Lie>,
    /// Only scripts lengthen it. The trainers take as long as ever.
    pub time_box: Ms,
    /// How long the closing rule waits beyond the quorum.
    pub inclusion_hundredths: u32,
    pub bug: Option<Bug>,
    /// Whether to keep the run's story.
    pub narrate: bool,
}

/// The terms of a study with differential privacy.
#[derive(Clone, Copy, Debug)]
pub struct Noise {
    pub request: Request,
    /// How many uploads each hospital's own limit allows at first, for all its studies together.
    pub hospitals_limit: u64,
}

/// The rate of each machine's link, which is the same in both directions and holds for the whole run.
#[derive(Clone, Debug)]
pub struct Links {
    /// By site. The list repeats if there are more sites.
    pub site_bytes_per_s: Vec<u64>,
    pub node_bytes_per_s: u64,
}

/// Chances are for each tick, or for each burst of bytes.
#[derive(Clone, Debug)]
pub struct Storm {
    pub longest: Ms,
    pub faults: Vec<(Fault, f64)>,
    /// Faults are likelier in this stage, since most stages last only a few ticks.
    pub hot_stage: Stage,
    pub to_sites: Weather,
    /// For Raft's messages.
    pub to_log: Weather,
    pub between_nodes: Weather,
    pub trainer_failure: f64,
    /// The chance that a piece of blocking work, such as an fsync, takes up to 300 ms.
    pub slow_work: f64,
    /// The chance that an upload is damaged before it leaves its site.
    pub spoiled_uploads: f64,
    pub ambushes: Vec<Target>,
    /// If there is one, it is the only trouble, and the study must not wait for the storm to end.
    pub sickness: Option<Sickness>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// Of seconds, which also reorders.
    pub long_delay: f64,
}

const DAY: Duration = Duration::from_secs(86_400);
const FIRST_LONG_SEED: u64 = 1_000_000_000;

impl Plan {
    /// Earlier seeds were pinned before there were operated ones, and keep their plans.
    pub const FIRST_OPERATED_SEED: u64 = 2_000_000_000;
    /// Their charters name code. They are operated too.
    pub const SEEDS_WITH_CODE: std::ops::Range<u64> = 2_500_000_000..3_000_000_000;
    /// These are operated too, so that steps of zeros meet going back.
    pub const FIRST_SEED_WITH_ZEROS: u64 = 3_000_000_000;
    /// From here on, studies count whole teams. Every other hundred of these seeds, from the second on, is operated.
    pub const FIRST_SEED_WITH_TEAMS: u64 = 4_000_000_000;
    /// From here on, a lead signs, starts and revises such a study, under a mandate that fixes its teams.
    pub const FIRST_SEED_WITH_A_LEAD: u64 = 5_000_000_000;

    pub fn draw(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(!seed);
        let sites = pick(rng, &[4, 4, 5, 5, 5, 6, 6, 8]);
        let colluders = if sites >= 6 { rng.random_range(1..=2) } else { 1 };
        let quorum = rng.random_range(colluders + 2..sites);
        let mut plan = Self {
            seed,
            nodes: pick(rng, &[3, 3, 5]),
            aggregators: 0,
            sites: sites as usize,
            invite: rng.random_range(quorum..=2 * sites).min(sites),
            quorum,
            colluders,
            versions: rng.random_range(2..=3),
            parameters: 15,
            frozen_values: 0,
            links: Links::fast(),
            momentum: pick(rng, &[0.0, 0.0, 0.5]),
            drift: rng.random_bool(0.2),
            membership_ends: rng.random_bool(0.15).then(|| pick(rng, &[2_000, 5_000, 10_000, 3_600_000])),
            certificate_lifetime: 30 * DAY,
            has_intruder: false,
            has_two_studies: seed % 7 == 4,
            noise: None,
            has_sums: false,
            scores_last: Self::scores_last(seed),
            votes: Self::votes(seed),
            accepts_changing_sites: true,
            is_operated: false,
            starts_restored: false,
            has_steps_of_zeros: seed >= Self::FIRST_SEED_WITH_ZEROS,
            has_idle_sites: false,
            storm: Storm::draw(rng),
            inclusion_hundredths: pick(rng, &[0, 50, 500]),
            time_box: TRAINING_MS,
            script: None,
            lie: None,
            bug: None,
            narrate: false,
        };
        // These came later. They are drawn last, so that each seed keeps the rest of its plan.
        plan.storm.slow_work = pick(rng, &[0.0, 0.0, 0.02, 0.2]);
        plan.storm.faults.extend(rng.random_bool(0.2).then_some((Fault::Amnesia, 0.003)));
        plan.storm.faults.extend(rng.random_bool(0.15).then_some((Fault::SpoiledRetry, 0.5)));
        plan.storm.faults.extend(rng.random_bool(0.3).then_some((Fault::CrashInAWrite, 0.01)));
        if rng.random_bool(0.25) {
            (plan.parameters, plan.links) = (pick(rng, &[1_500, 6_000]), Links::draw(rng));
        }
        for fault in [Fault::OneWayCut, Fault::PartialPartition, Fault::DiskHung] {
            plan.storm.faults.extend(rng.random_bool(0.25).then(|| (fault, pick(rng, &[0.003, 0.01]))));
        }
        plan.storm.faults.extend(rng.random_bool(0.25).then_some((Fault::NodeChange, 0.02)));
        plan.certificate_lifetime = pick(rng, &[30 * DAY, 30 * DAY, DAY, DAY, Duration::from_secs(20)]);
        plan.storm.spoiled_uploads = pick(rng, &[0.0, 0.0, 0.0, 0.3]);
        plan.has_intruder = rng.random_bool(0.15);
        // Random faults would mostly hide what these seeds look for, so they keep few of them or none.
        let plan = match seed % 10 {
            3 | 7 => plan.with_ambushes(rng),
            5 => plan.with_the_nodes_well(),
            9 => plan.with_one_sick_node(rng),
            _ => plan,
        };
        // A study takes its shortcuts only after its first version, so these seeds spend most of their storm on them.
        let plan = if seed >= FIRST_LONG_SEED { Self { versions: 8, ..plan } } else { plan };
        let has_teams = seed >= Self::FIRST_SEED_WITH_TEAMS;
        let is_operated = if has_teams { seed / 100 % 2 == 1 } else { seed >= Self::FIRST_OPERATED_SEED };
        let plan = if is_operated { plan.operated() } else { plan };
        let plan = if has_teams { plan.with_teams(rng) } else { plan };
        let plan =
            Self { has_two_studies: plan.has_two_studies && seed < Self::FIRST_SEED_WITH_A_LEAD, ..plan };
        if Self::has_noise(seed) {
            plan.with_noise(rng)
        } else if Self::has_sums(seed) {
            plan.with_sums(rng)
        } else {
            plan
        }
    }

    /// The ids of the nodes with which the cluster forms.
    pub(crate) fn founders(&self) -> std::ops::RangeInclusive<u64> {
        1..=self.nodes + self.aggregators
    }

    /// Whether no trainer moves the version with this number. The repeat of a step has another number, and so its own draw.
    pub(crate) fn stands_still_at(&self, version: u64) -> bool {
        self.has_steps_of_zeros && StdRng::seed_from_u64(self.seed << 8 ^ version).random_ratio(1, 3)
    }

    /// Whether this site's trainer alone does not move the version with this number, while the storm lasts.
    pub(crate) fn is_idle_at(&self, site: usize, version: u64) -> bool {
        self.has_idle_sites
            && StdRng::seed_from_u64(self.seed << 16 ^ version << 8 ^ site as u64).random_ratio(1, 6)
    }

    /// Whether this seed's study has named sums.
    pub fn has_sums(seed: u64) -> bool {
        seed >= 1_000 && seed % 13 == 2
    }

    /// Whether this seed's study has a best version. Only the later seeds that score do, so the others keep their plans.
    pub fn votes(seed: u64) -> bool {
        seed >= 1_900_000 && Self::scores_last(seed)
    }

    /// Whether this seed's study scores its last version. Other seeds were pinned before that, and keep their plans.
    pub fn scores_last(seed: u64) -> bool {
        (1_000_000..2_000_000).contains(&seed) && matches!(seed % 13, 2 | 3)
    }

    /// The last digit of a seed chooses its kind of storm, so the one before it chooses the start.
    fn operated(self) -> Self {
        let starts_restored = (self.seed / 10).is_multiple_of(2);
        Self { is_operated: true, starts_restored, has_two_studies: false, ..self }.with_no_sick_node()
    }

    /// With one team, two or three. No membership ends, since the study could then need a revision.
    fn with_teams(self, rng: &mut StdRng) -> Self {
        let sites = pick(rng, &[4, 5, 6, 7, 9, 9]);
        let quorum = rng.random_range(self.colluders + 2..=(2 * sites / 3).max(self.colluders + 2));
        Self {
            sites: sites as usize,
            invite: rng.random_range(quorum..=2 * sites).min(sites),
            quorum,
            versions: self.versions.min(4),
            membership_ends: None,
            accepts_changing_sites: false,
            // A sick node must cost no round, and an idle site does.
            has_idle_sites: self.storm.sickness.is_none() && rng.random_bool(0.5),
            ..self
        }
    }

    /// Most such studies keep their sites.
    fn with_sums(self, rng: &mut StdRng) -> Self {
        Self {
            has_sums: true,
            accepts_changing_sites: self.membership_ends.is_some() || rng.random_bool(0.3),
            ..self
        }
    }

    /// Whether this seed's study has differential privacy. The first seeds are older than that, and keep their plans.
    pub fn has_noise(seed: u64) -> bool {
        seed >= 1_000 && seed % 13 == 1
    }

    /// The budgets are so small that many runs use them up. Most have little noise, so that the mean can be checked closely.
    fn with_noise(self, rng: &mut StdRng) -> Self {
        let (unit, epsilon) =
            pick(rng, &[(Unit::Hospital, 8.0), (Unit::Hospital, 1e4), (Unit::Patient, 8.0)]);
        let request =
            Request { unit, epsilon, delta: 1e-6, clip: 0.1, uploads: Some(rng.random_range(1..=5)) };
        // An agent that stops at its limit may cost a round, which a sick node must not.
        let hospitals_limit = if self.storm.sickness.is_some() { 10 } else { pick(rng, &[1, 2, 3, 10]) };
        Self { noise: Some(Noise { request, hospitals_limit }), drift: false, ..self }
    }

    /// A cheat costs rounds, which a sick node must not, and its boost must fit the limits of a usual update.
    pub(crate) fn with_a_cheat(mut self, script: Script) -> Self {
        let lie = Some(Lie::IN_UPLOADS[(self.seed / 2 % 5) as usize]);
        (self.sites, self.invite, self.storm.sickness) = (self.sites + 1, self.invite + 1, None);
        Self {
            script: Some(script),
            lie,
            noise: None,
            has_sums: false,
            scores_last: false,
            votes: false,
            has_two_studies: false,
            drift: false,
            ..self
        }
    }

    /// A flipped bit or an operator's act costs time, which a sick node must not.
    pub(crate) fn with_no_sick_node(mut self) -> Self {
        self.storm.sickness = None;
        self
    }

    fn with_ambushes(self, rng: &mut StdRng) -> Self {
        let rest = if rng.random_bool(0.3) { self.storm } else { self.storm.calmed() };
        let ambushes = vec![pick(rng, &Target::ALL), pick(rng, &Target::ALL)];
        Self { storm: Storm { ambushes, ..rest }, ..self }
    }

    /// Nothing then excuses a node from giving each request its verdict.
    fn with_the_nodes_well(mut self) -> Self {
        self.storm.faults.retain(|(fault, _)| fault.spares_the_nodes());
        (self.storm.to_log, self.storm.between_nodes, self.storm.slow_work) = Default::default();
        // The intruder needs sites that have withdrawn.
        self.storm.trainer_failure = self.storm.trainer_failure.max(0.15);
        Self { has_intruder: true, ..self }
    }

    fn with_one_sick_node(self, rng: &mut StdRng) -> Self {
        let sickness = Some(pick(rng, &Sickness::ALL));
        let storm = Storm { longest: SICKNESS_LASTS, sickness, ..self.storm.calmed() };
        Self { versions: 5, parameters: 15, membership_ends: None, has_intruder: false, storm, ..self }
    }
}

impl Links {
    const FAST_BYTES_PER_S: u64 = 1 << 30;

    pub fn fast() -> Self {
        Self { site_bytes_per_s: vec![Self::FAST_BYTES_PER_S], node_bytes_per_s: Self::FAST_BYTES_PER_S }
    }

    fn draw(rng: &mut StdRng) -> Self {
        Self {
            site_bytes_per_s: (0..4).map(|_| pick(rng, &[15_000, 50_000, 200_000, 1_000_000])).collect(),
            node_bytes_per_s: pick(rng, &[500_000, 2_000_000, Self::FAST_BYTES_PER_S]),
        }
    }
}

impl Storm {
    pub fn has(&self, fault: Fault) -> bool {
        self.faults.iter().any(|&(drawn, _)| drawn == fault)
    }

    /// Whether it holds up the work of the nodes all the time, and not only where a fault strikes.
    pub fn troubles_all_nodes(&self) -> bool {
        let calm = Weather::default();
        let holds_refusals = self.ambushes.contains(&Target::Other);
        (self.to_log, self.between_nodes) != (calm, calm) || self.slow_work > 0.0 || holds_refusals
    }

    /// The same storm, with nothing that goes wrong in it.
    pub(crate) fn calmed(&self) -> Self {
        let calm = Weather::default();
        Self {
            longest: self.longest,
            faults: Vec::new(),
            hot_stage: self.hot_stage,
            to_sites: calm,
            to_log: calm,
            between_nodes: calm,
            trainer_failure: 0.0,
            slow_work: 0.0,
            spoiled_uploads: 0.0,
            ambushes: Vec::new(),
            sickness: None,
        }
    }

    fn draw(rng: &mut StdRng) -> Self {
        let mut chance = |levels: &[f64]| if rng.random_bool(0.4) { pick(rng, levels) } else { 0.0 };
        let faults = Fault::SIMPLE.map(|fault| (fault, chance(&[0.001, 0.003, 0.01])));
        let [to_sites, to_log, between_nodes] = [(); 3].map(|()| Weather {
            loss: chance(&[0.02, 0.1, 0.25]),
            duplication: chance(&[0.05, 0.3]),
            long_delay: chance(&[0.02, 0.2]),
        });
        Self {
            trainer_failure: chance(&[0.05, 0.3]),
            slow_work: 0.0,
            spoiled_uploads: 0.0,
            ambushes: Vec::new(),
            sickness: None,
            longest: rng.random_range(5_000..120_000),
            faults: faults.into_iter().filter(|&(_, chance)| chance > 0.0).collect(),
            hot_stage: pick(
                rng,
                &[Stage::Keys, Stage::Deal, Stage::Upload, Stage::Upload, Stage::Confirm, Stage::Unmask],
            ),
            to_sites,
            to_log,
            between_nodes,
        }
    }
}

pub(crate) fn pick<T: Copy>(rng: &mut StdRng, choices: &[T]) -> T {
    *choices.choose(rng).expect("there is something to choose from")
}
