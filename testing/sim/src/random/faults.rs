//! One fixed world, with a random coordinator fault in each version.

use std::fmt::Write;

use rand::{Rng, RngExt};

use super::{Blow, lost_disk, majority_down_and_disk_lost, moment, one_of};
use crate::world::Draws;

#[derive(Clone, Copy, Debug)]
pub struct RandomScenario {
    pub seed: u64,
    pub replicas: u64,
    /// Ordinary coordinator faults: one for each version. A few more versions follow, in each of which a disk is lost
    /// while a majority is down.
    pub faults: u64,
}

const QUORUM: u64 = 24;

impl RandomScenario {
    /// The scenario file. Faults overlap freely, except that a node loses its disk only in a healthy cluster and
    /// catches up before the next fault: more lost disks than a minority would void the promises.
    pub fn to_toml(self) -> String {
        let mut rng = Draws::new(self.seed).of("scenario").at(self.replicas).rng();
        let aggregators = rng.random_range(0..2);
        let mut file = self.world(aggregators);
        let mut disk_was_lost = false;
        for round in 1..=self.faults {
            disk_was_lost = self.add_fault(&mut file, &mut rng, round, aggregators, disk_was_lost);
            if rng.random_bool(0.5) {
                add_site_event(&mut file, &mut rng, round);
            }
        }
        for index in 0..self.blackouts_and_laggards() {
            // A version that has just been saved is the most to lose, so every seed tries each fault there first.
            let at = if index < 2 { "saved".into() } else { moment(&mut rng, QUORUM) };
            let keys = majority_down_and_disk_lost(&mut rng, self.faults + 1 + index, index % 2 == 0);
            let _ = write!(file, "\n[[coordinator_fault]]\n{keys}at = {at:?}\n");
        }
        file
    }

    /// One of each for every ten ordinary faults. They come last, so that a seed's ordinary faults stay those that the
    /// journal cites.
    fn blackouts_and_laggards(self) -> u64 {
        if self.replicas >= 3 { 2 * self.faults.div_ceil(10) } else { 0 }
    }

    fn world(self, aggregators: u64) -> String {
        let Self { seed, replicas, faults } = self;
        let (seed, rounds) = (seed % (1 << 63), faults + self.blackouts_and_laggards());
        format!(
            r#"name = "random-{seed}"
seed = {seed}
study = {{ enrolled = 48, invited = 40, quorum = {QUORUM}, rounds = {rounds}, replicas = {replicas}, aggregators = {aggregators} }}
declared = {{ median_training_s = 0.2, max_abs_update = 4.0, max_samples = 100000 }}
training = {{ median_s = 0.2, p99_over_median = 5.0, persistent_share = 0.5 }}
samples = {{ median = 2500, sigma = 1.0, min = 100 }}
dropouts = {{ before_keys = 0.025, after_sharing_keys = 0.025, mid_upload = 0.025, after_upload = 0.025 }}
readers = {{ count = 3, poll_s = 0.05 }}
expect = {{ saved_versions = {rounds}, max_rel_l2_error = 1e-3, give_up_after_s = {give_up} }}

[model]
tensors = [
  {{ name = "dense", shape = [400, 500], dist = "student3", scale = 2e-3 }},
  {{ name = "witness", shape = [48], dist = "witness", scale = 0.02 }},
]
"#,
            give_up = 120 + 20 * rounds
        )
    }

    /// Says whether the fault loses a disk.
    fn add_fault(
        self,
        file: &mut String,
        rng: &mut impl Rng,
        round: u64,
        aggregators: u64,
        after_lost_disk: bool,
    ) -> bool {
        let blow = Blow::draw(rng, self.seed, self.replicas, aggregators);
        let Blow { target, action, may_lose_disk, .. } = blow;
        let loses_disk = may_lose_disk && rng.random_bool(0.5);
        let wait_healthy = loses_disk || after_lost_disk || rng.random_bool(0.3);
        let _ = write!(
            file,
            "\n[[coordinator_fault]]\n{}target = \"{target}\"\naction = {action}\nwait_healthy = {wait_healthy}\n{}",
            timing(rng, round, blow.stretch()),
            if loses_disk { lost_disk(rng, round) } else { String::new() },
        );
        loses_disk
    }
}

fn add_site_event(file: &mut String, rng: &mut impl Rng, round: u64) {
    let action = match rng.random_range(0..5) {
        0 => "action = \"offline\"\n".into(),
        1 => "action = \"reboot\"\n".into(),
        2 => format!("action = \"reboot\"\n{}", lost_disk(rng, round)),
        3 => "action = \"slow_training\"\nfactor = 10\n".into(),
        _ => {
            let until = one_of(rng, &["intake_closed", "unmasking", "saved", "next_version_invited"]);
            let _ = write!(
                file,
                "\n[[site_event]]\nround = {round}\nat = \"mid_upload\"\naction = \"delay_upload\"\n"
            );
            let _ = writeln!(file, "until = \"{until}\"\ncount = 2");
            return;
        }
    };
    let count = rng.random_range(1..=4);
    let _ = write!(file, "\n[[site_event]]\n{}{action}count = {count}\n", timing(rng, round, 1.0));
}

fn timing(rng: &mut impl Rng, round: u64, stretch: f64) -> String {
    let at = moment(rng, QUORUM);
    format!("round = {round}\nat = \"{at}\"\nduration_s = {:.2}\n", stretch * rng.random_range(0.05..4.0))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{Moment, Scenario, Target};

    #[test]
    fn a_seed_gives_one_scenario_and_the_simulator_knows_all_its_words() {
        for (seed, replicas) in (0..50).chain(60_000..60_050).zip([3, 5].into_iter().cycle()) {
            let random = RandomScenario { seed, replicas, faults: 25 };
            assert_eq!(random.to_toml(), random.to_toml());
            let scenario = Scenario::parse(&random.to_toml()).unwrap();
            assert_eq!((scenario.not_run.len(), scenario.coordinator_faults.len()), (0, 31));
            let at_saved =
                || scenario.coordinator_faults.iter().filter(|fault| fault.when.at == Moment::Saved);
            assert!(at_saved().any(|fault| fault.only_leader_loses_disk));
            assert!(at_saved().any(|fault| fault.target == Target::AllButLaggards));
        }
    }
}
