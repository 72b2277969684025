//! Random scenarios. A seed always gives the same file, so any failure can be looked at and run again.

mod events;
mod faults;
mod hospitals;
mod world;

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

use self::events::Events;
pub use self::faults::RandomScenario;
use self::world::Outline;
use crate::world::Draws;

/// Seeds from this one on also draw the vocabulary's rarer forms. Those below keep the worlds that the journal cites.
const FIRST_WIDE_SEED: u64 = 10_000;
/// Seeds from this one on may also lose a disk while a majority is down.
const FIRST_BLACKOUT_SEED: u64 = 20_000;
/// Seeds from this one on may also declare a `clip_norm`.
const FIRST_CLIP_NORM_SEED: u64 = 30_000;
/// Seeds from this one on draw no `delay_upload` for a moment at which its upload is over.
const FIRST_TIMELY_DELAY_SEED: u64 = 50_000;
/// Seeds from this one on also draw the faults after which a node half works.
const FIRST_SICKNESS_SEED: u64 = 60_000;
/// Seeds from this one on may also have honest hospitals that differ from the rest.
const FIRST_UNUSUAL_HOSPITALS_SEED: u64 = 70_000;
/// Seeds from this one on may also declare a `precision`, cheat on their proofs and flip bits.
const FIRST_PROVEN_SEED: u64 = 80_000;
/// Seeds from this one on begin no `delay_upload` after some uploads, and end all memberships by a wrong clock in at most one
/// attempt at a version. The first may find no upload to delay, and no study can get past the second.
const FIRST_PLAYABLE_SEED: u64 = 300_000;

/// A small world and its events, drawn from the whole vocabulary. Its quorum may be tight, but can be reached.
pub fn any_scenario(seed: u64) -> String {
    let draws = Draws::new(seed).of("any scenario");
    let mut outline = Outline::draw(&mut draws.of("outline").rng(), seed >= FIRST_WIDE_SEED);
    if seed >= FIRST_UNUSUAL_HOSPITALS_SEED {
        outline.draw_hospitals(&mut draws.of("hospitals").rng());
    }
    let events = Events::draw(draws.of("events").rng(), &outline, seed);
    let clip_norms = if seed >= FIRST_CLIP_NORM_SEED { &CLIP_NORMS[..] } else { &CLIP_NORMS[..1] };
    let clip_norm = one_of(&mut draws.of("clip norm").rng(), clip_norms);
    let precision =
        (seed >= FIRST_PROVEN_SEED).then(|| one_of(&mut draws.of("precision").rng(), &PRECISIONS));
    let world = outline.to_toml(&mut draws.of("world").rng(), events.absent, clip_norm, precision);
    format!("name = \"any-{seed}\"\nseed = {}\n{world}{}", seed % (1 << 63), events.toml)
}

/// What a coordinator fault does, and to whom.
struct Blow {
    target: &'static str,
    /// The value of the `action` key, and any further keys that it needs.
    action: &'static str,
    /// The node goes on working in part, so the cluster needs a few seconds to notice.
    is_sickness: bool,
    /// It stops a minority. More lost disks than that would void the promises.
    may_lose_disk: bool,
}

/// The default comes first. Of the numbers, one clips nearly every update in nearly every world, and one only large ones.
const CLIP_NORMS: [&str; 8] =
    ["'outliers'", "'outliers'", "'outliers'", "'median'", "'median'", "'none'", "0.01", "5.0"];
const PRECISIONS: [f64; 6] = [1e-3, 1e-3, 1e-3, 1e-4, 0.02, 0.3];
const SITE_MOMENTS: [&str; 4] = ["before_keys", "after_sharing_keys", "mid_upload", "after_upload"];
const COORDINATOR_MOMENTS: [&str; 6] =
    ["invited", "keys_shared", "intake_closed", "unmasking", "before_saved", "saved"];
const ACTIONS: [&str; 5] = ["'kill'", "'pause'", "'power_loss'", "'partition'", "'partition_one_way'"];
const SICKNESSES: [&str; 16] = [
    "'refuse_connections'",
    "'drop_new_connections'",
    "'block_outgoing'",
    "'partition_from_followers'",
    "'partition_from_sites'",
    "'hang_disk'",
    "'hang_disk'\nfolder = 'log'",
    "'hang_disk'\nfolder = 'audit'",
    "'hang_disk'\nfolder = 'models'",
    "'hang_disk'\nfolder = 'batches'",
    "'slow'\nfactor = 3",
    "'slow'\nfactor = 100",
    "'shift_clock'\nhours = 13",
    "'shift_clock'\nhours = 25",
    "'shift_clock'\nhours = -25",
    CLOCK_PAST_ALL_MEMBERSHIPS,
];
const CLOCK_PAST_ALL_MEMBERSHIPS: &str = "'shift_clock'\nhours = 20000";
/// A sickness lasts this many times as long as another fault, so that many outlast the time to notice them.
const SICKNESS_STRETCH: f64 = 3.0;

impl Blow {
    fn draw(rng: &mut impl Rng, seed: u64, replicas: u64, aggregators: u64) -> Self {
        let mut targets = vec!["leader", "leader", "leader", "follower", "leader_and_one_follower", "all"];
        targets.retain(|target| replicas > 1 || !target.contains("follower"));
        targets.extend((replicas >= 4).then_some("three_followers"));
        targets.extend((aggregators > 0).then_some("aggregator"));
        let is_sickness = seed >= FIRST_SICKNESS_SEED && rng.random();
        let (target, action) =
            (one_of(rng, &targets), one_of(rng, if is_sickness { &SICKNESSES } else { &ACTIONS }));
        let is_minority = match target {
            "leader_and_one_follower" => replicas >= 5,
            "three_followers" | "all" => false,
            _ => replicas >= 3,
        };
        let may_lose_disk = is_minority && matches!(action, "'kill'" | "'power_loss'");
        Self { target, action, is_sickness, may_lose_disk }
    }

    /// What the fault's drawn duration is multiplied by.
    fn stretch(&self) -> f64 {
        if self.is_sickness { SICKNESS_STRETCH } else { 1.0 }
    }
}

/// The keys of a fault that stops a majority and loses one disk, which the promises allow from three replicas on.
/// In a blackout that is the leader's. Otherwise a follower's old disk meets the replicas that lag.
fn majority_down_and_disk_lost(rng: &mut impl Rng, round: u64, is_blackout: bool) -> String {
    let action = one_of(rng, &["kill", "power_loss"]);
    let (target, disk) = if is_blackout {
        ("all", "disk_lost = \"leader\"\n".into())
    } else {
        ("all_but_laggards", format!("disk = \"old\"\ndisk_from_round = {}\n", rng.random_range(1..=round)))
    };
    // Long enough for the laggards and the old disk to elect a leader, if they were to try.
    let duration_s = rng.random_range(4.0..6.0);
    format!(
        "round = {round}\nwait_healthy = true\ntarget = {target:?}\naction = {action:?}\nduration_s = {duration_s:.2}\n{disk}"
    )
}

/// Of either kind. `uploads:N` stays below `uploads`.
fn moment(rng: &mut impl Rng, uploads: u64) -> String {
    match rng.random_range(0..4) {
        0 => one_of(rng, &SITE_MOMENTS).into(),
        1 => format!("uploads:{}", rng.random_range(1..uploads)),
        _ => one_of(rng, &COORDINATOR_MOMENTS).into(),
    }
}

fn lost_disk(rng: &mut impl Rng, round: u64) -> String {
    if rng.random() {
        "disk = \"wiped\"\n".into()
    } else {
        format!("disk = \"old\"\ndisk_from_round = {}\n", rng.random_range(1..=round))
    }
}

fn one_of<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("no list of choices is empty")
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::scenario::{Moment, Scenario, SiteAction};

    #[test]
    fn any_scenario_is_repeatable_and_known_and_together_they_send_every_kind_of_garbage() {
        let mut kinds = BTreeSet::new();
        for seed in [0, FIRST_WIDE_SEED, FIRST_BLACKOUT_SEED, FIRST_SICKNESS_SEED, FIRST_PROVEN_SEED]
            .into_iter()
            .flat_map(|first| first..first + 500)
        {
            assert_eq!(any_scenario(seed), any_scenario(seed));
            let scenario = Scenario::parse(&any_scenario(seed)).unwrap();
            assert_eq!(scenario.not_run, [""; 0]);
            kinds.extend(scenario.garbage_kinds());
        }
        assert_eq!(kinds.len(), 23);
    }

    #[test]
    fn only_earlier_seeds_delay_an_upload_that_is_over() {
        let moments_of_delays = |first: u64| -> BTreeSet<Moment> {
            let scenarios = (first..first + 2_000).map(|seed| Scenario::parse(&any_scenario(seed)).unwrap());
            let events = scenarios.flat_map(|scenario| scenario.site_events);
            let delays = events.filter(|event| matches!(event.action, SiteAction::DelayUpload(_)));
            delays.map(|event| event.when.at).filter(|at| !matches!(at, Moment::Uploads(_))).collect()
        };
        assert_eq!(moments_of_delays(FIRST_TIMELY_DELAY_SEED - 2_000).last(), Some(&Moment::Saved));
        let timely = [
            Moment::Invited,
            Moment::BeforeKeys,
            Moment::AfterSharingKeys,
            Moment::KeysShared,
            Moment::MidUpload,
        ];
        assert_eq!(moments_of_delays(FIRST_TIMELY_DELAY_SEED), timely.into());
    }

    #[test]
    fn only_earlier_seeds_delay_after_some_uploads_or_end_all_memberships_in_every_attempt() {
        for words in [["delay_upload", "at = \"uploads:"], ["hours = 20000", "rounds = ["]] {
            let has_both = |event: &str| words.iter().all(|word| event.contains(word));
            let is_drawn =
                |first: u64| (first..first + 1_000).any(|seed| any_scenario(seed).split("[[").any(has_both));
            assert!(is_drawn(FIRST_PLAYABLE_SEED - 1_000) && !is_drawn(FIRST_PLAYABLE_SEED), "{words:?}");
        }
    }

    #[test]
    fn only_later_seeds_have_a_hospital_that_alone_trains_a_head_and_some_of_their_models_are_large() {
        let parameters = |first: u64| -> Vec<usize> {
            let scenarios = (first..first + 300).map(|seed| Scenario::parse(&any_scenario(seed)).unwrap());
            let unusual = scenarios.filter(|it| it.tensors.iter().any(|tensor| tensor.name == "head"));
            unusual.inspect(|it| assert_eq!(it.not_run, [""; 0])).map(|it| it.parameters()).collect()
        };
        assert!(parameters(FIRST_UNUSUAL_HOSPITALS_SEED - 300).is_empty());
        let later = parameters(FIRST_UNUSUAL_HOSPITALS_SEED);
        assert!(later.iter().any(|&count| count > 1 << 20) && later.iter().any(|&count| count < 1 << 20));
    }

    #[test]
    fn only_later_seeds_flip_bits_declare_a_precision_and_boost_by_other_factors() {
        for word in ["flip_a_bit", "precision = 0.3", "factor = 1.1", "answers_inquests", "spike"] {
            let is_drawn = |first: u64| (first..first + 200).any(|seed| any_scenario(seed).contains(word));
            assert!(is_drawn(FIRST_PROVEN_SEED) && !is_drawn(FIRST_PROVEN_SEED - 200), "{word}");
        }
    }

    #[test]
    fn only_later_seeds_declare_every_kind_of_clip_norm() {
        let declared = |first: u64| -> BTreeSet<String> {
            let scenarios = (first..first + 100).map(|seed| Scenario::parse(&any_scenario(seed)).unwrap());
            scenarios.map(|scenario| format!("{:?}", scenario.declared.clip_norm)).collect()
        };
        assert_eq!(declared(FIRST_BLACKOUT_SEED), ["Outliers".into()].into());
        assert_eq!(declared(FIRST_CLIP_NORM_SEED).len(), 5);
    }
}
