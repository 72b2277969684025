//! Other sites drop out of each attempt, and now and then they are the heaviest. The words must still suit the sum.

use rand::prelude::*;
use rand_distr::LogNormal;
use wardround_encoding::Repeat;
use wardround_plan::{RepeatCause, Words};

use crate::alliance::{Alliance, Task, normal};

const LEN: usize = 2048;
const VERSIONS: usize = 8;

#[derive(Clone, Copy, Debug)]
struct World {
    sites: usize,
    /// The two heaviest sites' weights, as shares of all the others' together.
    giants: [f64; 2],
    /// Sites of like weight are absent in groups of this many.
    team: usize,
    /// The chances that a team is not in the cohort, and that it is in the cohort and not in the sum.
    offline: f64,
    dropouts: f64,
    /// Each version's updates are up to this many times larger or smaller than usual.
    swing: f64,
    /// One site's updates are this many times the others'.
    unlike: f64,
}

/// The weights and dropouts of `scenarios/sites300_100m.toml`, among a fifth of its sites.
const GIANTS: World =
    World { sites: 60, giants: [0.5, 0.2], team: 3, offline: 0.0, dropouts: 0.27, swing: 1.0, unlike: 1.0 };

#[derive(Debug, Default)]
struct Cost {
    versions: usize,
    /// The attempts with words that were not saved, and those with wide words.
    repeats: usize,
    wide: usize,
    /// The widths of all attempts, added up.
    bits: usize,
}

impl World {
    fn cost(self, seeds: std::ops::Range<u64>) -> Cost {
        let mut cost = Cost::default();
        seeds.for_each(|seed| self.play(seed, &mut cost));
        cost
    }

    fn play(self, seed: u64, cost: &mut Cost) {
        let (mut rng, samples) = (SmallRng::seed_from_u64(seed), LogNormal::new(7.8, 1.1).unwrap());
        let mut weights = Vec::from_iter((2..self.sites).map(|_| 100 + samples.sample(&mut rng) as u32));
        let others = f64::from(weights.iter().sum::<u32>());
        weights.extend(self.giants.map(|share| 100 + (share * others) as u32));
        weights.sort_unstable();
        let mut alliance = Alliance::new(&weights, &[LEN; 2], 4.0).lenient();
        alliance.terms.allows_dominant_site = true;
        let unlike_site = self.sites * 3 / 4;
        for _ in 0..VERSIONS {
            let size = 1e-4 * self.swing.powf(rng.random_range(-1.0..1.0));
            for attempt in 0.. {
                let cohort = self.draw(self.offline, 0..self.sites, &mut rng);
                let counted = self.draw(self.dropouts, cohort.iter().copied(), &mut rng);
                alliance.weights = cohort.iter().map(|&site| weights[site]).collect();
                alliance.absent = (0..cohort.len()).filter(|&it| !counted.contains(&cohort[it])).collect();
                // The sites share most of one tensor's update, and none of the other's.
                let trainers = |task: Task| {
                    let (site, key) = (cohort[task.site], seed << 40 | task.version << 20);
                    let size = size * if site == unlike_site { self.unlike } else { 1.0 };
                    let own = normal(key | (site as u64 + 1), LEN);
                    let shared = normal(key, LEN).into_iter().zip(&own).map(|(all, own)| all + 0.3 * own);
                    let scaled = |value: f64| f64::from((size * value) as f32);
                    vec![shared.map(scaled).collect(), own.iter().copied().map(scaled).collect()]
                };
                let encoding = alliance.encoding();
                cost.wide += usize::from(alliance.forecast.plan.words == Words::Wide);
                if !encoding.only_measures() {
                    cost.bits += usize::from(encoding.layout().row(0).word_bits);
                }
                let Err(Repeat { cause, next }) = alliance.play(attempt, &trainers, &|_, _, _| ()) else {
                    break;
                };
                cost.repeats += usize::from(matches!(cause, RepeatCause::Misfit | RepeatCause::FailedCheck));
                alliance.forecast = next;
            }
            cost.versions += 1;
        }
        assert!(alliance.error <= 1e-3, "{self:?}: the error is {:e}", alliance.error);
    }

    /// Leaves out each team with this chance, but keeps over half of the sites.
    fn draw(self, chance: f64, sites: impl Iterator<Item = usize> + Clone, rng: &mut SmallRng) -> Vec<usize> {
        loop {
            let stays = Vec::from_iter((0..self.sites).map(|_| !rng.random_bool(chance)));
            let drawn = Vec::from_iter(sites.clone().filter(|site| stays[site / self.team]));
            if 2 * drawn.len() > sites.clone().count() {
                return drawn;
            }
        }
    }
}

#[test]
fn giants_that_drop_out_or_are_offline_seldom_cost_a_second_upload() {
    for world in [GIANTS, World { offline: 0.27, dropouts: 0.0, ..GIANTS }] {
        let cost = world.cost(0..3);
        // Pieces this short have few samples, whose noise alone costs a repeat in about 200 versions.
        assert!(cost.repeats <= 1, "{world:?}: {cost:?}");
    }
}

#[test]
fn a_site_that_is_unlike_its_weight_and_comes_and_goes_calls_for_no_wide_words() {
    let cost = World { sites: 18, giants: [0.0; 2], unlike: 100.0, ..GIANTS }.cost(0..12);
    assert_eq!(cost.wide, 0, "{cost:?}");
}

/// Prints the table of `journal/absent-giants.md`.
#[test]
#[ignore = "it measures, and takes minutes"]
fn what_absences_cost() {
    let plain = World { giants: [0.0; 2], ..GIANTS };
    for world in [
        World { dropouts: 0.0, ..GIANTS },
        GIANTS,
        World { sites: 300, giants: [0.24, 0.1], ..GIANTS },
        World { offline: 0.27, dropouts: 0.0, ..GIANTS },
        World { offline: 0.15, dropouts: 0.15, ..GIANTS },
        World { swing: 1.4, ..GIANTS },
        World { swing: 3.0, ..GIANTS },
        World { giants: [3.0, 0.0], team: 1, dropouts: 0.1, ..GIANTS },
        World { sites: 12, giants: [1.0, 0.5], team: 1, dropouts: 0.05, ..GIANTS },
        World { sites: 12, dropouts: 0.15, ..plain },
        World { dropouts: 0.05, team: 1, ..plain },
        World { dropouts: 0.4, ..plain },
        World { sites: 18, unlike: 100.0, ..plain },
    ] {
        let Cost { versions, repeats, wide, bits } =
            world.cost(100..if world.sites > 60 { 110 } else { 130 });
        println!(
            "{world:?}: {versions} versions, {repeats} repeats, {wide} wide, {:.1} bits",
            bits as f64 / versions as f64
        );
    }
}
