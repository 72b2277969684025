//! Sites whose updates are signs: the attack that reads them from one sum, and the blurring that ends it.

use rand::prelude::*;
use rand_distr::StandardNormal;
use wardround_model::{Base, Blur, Blurred, Change, DType, Model, Tensor, Update, UpdateLimits};

const LEN: usize = 20_000;
const STEP: f32 = 1e-3;
const WEIGHTS: [f64; 4] = [230.0, 310.0, 470.0, 690.0];

type BySite = [Vec<f32>; WEIGHTS.len()];

/// What a site sends for a model whose tensors `a` and `b` are zero, and have the limit 1.
fn apply(patterns: &[&str], steps: [Vec<f32>; 2], key: u8) -> (Vec<f32>, Blurred) {
    let zeros = |name| (Tensor::new(name, [LEN], DType::F32), vec![0; 4 * LEN]);
    let base = Base::from(Model::from_tensors(["a", "b"].map(zeros)).unwrap());
    let mut update = Update::from_iter(steps.map(Change::Float32));
    let patterns = Vec::from_iter(patterns.iter().map(|it| it.to_string()));
    let blur = Blur { patterns: &patterns, limits: &UpdateLimits::uniform(1.0) };
    let blurred = blur.apply(&base, &mut update, &[key; 32]);
    (update.to_flat(), blurred)
}

fn blur(values: &[f32], key: u8) -> Vec<f32> {
    apply(&["*"], [values.to_vec(), vec![0.0; LEN]], key).0[..LEN].to_vec()
}

fn blur_each(updates: &BySite) -> BySite {
    std::array::from_fn(|site| blur(&updates[site], site as u8))
}

fn signs(size: f32, seed: usize) -> Vec<f32> {
    let mut rng = SmallRng::seed_from_u64(seed as u64);
    (0..LEN).map(|_| if rng.random() { size } else { -size }).collect()
}

fn weighted_sum(updates: &BySite) -> Vec<f64> {
    (0..LEN)
        .map(|index| updates.iter().zip(WEIGHTS).map(|(it, weight)| weight * f64::from(it[index])).sum())
        .collect()
}

/// The attack: for each element, it tries every combination of `levels`, and takes the one that is nearest to the sum.
fn attack(sum: &[f64], levels: &[f32]) -> BySite {
    let level = |choice: usize, site: usize| levels[choice / levels.len().pow(site as u32) % levels.len()];
    let total = |choice| (0..WEIGHTS.len()).map(|site| WEIGHTS[site] * f64::from(level(choice, site))).sum();
    let totals: Vec<f64> = (0..levels.len().pow(WEIGHTS.len() as u32)).map(total).collect();
    let nearest = |sum: &f64| (0..totals.len()).min_by_key(|&it| (totals[it] - sum).abs().to_bits()).unwrap();
    let choices = Vec::from_iter(sum.iter().map(nearest));
    std::array::from_fn(|site| choices.iter().map(|&choice| level(choice, site)).collect())
}

/// For each site, the share of its signs that the attack reads, and the share that the sum's own sign gives. Elements that
/// the site did not move are passed over.
fn shares_read(sum: &[f64], truth: &BySite, levels: &[f32]) -> Vec<(f64, f64)> {
    let share = |own: &[f32], guess: &[f32]| {
        let right = own.iter().zip(guess).filter(|&(own, guess)| own * guess > 0.0).count();
        right as f64 / own.iter().filter(|&&own| own != 0.0).count() as f64
    };
    let mean = Vec::from_iter(sum.iter().map(|&it| it as f32));
    truth.iter().zip(attack(sum, levels)).map(|(own, read)| (share(own, &read), share(own, &mean))).collect()
}

#[track_caller]
fn assert_hidden(exact: &[f64], blurred: &[f64], truth: &BySite, levels: &[f32]) {
    let [exact, blurred] = [exact, blurred].map(|sum| shares_read(sum, truth, levels));
    println!("by the attack and from the mean: {exact:.3?} without blurring, and {blurred:.3?} with it");
    for ((before, from_true_mean), (after, from_mean)) in exact.into_iter().zip(blurred) {
        assert!(before > 0.85 && before > from_true_mean + 0.05);
        assert!(after <= from_mean + 0.005);
    }
}

/// The updates of another attempt, in which the trainers' own randomness has turned a tenth of the signs.
fn trained_again(updates: &BySite, rng: &mut SmallRng) -> BySite {
    updates.each_ref().map(|own| own.iter().map(|&it| if rng.random_bool(0.1) { -it } else { it }).collect())
}

#[test]
fn the_attack_reads_no_more_from_a_blurred_sum_than_its_sign_gives() {
    let updates = std::array::from_fn(|site| signs(STEP, site));
    assert_hidden(&weighted_sum(&updates), &weighted_sum(&blur_each(&updates)), &updates, &[-STEP, STEP]);
}

#[test]
fn the_noise_does_not_cancel_in_the_difference_of_two_attempts() {
    let first = std::array::from_fn(|site| signs(STEP, site));
    let second = std::array::from_fn(|site| signs(STEP, 10 + site));
    let less = |a: &BySite, b: &BySite| -> BySite {
        std::array::from_fn(|site| a[site].iter().zip(&b[site]).map(|(a, b)| a - b).collect())
    };
    let (truth, blurred) = (less(&first, &second), less(&blur_each(&first), &blur_each(&second)));
    assert_hidden(&weighted_sum(&truth), &weighted_sum(&blurred), &truth, &[-2.0 * STEP, 0.0, 2.0 * STEP]);
}

#[test]
fn the_noise_does_not_average_out_over_many_attempts() {
    const ATTEMPTS: usize = 50;
    let (updates, rng) = (std::array::from_fn(|site| signs(STEP, site)), &mut SmallRng::seed_from_u64(9));
    assert_eq!(blur_each(&updates), blur_each(&updates));
    let mut noise = vec![0.0; LEN];
    for _ in 0..ATTEMPTS {
        let [own, ..] = trained_again(&updates, rng);
        for (noise, (sent, own)) in noise.iter_mut().zip(blur(&own, 0).into_iter().zip(own)) {
            *noise += (sent - own) / STEP / ATTEMPTS as f32;
        }
    }
    // One attempt has 0.58, and fresh noise in each would leave 0.08.
    assert!((noise.iter().map(|it| it * it).sum::<f32>() / LEN as f32).sqrt() > 0.5);
}

#[test]
fn the_noise_has_mean_zero_for_each_sign_and_differs_by_key_and_by_tensor() {
    let own = signs(STEP, 0);
    let halved = Vec::from_iter(own.iter().map(|it| it / 2.0));
    let (mut both, _) = apply(&["*"], [own.clone(), halved], 0);
    both[LEN..].iter_mut().for_each(|it| *it *= 2.0);
    let noise_in =
        |sent: &[f32]| Vec::from_iter(sent.iter().zip(&own).map(|(sent, own)| (sent - own) / STEP));
    let mean_product = |a: &[f32], b: &[f32]| a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>() / LEN as f32;
    let noise = noise_in(&both[..LEN]);
    assert!((mean_product(&noise, &noise).sqrt() - 0.577).abs() < 0.01);
    let [up, down] = [STEP, -STEP].map(|sign| Vec::from_iter(own.iter().map(|&it| f32::from(it == sign))));
    for other in [up, down, noise_in(&both[LEN..]), noise_in(&blur(&own, 1))] {
        assert!(mean_product(&noise, &other).abs() < 0.01);
    }
}

#[test]
fn only_named_tensors_with_few_values_are_blurred_and_zeros_stay() {
    let rng = &mut SmallRng::seed_from_u64(0);
    let ordinary = Vec::from_iter((0..LEN).map(|_| STEP * rng.sample::<f32, _>(StandardNormal)));
    let mut sparse = signs(STEP, 0);
    sparse[..100].fill(0.0);
    let (sent, blurred) = apply(&["*"], [ordinary.clone(), sparse.clone()], 0);
    assert!(blurred.tensors == ["b"] && blurred.left.is_none());
    assert!(sent[..LEN] == ordinary && sent[LEN..][..100] == [0.0; 100]);

    let (sent, blurred) = apply(&["b"], [sparse.clone(), signs(STEP, 1)], 0);
    assert!(blurred.tensors == ["b"] && sent[..LEN] == sparse);
    assert!(blurred.left.unwrap().advice().contains(r#"blur = ["a"]"#));
}

#[test]
fn a_step_at_the_limit_is_blurred_without_bias_and_stays_within_twice_the_limit() {
    let (sent, blurred) = apply(&["*"], [signs(0.501, 0), signs(0.999, 0)], 0);
    assert!(blurred.tensors == ["a", "b"] && blurred.left.is_none() && sent.iter().all(|it| it.abs() <= 2.0));
    let size = sent[LEN..].iter().map(|it| it.abs()).sum::<f32>() / LEN as f32;
    assert!((size - 0.999).abs() < 0.02, "{size}");
}

#[test]
fn whole_numbers_are_never_blurred() {
    let (sent, blurred) = apply(&["*"], [signs(1.0, 0), vec![0.0; LEN]], 0);
    assert!(sent[..LEN] == signs(1.0, 0) && blurred.left.unwrap().advice().contains("an integer type"));
}

/// Blurs a model of two matrices, given the old and the new values of each, and returns what is sent as their new values.
fn new_values_sent(
    patterns: &[&str],
    tensors: [([usize; 2], &[f32], &[f32]); 2],
) -> ([Vec<f32>; 2], Blurred) {
    let stored = ["a", "b"].into_iter().zip(tensors).map(|(name, (shape, old, _))| {
        (Tensor::new(name, shape, DType::F32), Vec::from_iter(old.iter().flat_map(|it| it.to_le_bytes())))
    });
    let base = Base::from(Model::from_tensors(stored).unwrap());
    let steps = tensors.map(|(_, old, new)| Change::Float32(plus(new, old, -1.0)));
    let (mut update, patterns) =
        (Update::from_iter(steps), Vec::from_iter(patterns.iter().map(|it| it.to_string())));
    let blurred =
        Blur { patterns: &patterns, limits: &UpdateLimits::uniform(1.0) }.apply(&base, &mut update, &[0; 32]);
    let sent = update.to_flat();
    ([0, 1].map(|it| plus(tensors[it].1, &sent[it * LEN..], 1.0)), blurred)
}

fn plus(values: &[f32], others: &[f32], times: f32) -> Vec<f32> {
    values.iter().zip(others).map(|(value, other)| value + times * other).collect()
}

/// In every other site's update the two tensors cancel, so any difference in their noise is plain to see in the sum.
#[test]
fn a_tensor_without_negative_values_gets_none_from_the_blur_whatever_its_name() {
    let old = vec![0.25; LEN];
    let new = plus(&old, &signs(0.24, 0), 1.0);
    let ([sent, _], blurred) = new_values_sent(&["*"], [([1, LEN], &old, &new), ([1, 1], &[0.0], &[0.0])]);
    assert!(blurred.tensors == ["a"] && sent != new && sent.iter().all(|&it| it >= 0.0));
    assert!(plus(&sent, &new, -1.0).iter().sum::<f32>().abs() < 0.002 * LEN as f32);
}

#[test]
fn tensors_that_the_trainer_moves_alike_get_the_same_noise() {
    const SHAPE: [usize; 2] = [LEN / 100, 100];
    let rng = &mut SmallRng::seed_from_u64(0);
    let [old, other] =
        [(); 2].map(|()| Vec::from_iter((0..LEN).map(|_| 0.02 * rng.sample::<f32, _>(StandardNormal))));
    let mut steps = signs(STEP, 0);
    steps[..LEN / 2].fill(0.0);
    let new = plus(&old, &steps, 1.0);
    let turned = |values: &[f32], [rows, columns]: [usize; 2]| {
        Vec::from_iter((0..LEN).map(|place| values[place % rows * columns + place / rows]))
    };
    let assert_same_noise = |case: &str, [a, b]: [Vec<f32>; 2], b_before: &[f32]| {
        let (ours, theirs) = (plus(&a, &new, -1.0), plus(&b, b_before, -1.0));
        assert!(ours.iter().any(|noise| noise.abs() > STEP / 2.0), "{case}: nothing was blurred");
        assert!(plus(&ours, &theirs, -1.0).iter().all(|gap| gap.abs() < 1e-7), "{case}");
    };
    let drifted = plus(&old, &other, 1e-4);
    for (case, b_old, b_new) in [
        ("copies", &old, &new),
        ("copies that have drifted apart", &drifted, &new),
        ("a target network", &other, &new),
        ("equal steps", &other, &plus(&other, &steps, 1.0)),
    ] {
        assert_same_noise(
            case,
            new_values_sent(&["*"], [(SHAPE, &old, &new), (SHAPE, b_old, b_new)]).0,
            b_new,
        );
    }
    let other_way = [SHAPE[1], SHAPE[0]];
    let transposed = (other_way, &turned(&old, SHAPE)[..], &turned(&new, SHAPE)[..]);
    let ([a, b], _) = new_values_sent(&["*"], [(SHAPE, &old, &new), transposed]);
    assert_same_noise("a transpose", [a, turned(&b, other_way)], &new);

    let (sent, blurred) = new_values_sent(&["a"], [(SHAPE, &old, &new); 2]);
    assert!(blurred.tensors.is_empty() && sent[0] == sent[1]);
    assert!(blurred.left.unwrap().advice().contains(r#"blur = ["b"]"#));
}

/// Each version has other factors, so their mean over many versions is 1.
#[test]
#[should_panic(expected = "known issue: blur-leaves-traces")]
fn signs_that_stay_the_same_over_many_versions_cannot_be_read() {
    const VERSIONS: u8 = 50;
    let (updates, mut mean): (BySite, _) = (std::array::from_fn(|site| signs(STEP, site)), vec![0.0; LEN]);
    for version in 0..VERSIONS {
        let sum = weighted_sum(&std::array::from_fn(|site| blur(&updates[site], 4 * version + site as u8)));
        mean.iter_mut().zip(sum).for_each(|(mean, sum)| *mean += sum / f64::from(VERSIONS));
    }
    for (read, from_its_sign) in shares_read(&mean, &updates, &[-STEP, STEP]) {
        assert!(
            read <= from_its_sign + 0.005,
            "known issue: blur-leaves-traces: {read} of a site's signs are read"
        );
    }
}
