//! What a seed decides before its run begins.
//!
//! Each seed turns on its own few kinds of fault, and hard (swarm testing: Groce et al., 2012). With all kinds on at
//! once, the commonest would end every round before a rare one could matter.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use wardround_protocol::Stage;

use crate::env::Ms;
use crate::faults::Fault;

#[derive(Clone, Debug)]
pub struct Plan {
    pub seed: u64,
    pub nodes: u64,
    pub sites: usize,
    pub invite: u32,
    pub quorum: u32,
    pub colluders: u32,
    pub versions: u64,
    /// Of the server's optimizer. Any but 0 gives each version a second file.
    pub momentum: f64,
    /// Whether updates change their size from one version to the next, so that scales must be learned again.
    pub drift: bool,
    /// When the last site's membership ends, if it does so anywhere near the study.
    pub membership_ends: Option<Ms>,
    pub storm: Storm,
    /// How long the closing rule waits beyond the quorum.
    pub inclusion_hundredths: u32,
    pub bug: Option<Bug>,
    /// Whether to keep the run's story.
    pub narrate: bool,
}

/// Chances are for each tick or packet.
#[derive(Clone, Debug)]
pub struct Storm {
    pub longest: Ms,
    pub faults: Vec<(Fault, f64)>,
    /// Faults are likelier in this stage, since most stages last only a few ticks.
    pub hot_stage: Stage,
    pub to_sites: Weather,
    pub to_log: Weather,
    pub between_nodes: Weather,
    pub trainer_failure: f64,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// Of seconds, which also reorders.
    pub long_delay: f64,
}

/// A mistake that a shell could make.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Bug {
    /// A node skips an entry of the log.
    SkippedEntry,
    /// The leader adds the mean to the first model instead of the newest.
    StaleBase,
    /// A node adds an upload to its batch twice.
    AddedTwice,
    /// A node tells a site that its upload is accepted before the log does.
    EarlyReceipt,
    /// A node promises to keep a batch, and does not.
    BatchNotKept,
    /// A node tells the log that it has stored a batch, and has not written it.
    BatchNotWritten,
    /// A node promises to keep a model, and does not write it.
    FileNotWritten,
    /// A saved version's line never reaches the audit log.
    LostAuditLine,
    /// A site does not store its pledge before it uploads.
    UnsyncedPledge,
    /// Holders also release the share that they should keep back.
    BothShares,
    /// Holders release the vote seeds of absent sites too.
    AllVoteSeeds,
    /// Holders release the self seeds without waiting for the second pass.
    EarlySelfSeeds,
    /// A site draws the same secrets for every round.
    StaleSecrets,
    /// A site does not send its upload again after its batch was lost.
    NoResend,
}

impl Plan {
    pub fn majority(&self) -> usize {
        self.nodes as usize / 2 + 1
    }

    /// Of each batch.
    pub fn copies(&self) -> usize {
        (self.nodes as usize).div_ceil(2)
    }

    pub fn draw(seed: u64) -> Self {
        let rng = &mut StdRng::seed_from_u64(!seed);
        let sites = pick(rng, &[4, 4, 5, 5, 5, 6, 6, 8]);
        let colluders = if sites >= 6 { rng.random_range(1..=2) } else { 1 };
        let quorum = rng.random_range(colluders + 2..sites);
        Self {
            seed,
            nodes: pick(rng, &[3, 3, 5]),
            sites: sites as usize,
            invite: rng.random_range(quorum..=2 * sites).min(sites),
            quorum,
            colluders,
            versions: rng.random_range(2..=3),
            momentum: pick(rng, &[0.0, 0.0, 0.5]),
            drift: rng.random_bool(0.2),
            membership_ends: rng.random_bool(0.15).then(|| pick(rng, &[2_000, 5_000, 10_000, 3_600_000])),
            storm: Storm::draw(rng),
            inclusion_hundredths: pick(rng, &[0, 50, 500]),
            bug: None,
            narrate: false,
        }
    }
}

impl Storm {
    fn draw(rng: &mut StdRng) -> Self {
        let mut chance = |levels: &[f64]| if rng.random_bool(0.4) { pick(rng, levels) } else { 0.0 };
        let faults = Fault::ALL.map(|fault| (fault, chance(&[0.001, 0.003, 0.01])));
        let [to_sites, to_log, between_nodes] = [(); 3].map(|()| Weather {
            loss: chance(&[0.02, 0.1, 0.25]),
            duplication: chance(&[0.05, 0.3]),
            long_delay: chance(&[0.02, 0.2]),
        });
        Self {
            trainer_failure: chance(&[0.05, 0.3]),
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
