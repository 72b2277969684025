//! Reading one site's update from the last digits of a weighted sum, and the noise that prevents it.
//!
//! An update is a whole number of steps of the trainer's number format. If all other sites weigh the cap, they vanish
//! from the exact sum modulo the cap. Each attack here is first shown to work on the exact sum, which has no noise.

use rand::prelude::*;
use rand_distr::{Poisson, StandardNormal};
use wardround_encoding::{Encoding, Trained, few_valued_tensors, noise};
use wardround_plan::{Clipping, Extent, Format, Plan, Terms, Weights};

use crate::alliance::{encode_on, norm};

const LEN: usize = 4000;
const SITES: usize = 50;
const CAP: u32 = 2000;
/// The weight of site 0, the victim. It has no factor in common with the cap.
const LIGHT: u32 = 997;

/// The steps of bfloat16, float16 and float32 between 1/8 and 1/4, where these tests keep their weights.
const BFLOAT16_STEP: f64 = 1.0 / (1 << 10) as f64;
const FLOAT16_STEP: f64 = 1.0 / (1 << 13) as f64;
const FLOAT32_STEP: f64 = 1.0 / (1 << 26) as f64;

/// One round on a model with one tensor.
struct Round {
    format: Format,
    old: Vec<f64>,
    updates: Vec<Vec<f64>>,
    weights: Vec<u32>,
    plan: Plan,
}

impl Round {
    /// The file has numbers that are `file_step` apart. `train` gives a site's new value for an old one.
    fn new(format: Format, file_step: f64, mut train: impl FnMut(f64, &mut SmallRng) -> f64) -> Self {
        let rng = &mut SmallRng::seed_from_u64(0);
        let old: Vec<f64> = (0..LEN).map(|_| rounded(rng.random_range(0.17..0.2), file_step)).collect();
        let updates = (0..SITES).map(|_| old.iter().map(|&old| narrow(train(old, rng) - old)).collect());
        let weights = (0..SITES).map(|site| if site == 0 { LIGHT } else { CAP }).collect();
        Self { format, updates: updates.collect(), old, weights, plan: Plan::default() }
    }

    /// Each site moves each value by a few steps of its trainer's format.
    fn in_steps(format: Format, file_step: f64, step: f64) -> Self {
        Self::new(format, file_step, |old, rng| rounded(old + 3.0 * step * normal(rng), step))
    }

    fn terms(&self) -> Terms {
        let limit = if self.format == Format::Integer { f64::from(1 << 24) } else { 1.0 };
        Terms { tensors: vec![Extent { len: LEN, limit, format: self.format }], ..Terms::uniform([], 1.0) }
    }

    fn encoding(&self) -> Encoding {
        Encoding::new(&self.terms(), &self.plan, Weights::of(self.weights.clone())).unwrap()
    }

    fn trained<T>(&self, site: usize, look: impl FnOnce(Trained) -> T) -> T {
        look(Trained { update: &vec![self.updates[site].clone()], base: &vec![self.old.clone()] })
    }

    fn integers(&self, site: usize) -> Vec<i64> {
        self.trained(site, |trained| encode_on(&self.encoding(), trained, self.weights[site], site as u32))
    }

    /// One site's update with its noise.
    fn sent_by(&self, site: usize) -> Vec<f64> {
        self.encoding().site_update(&self.integers(site), self.weights[site]).unwrap().mean.remove(0)
    }

    /// The sum of each weight times its update, as finely as a coordinator can read it from the words.
    fn opened_sum(&self) -> Vec<f64> {
        let add =
            |sum: Vec<i64>, own: Vec<i64>| sum.into_iter().zip(own).map(|(sum, own)| sum + own).collect();
        let sum = (0..SITES).map(|site| self.integers(site)).reduce(add).unwrap();
        self.encoding().site_update(&sum, 1).unwrap().mean.remove(0)
    }

    /// The same with clipping, but without noise or rounding.
    fn exact_sum(&self) -> Vec<f64> {
        let mut sum = vec![0.0; LEN];
        for (update, &weight) in self.updates.iter().zip(&self.weights) {
            let factor = if self.format == Format::Integer {
                1.0
            } else {
                (self.encoding().bound() / norm(values(update))).min(1.0)
            };
            sum.iter_mut().zip(values(update)).for_each(|(sum, it)| *sum += factor * f64::from(weight) * it);
        }
        sum
    }

    /// The share of the victim's new values that can be read from `sum`, if all are multiples of `step`.
    fn share_read(&self, sum: &[f64], step: f64) -> f64 {
        let total: f64 = self.weights.iter().copied().map(f64::from).sum();
        let is_read = |&index: &usize| {
            let sum_of_new = (total * self.old[index] + sum[index]) / step;
            let victims = ((self.old[index] + self.updates[0][index]) / step).round();
            (sum_of_new.round() - f64::from(LIGHT) * victims) % f64::from(CAP) == 0.0
        };
        (0..LEN).filter(is_read).count() as f64 / LEN as f64
    }

    #[track_caller]
    fn assert_hidden(&self, step: f64) {
        let [exact, opened] = [self.exact_sum(), self.opened_sum()].map(|sum| self.share_read(&sum, step));
        println!("{:?}, steps of {step:e}: {exact} read without noise, and {opened} with it", self.format);
        assert!(exact > 0.99 && opened < 0.005);
    }

    fn is_few_valued(&self) -> bool {
        !self.trained(0, |trained| few_valued_tensors(&self.terms().tensors, trained)).is_empty()
    }
}

fn normal(rng: &mut SmallRng) -> f64 {
    rng.sample(StandardNormal)
}

fn rounded(value: f64, step: f64) -> f64 {
    (value / step).round() * step
}

fn narrow(value: f64) -> f64 {
    f64::from(value as f32)
}

fn values(update: &[f64]) -> impl Iterator<Item = f64> + Clone {
    update.iter().copied()
}

fn with_bound(class: u8) -> Plan {
    Plan { clipping: Clipping { bound: Some(class), ..Clipping::default() }, ..Plan::default() }
}

#[test]
fn half_a_step_of_noise_hides_the_digits_of_each_format() {
    for (format, step) in
        [(Format::Bfloat16, BFLOAT16_STEP), (Format::Float16, FLOAT16_STEP), (Format::Float32, FLOAT32_STEP)]
    {
        Round::in_steps(format, step, step).assert_hidden(step);
    }
}

#[test]
fn a_trainer_that_is_coarser_than_the_file_is_hidden() {
    for step in [BFLOAT16_STEP, FLOAT16_STEP] {
        Round::in_steps(Format::Float32, FLOAT32_STEP, step).assert_hidden(step);
    }
    Round::in_steps(Format::Float64, FLOAT32_STEP, FLOAT32_STEP).assert_hidden(FLOAT32_STEP);
}

#[test]
fn counts_are_hidden_and_a_count_on_which_all_agree_stays() {
    Round::new(Format::Integer, 1.0, |_, rng| rng.sample(Poisson::new(8.0).unwrap())).assert_hidden(1.0);
    let agreed = Round::new(Format::Integer, 1.0, |_, _| 7.0);
    let total = f64::from(agreed.weights.iter().sum::<u32>());
    assert!(agreed.opened_sum().iter().all(|sum| (sum / total).round() == 7.0));
}

/// Equal weights are no cure. A lying coordinator picks a bound that clips only the victim, which makes it lighter.
#[test]
fn a_site_that_alone_is_clipped_among_equal_weights_is_hidden() {
    let mut round = Round::in_steps(Format::Bfloat16, BFLOAT16_STEP, BFLOAT16_STEP);
    round.weights[0] = CAP;
    round.updates[0].iter_mut().for_each(|value| *value *= 2.0);
    round.plan = with_bound(79);
    let clipped = round.updates.iter().filter(|it| norm(values(it)) > round.encoding().bound());
    assert_eq!(clipped.count(), 1);

    // What is left of the sum modulo the cap is the victim's steps times this factor, modulo 1.
    let factor = round.encoding().bound() / norm(values(&round.updates[0]));
    let share_read = |sum: Vec<f64>| {
        let others =
            sum.iter().zip(values(&round.updates[0])).map(|(sum, own)| sum / f64::from(CAP) - factor * own);
        let off = others.map(|others| (others - rounded(others, BFLOAT16_STEP)).abs() / BFLOAT16_STEP);
        off.filter(|&off| off < 0.005).count() as f64 / LEN as f64
    };
    assert!(share_read(round.exact_sum()) > 0.99 && share_read(round.opened_sum()) < 0.02);
}

#[test]
fn the_noise_in_the_mean_is_far_below_the_rounding_of_the_file() {
    let round = Round::in_steps(Format::Float16, FLOAT16_STEP, FLOAT16_STEP);
    let errors = round.opened_sum().into_iter().zip(round.exact_sum()).map(|(opened, exact)| opened - exact);
    let total = f64::from(round.weights.iter().sum::<u32>());
    // Rounding to the file's format has a root mean square of 0.29 steps.
    assert!(norm(errors) / total < 0.05 * FLOAT16_STEP * (LEN as f64).sqrt());
}

#[test]
fn the_forecast_of_the_noise_is_what_a_site_really_sends() {
    for (format, file_step, step) in [
        (Format::Bfloat16, BFLOAT16_STEP, BFLOAT16_STEP),
        (Format::Float32, FLOAT32_STEP, BFLOAT16_STEP),
        (Format::Float32, FLOAT32_STEP, FLOAT32_STEP),
    ] {
        let round = Round::new(format, file_step, |old, rng| rounded(old + 1e-3 * normal(rng), step));
        let update = &round.updates[0];
        let noise = norm(round.sent_by(0).into_iter().zip(values(update)).map(|(sent, own)| sent - own));
        let forecast =
            round.trained(0, |trained| noise::relative_size(&round.terms().tensors, trained)).unwrap()
                * norm(values(update));
        assert!((forecast / noise - 1.0).abs() < 0.03, "{forecast} for {noise}");
    }
}

/// Otherwise it would swamp a clipping norm, and a server's momentum would walk unused weights away.
#[test]
fn the_noise_spares_what_did_not_move() {
    let moves_rarely =
        |old, rng: &mut SmallRng| old + if rng.random_bool(0.02) { BFLOAT16_STEP } else { 0.0 };
    let round = Round::new(Format::Bfloat16, BFLOAT16_STEP, moves_rarely);
    for (sent, update) in round.sent_by(0).into_iter().zip(values(&round.updates[0])) {
        let noise = (sent - update).abs() / BFLOAT16_STEP;
        assert!(if update == 0.0 { sent == 0.0 } else { noise > 1e-6 && noise < 0.5 }, "{sent} for {update}");
    }
}

#[test]
fn round_numbers_get_only_the_noise_of_the_file() {
    let round = Round::new(Format::Float32, 0.125, |old, _| old + 0.25);
    assert!(round.sent_by(0).iter().all(|sent| (sent - 0.25).abs() < 1e-7));
}

/// Otherwise a coordinator could average the noise away over many attempts, or take it off.
#[test]
fn the_noise_is_the_same_in_every_attempt_and_changes_with_any_value_of_the_update() {
    let mut round = Round::in_steps(Format::Bfloat16, BFLOAT16_STEP, BFLOAT16_STEP);
    let first = round.sent_by(0);
    let steps_from_first = |sent: Vec<f64>| {
        norm(sent.iter().zip(&first).skip(1).map(|(a, b)| a - b)) / BFLOAT16_STEP / (LEN as f64).sqrt()
    };
    round.weights[1] = 7;
    round.plan = with_bound(90);
    assert!(steps_from_first(round.sent_by(0)) < 1e-6);
    round.updates[0][0] += 20.0 * BFLOAT16_STEP;
    assert!(steps_from_first(round.sent_by(0)) > 0.3);
}

/// No noise within the promised accuracy hides signs, so only the agent can protect them, by not sending them.
/// `journal/bugs/few-values.md` names the test of that.
#[test]
fn signs_can_still_be_read_and_so_are_warned_of() {
    let step = 1e-3;
    let sign = |rng: &mut SmallRng| if rng.random() { step } else { -step };
    let mut round =
        Round::new(Format::Float32, FLOAT32_STEP, |old, rng| rounded(old + sign(rng), FLOAT32_STEP));
    assert!(round.is_few_valued());
    // The victim's weight is now a quarter of the cap, so its sign is that of the sum's remainder.
    round.weights[0] = CAP / 4;
    let remainders = round.opened_sum().into_iter().map(|sum| sum - rounded(sum, f64::from(CAP) * step));
    assert!(remainders.zip(values(&round.updates[0])).all(|(remainder, own)| remainder * own > 0.0));
}

#[test]
fn quantised_and_sparse_updates_are_few_valued_and_ordinary_ones_are_not() {
    let float32 = |update: fn(&mut SmallRng) -> f64| {
        Round::new(Format::Float32, FLOAT32_STEP, |old, rng| rounded(old + update(rng), FLOAT32_STEP))
    };
    assert!(float32(|rng| 1e-4 * (30.0 * normal(rng)).round().clamp(-127.0, 127.0)).is_few_valued());
    assert!(
        float32(|rng| if rng.random_bool(0.2) { 1e-3 * normal(rng).signum() } else { 0.0 }).is_few_valued()
    );
    assert!(!float32(|rng| 1e-3 * normal(rng)).is_few_valued());
    assert!(!float32(|_| 0.0).is_few_valued());

    // A slow half-precision trainer moves each value by one step at most, but the noise hides that.
    for (format, file_step) in [(Format::Bfloat16, BFLOAT16_STEP), (Format::Float32, BFLOAT16_STEP)] {
        let one_step = |old, rng: &mut SmallRng| old + BFLOAT16_STEP * normal(rng).signum();
        assert!(!Round::new(format, file_step, one_step).is_few_valued());
    }
}

/// Every site moves every value by one step, so the coordinator knows each update but for its signs. It encodes a guess
/// with the site's public seed, and takes the noise that the guess got off the sum.
#[test]
fn the_noise_cannot_be_worked_out_from_the_magnitudes_of_an_update() {
    let one_step = |old, rng: &mut SmallRng| old + BFLOAT16_STEP * normal(rng).signum();
    let round = Round::new(Format::Bfloat16, BFLOAT16_STEP, one_step);
    let share_read_with = |guess: &Round| {
        let noise =
            guess.opened_sum().into_iter().zip(guess.exact_sum()).map(|(opened, exact)| opened - exact);
        let cleaned: Vec<f64> =
            round.opened_sum().iter().zip(noise).map(|(sum, noise)| sum - noise).collect();
        round.share_read(&cleaned, BFLOAT16_STEP)
    };
    let without_signs = Round::new(Format::Bfloat16, BFLOAT16_STEP, |old, _| old + BFLOAT16_STEP);
    let (with_the_truth, with_a_guess) = (share_read_with(&round), share_read_with(&without_signs));
    assert!(with_the_truth > 0.99 && with_a_guess < 0.005, "{with_a_guess} was read");
}

/// The old values are a mean and lie on no grid, so the update itself has many values.
#[test]
fn quantised_weights_can_still_be_read_and_so_are_warned_of() {
    for step in [1e-3, 1.0 / 64.0] {
        let round = Round::in_steps(Format::Float32, FLOAT32_STEP, step);
        assert!(round.share_read(&round.opened_sum(), step) > 0.99 && round.is_few_valued());
    }
    // A normalisation layer's weights are all near 1, and are not few for that.
    let mut round = Round::in_steps(Format::Float32, FLOAT32_STEP, FLOAT32_STEP * 1000.0);
    round.old.fill(1.0);
    let rng = &mut SmallRng::seed_from_u64(1);
    round.updates[0].fill_with(|| narrow(1.0 + 1e-5 * normal(rng)) - 1.0);
    assert!(!round.is_few_valued());
}

/// The trainer works in float16, and adds its difference to the file's float32 values. The new values then fill no
/// coarser format, though the update is a whole number of its steps.
#[test]
fn an_update_on_a_fine_grid_of_its_own_is_hidden_or_warned_of() {
    let difference = |rng: &mut SmallRng| rounded(100.0 * FLOAT16_STEP * normal(rng), FLOAT16_STEP);
    let mut round = Round::new(Format::Float32, FLOAT32_STEP, |old, rng| old + difference(rng));
    let (sum, is_warned_of) = (round.opened_sum(), round.is_few_valued());
    round.old.fill(0.0);
    let share = round.share_read(&sum, FLOAT16_STEP);
    assert!(is_warned_of || share < 0.005, "{share} of the update was read");
}

/// Site 0 trains a float32 tensor whose weights have all sizes around `scale`.
fn on_spread_weights(scale: f64, train: impl Fn(f64, &mut SmallRng) -> f64) -> Round {
    let (mut round, rng) = (Round::new(Format::Float32, 1.0, |old, _| old), &mut SmallRng::seed_from_u64(1));
    round.old = (0..LEN).map(|_| narrow(scale * normal(rng))).collect();
    round.updates[0] = round.old.iter().map(|&old| narrow(narrow(train(old, rng)) - old)).collect();
    round
}

/// The root mean square of site 0's noise, as a share of each moved value's `gap`. Noise that fills the gaps has 0.29.
fn noise_over(round: &Round, gap: impl Fn(f64, f64) -> f64) -> f64 {
    let elements = round.sent_by(0).into_iter().zip(round.old.iter().zip(&round.updates[0]));
    let moved = elements.filter(|(_, (_, update))| **update != 0.0);
    let shares = Vec::from_iter(moved.map(|(sent, (&old, &update))| (sent - update) / gap(old, update)));
    norm(values(&shares)) / (shares.len() as f64).sqrt()
}

#[test]
fn a_difference_in_half_precision_is_hidden_and_so_is_an_update_that_was_rounded_to_it() {
    for (bits, least) in [(7, 0.0), (10, 0.5f64.powi(24))] {
        let gap = |value: f64| gap_at(value, bits).max(least);
        let half = |value: f64| rounded(value, gap(value));
        let difference = on_spread_weights(0.05, |old, rng| old + half(old + 0.02 * normal(rng)) - half(old));
        let compressed = on_spread_weights(0.05, |old, rng| old + half(0.02 * normal(rng)));
        let noises = [
            noise_over(&difference, |old, it| gap(old + it).max(gap(it))),
            noise_over(&compressed, |_, it| gap(it)),
        ];
        assert!(noises.iter().all(|noise| (0.27..0.31).contains(noise)), "{bits} bits: {noises:?}");
    }
}

#[test]
fn ordinary_steps_and_round_ones_are_not_taken_for_half_precision() {
    let steps: [fn(&mut SmallRng) -> f64; 5] = [
        |rng| 1e-2 * normal(rng),
        |rng| 1e-6 * normal(rng),
        |_| BFLOAT16_STEP,
        |_| 0.375,
        |rng| f64::from(rng.random_range(-4..=4)) / 8.0,
    ];
    for (scale, step) in [0.0, 1e-3, 0.05, 1.0, 300.0].into_iter().flat_map(|it| steps.map(|step| (it, step)))
    {
        let round = on_spread_weights(scale, |old, rng| old + step(rng));
        let noise = noise_over(&round, |old, it| gap_at(old.abs() + it.abs(), 23).max(1e-12));
        assert!(noise < 0.31, "{noise} on weights of {scale}");
    }
}

/// Lion takes such steps, and so does a fresh AdamW at first. The old weights are public, so the decay hides nothing.
#[test]
#[should_panic(expected = "known issue: blur-leaves-traces")]
fn signs_under_a_weight_decay_are_few_valued() {
    let round = on_spread_weights(1.0, |old, rng| old - 1e-3 * (normal(rng).signum() + old));
    assert!(
        round.is_few_valued(),
        "known issue: blur-leaves-traces: the decay hides the signs from the site"
    );
}

#[test]
fn ordinary_decaying_updates_are_not_few_valued() {
    for decay in [0.1, 1.0, 10.0] {
        let is_few_valued = |step: fn(&mut SmallRng) -> f64| {
            on_spread_weights(1.0, |old, rng| old - 1e-3 * (step(rng) + decay * old)).is_few_valued()
        };
        assert!(!is_few_valued(normal) && !is_few_valued(|_| 0.0) && !is_few_valued(|_| 3.0));
        assert!(!is_few_valued(|rng| if rng.random_bool(0.1) { normal(rng) } else { 0.0 }));
        assert!(!is_few_valued(|rng| if rng.random_bool(0.55) { normal(rng) } else { 0.0 }));
    }
}

/// For a code that a site's patients lack, the whole step follows from the public weight.
#[test]
fn an_elastic_net_on_sparse_records_is_not_few_valued() {
    let round = on_spread_weights(1.0, |old, rng| {
        let gradient = if rng.random_bool(0.02) { normal(rng) } else { 0.0 };
        old - 1e-3 * (gradient + old + old.signum())
    });
    assert!(!round.is_few_valued());
}

/// The trainer rounds its update to four decimals, which leaves it hundreds of values.
#[test]
#[should_panic(expected = "known issue: values-show-in-sum")]
fn an_update_on_a_grid_that_is_no_number_format_is_hidden_or_warned_of() {
    let mut round =
        Round::new(Format::Float32, FLOAT32_STEP, |old, rng| old + rounded(0.02 * normal(rng), 1e-4));
    let (sum, is_warned_of) = (round.opened_sum(), round.is_few_valued());
    round.old.fill(0.0);
    let share = round.share_read(&sum, 1e-4);
    assert!(is_warned_of || share < 0.005, "known issue: values-show-in-sum: {share} of the update was read");
}

/// The first values are the embedding of a code that only the victim's patients have.
#[test]
#[should_panic(expected = "known issue: values-show-in-sum")]
fn values_that_only_one_site_moved_are_hidden() {
    const OWN: usize = 16;
    let mut round = Round::new(Format::Float32, FLOAT32_STEP, |old, rng| old + 1e-3 * normal(rng));
    round.updates[1..].iter_mut().for_each(|update| update[..OWN].fill(0.0));
    let (sum, own) = (round.opened_sum(), &round.updates[0][..OWN]);
    let errors = sum.iter().zip(values(own)).map(|(sum, own)| sum / f64::from(LIGHT) - own);
    let error = norm(errors) / norm(values(own));
    assert!(error > 0.5, "known issue: values-show-in-sum: they were read with an error of {error:.0e}");
}

/// The root mean square of the noise in a float64 tensor's update, as a share of each value's `gap`. Noise that fills the
/// gaps has 0.29. The weights are far smaller than their steps, so that their own digits hide nothing.
fn noise_in_gaps(
    train: impl Fn(f64, f64) -> f64,
    hand_over: fn(f64) -> f64,
    gap: impl Fn(f64, f64) -> f64,
) -> f64 {
    let mut round = Round::new(Format::Float64, 1.0, |old, _| old);
    let rng = &mut SmallRng::seed_from_u64(1);
    round.old = (0..LEN).map(|_| 1e-3 * normal(rng)).collect();
    round.updates[0] =
        round.old.iter().map(|&old| hand_over(train(old, rng.random_range(0.05..0.5)) - old)).collect();
    // A coordinator that lies would ask for the finest unit.
    (round.weights, round.plan.digits) = (vec![1], vec![u8::MAX]);
    let elements = round.sent_by(0).into_iter().zip(round.old.iter().zip(&round.updates[0]));
    let shares = Vec::from_iter(elements.map(|(sent, (&old, &update))| (sent - update) / gap(old, update)));
    norm(values(&shares)) / (LEN as f64).sqrt()
}

/// The gap between numbers of so many fractional bits near `value`.
fn gap_at(value: f64, bits: i32) -> f64 {
    (value.abs().log2().floor() - f64::from(bits)).exp2()
}

/// What the agent makes of a trainer's update in float32 and its `remainders`.
fn with_remainder(update: f64) -> f64 {
    narrow(update) + narrow(update - narrow(update))
}

#[test]
fn a_float32_trainer_of_a_float64_tensor_is_hidden_however_it_hands_its_update_over() {
    for hand_over in [narrow, with_remainder, |update| update] {
        let of_values =
            noise_in_gaps(|old, step| narrow(old + step), hand_over, |old, it| gap_at(old + it, 23));
        let of_steps =
            noise_in_gaps(|old, step| old + narrow(step), hand_over, |_, update| gap_at(update, 23));
        assert!(of_values > 0.27 && of_steps > 0.27, "{of_values} and {of_steps}");
    }
}

#[test]
fn the_digits_that_remainders_cut_off_are_filled_and_a_whole_float64_gets_no_such_noise() {
    let noise = |hand_over| noise_in_gaps(|old, step| old + step, hand_over, |_, update| gap_at(update, 48));
    let [cut, whole] = [with_remainder, |update| update].map(noise);
    assert!((0.27..0.35).contains(&cut) && whole < 0.15, "{cut} and {whole}");
}
