//! The tables of a random scenario that hold for the whole run.

use std::fmt::Write;

use rand::{Rng, RngExt};

use super::hospitals::Hospitals;
use super::{SITE_MOMENTS, one_of};

/// What events must know of the world.
pub struct Outline {
    pub enrolled: u64,
    pub invited: u64,
    pub rounds: u64,
    pub replicas: u64,
    pub aggregators: u64,
    /// Sites that drop out at each site moment.
    pub dropouts: [u64; 4],
    pub has_giants: bool,
    pub has_regions: bool,
    /// Whether rarer forms are drawn too.
    pub is_wide: bool,
    has_task: bool,
    /// They are named `t0`, `t1` and so on.
    pub tensors: u64,
    hospitals: Hospitals,
}

const DISTS: [&str; 6] = ["normal", "laplace", "student3", "positive", "sparse_rows", "zero"];
const SHAPES: [&str; 8] = ["[]", "[1]", "[3]", "[1, 1, 7]", "[257]", "[64, 9]", "[50, 3, 11]", "[131, 97]"];

const TASK: &str = r#"
[task]
kind = "binary_mlp_tanh"
initial_weight_sd = 0.1
feature_mean_shift_per_site_sd = 0.3
positive_rate_range = [0.05, 0.3]
label_noise = 0.02
local_steps = 5
batch = 16
learning_rate = 0.1
held_out_records = 5000
"#;

impl Outline {
    pub fn draw(rng: &mut impl Rng, is_wide: bool) -> Self {
        let (least, most) = one_of(rng, &[(3, 6), (7, 13), (14, 24), (14, 24), (25, 47)]);
        let invited = rng.random_range(least..=most);
        let mut dropouts = [0; 4];
        for _ in 0..rng.random_range(0..=invited / 6) {
            dropouts[rng.random_range(0..4)] += 1;
        }
        Self {
            enrolled: invited + one_of(rng, &[0, 0, 1, invited / 3, invited]),
            invited,
            rounds: rng.random_range(1..=6),
            replicas: one_of(
                rng,
                if is_wide { &[1, 2, 3, 3, 3, 3, 4, 5, 5, 7] } else { &[1, 3, 3, 3, 3, 3, 5, 5, 5] },
            ),
            aggregators: one_of(rng, &[0, 0, 0, 1, 2]),
            dropouts,
            has_giants: rng.random(),
            has_regions: rng.random_bool(0.3),
            is_wide,
            has_task: rng.random_bool(0.15),
            tensors: one_of(rng, &[1, 2, 3, 5, 40]),
            hospitals: Hospitals::default(),
        }
    }

    /// Makes some hospitals unusual, in half of the worlds. Only a few sites on fast links get a large model.
    pub fn draw_hospitals(&mut self, rng: &mut impl Rng) {
        if rng.random() {
            let large = !self.has_regions && self.enrolled <= 16 && rng.random();
            self.hospitals = Hospitals::draw(rng, self.enrolled, self.rounds, large);
        }
    }

    /// How many sites events may take out of every attempt, leaving two thirds of the invited and at least three.
    pub fn spare(&self) -> u64 {
        (self.invited / 3).min(self.invited - 3) - self.dropouts.iter().sum::<u64>()
    }

    /// `absent` is how many of the spare sites the events took.
    pub fn to_toml(
        &self,
        rng: &mut impl Rng,
        absent: u64,
        clip_norm: &str,
        precision: Option<f64>,
    ) -> String {
        let declared_precision = precision.map(|it| format!(", precision = {it:?}")).unwrap_or_default();
        let training_s = one_of(rng, &[0.0, 0.02, 0.1, 0.3]);
        let mut file = self.study(rng, absent);
        let _ = write!(
            file,
            "declared = {{ median_training_s = {training_s:?}, max_abs_update = {:?}, max_samples = {}, \
             clip_norm = {clip_norm}{declared_precision} }}\n\
             training = {{ median_s = {training_s:?}, p99_over_median = {}, persistent_share = {:.1}, \
             samples_correlation = {:.1}, interruptible = {} }}\n",
            one_of(rng, &[0.5, 1.0, 4.0, 10.0]),
            one_of(rng, &[3000, 20_000, 400_000]),
            one_of(rng, &[1, 3, 20]),
            rng.random_range(0.0..1.0),
            rng.random_range(-0.5..1.0),
            rng.random_bool(0.3),
        );
        let _ = write!(
            file,
            "samples = {{ median = {}, sigma = {:.1}, min = {}, giants = {} }}\n\
             readers = {{ count = {}, poll_s = 0.1 }}\n",
            one_of(rng, &[200, 2500]),
            rng.random_range(0.0..1.5),
            one_of(rng, &[1, 100]),
            if self.has_giants { "[300000, 120000]" } else { "[]" },
            rng.random_range(0..3),
        );
        [file, self.dropouts(rng), self.network(rng), self.model(rng), self.expect(precision.unwrap_or(1e-3))]
            .concat()
            + &self.hospitals.value_events
    }

    fn study(&self, rng: &mut impl Rng, absent: u64) -> String {
        let Self { enrolled, invited, rounds, replicas, aggregators, .. } = self;
        let reachable = invited - absent - self.dropouts.iter().sum::<u64>();
        let quorum = one_of(rng, &[reachable, reachable - 1, reachable * 4 / 5, reachable / 2]).max(3);
        // Holders' threshold is half of them and half the colluders, so more would leave too few to unmask.
        let most_colluders = (quorum / 3).min(2 * reachable - invited - 2);
        let colluders = rng.random_bool(0.4).then(|| rng.random_range(0..=most_colluders));
        format!(
            "study = {{ enrolled = {enrolled}, invited = {invited}, quorum = {quorum}, rounds = {rounds}, \
             replicas = {replicas}, aggregators = {aggregators}{} }}\n",
            colluders.map(|colluders| format!(", colluders = {colluders}")).unwrap_or_default()
        )
    }

    fn dropouts(&self, rng: &mut impl Rng) -> String {
        let mut table = format!("\n[dropouts]\nindependent = {}\n", rng.random_bool(0.25));
        for (moment, count) in SITE_MOMENTS.iter().zip(self.dropouts) {
            let _ = writeln!(table, "{moment} = {:.3}", count as f64 / self.invited as f64);
        }
        table + one_of(rng, &["", "", "off_in_rounds = [1, 3]\n"])
    }

    fn network(&self, rng: &mut impl Rng) -> String {
        let region = |&(name, sites): &(&str, u64)| {
            format!("  {{ name = {name:?}, sites = {sites}, up_mbit = 200, down_mbit = 200, rtt_ms = 5 }},\n")
        };
        let unusual: String = self.hospitals.groups.iter().map(region).collect();
        let usual = self.enrolled - self.hospitals.sites();
        if !self.has_regions && unusual.is_empty() {
            return String::new();
        } else if !self.has_regions {
            return format!("\n[network]\nregions = [\n{}{unusual}]\n", region(&("usual", usual)));
        }
        let rural = self.enrolled / 3;
        format!(
            r#"
[network]
coordinator_mbit = {}
replica_rtt_ms = {}
contiguous_regions = {}
regions = [
  {{ name = "city", sites = {}, up_mbit = 50, down_mbit = 200, rtt_ms = 10 }},
  {{ name = "Far North", sites = {rural}, up_mbit = {}, down_mbit = 10, rtt_ms = {}, connection_reset_mean_gap_s = {} }},
{unusual}]
"#,
            one_of(rng, &[100, 1000]),
            one_of(rng, &[0, 2, 30, 80]),
            rng.random::<bool>(),
            usual - rural,
            one_of(rng, &[2, 10]),
            one_of(rng, &[40, 150]),
            one_of(rng, &[2, 10]),
        )
    }

    fn model(&self, rng: &mut impl Rng) -> String {
        let mut table = String::from("\n[model]\ntensors = [\n");
        let mut add = |name: &str, shape: &str, dist: &str, scale: f64| {
            let _ = writeln!(
                table,
                "  {{ name = {name:?}, shape = {shape}, dist = {dist:?}, scale = {scale:e} }},"
            );
        };
        for index in 0..self.tensors {
            let scale = one_of(rng, &[1e-4, 1e-3, 5e-3, 0.05, 0.3]);
            add(&format!("t{index}"), one_of(rng, &SHAPES), one_of(rng, &DISTS), scale);
        }
        for &(name, shape, dist, scale) in &self.hospitals.tensors {
            add(name, shape, dist, scale);
        }
        add("witness", &format!("[{}]", self.enrolled), "witness", 0.02);
        if self.has_task {
            for (name, shape) in [("w1", "[8, 5]"), ("b1", "[5]"), ("w2", "[5, 1]"), ("b2", "[1]")] {
                add(name, shape, "trained", 1.0);
            }
        }
        table + "]\n" + if self.has_task { TASK } else { "" }
    }

    fn expect(&self, precision: f64) -> String {
        format!(
            "\n[expect]\nsaved_versions = {}\nmax_rel_l2_error = {precision:e}\nmax_abs_error_on_zero_tensors = 1e-6\n\
             give_up_after_s = {}\n{}",
            self.rounds,
            90 + self.rounds * if self.is_wide { 60 } else { 15 },
            if self.has_task && precision <= 0.02 { "max_auroc_gap_to_plain_replay = 0.002\n" } else { "" },
        )
    }
}
