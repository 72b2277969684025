//! The terms keep their promise for studies of every size, and the best attack does no better than they say.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_encoding::NoisedEncoding;
use wardround_plan::Terms;
use wardround_privacy::{BadPrivacy, Noise, Privacy, Request, Rho, StudySize, Unit};
use wardround_proofs::{Rotation, Rows};

fn terms(
    unit: Unit,
    epsilon: f64,
    values: u64,
    uploads: u32,
    honest_sites: u32,
) -> Result<Privacy, BadPrivacy> {
    let request = Request { unit, epsilon, delta: 1e-6, clip: 1.0, uploads: Some(uploads) };
    let invite = honest_sites * 3 / 2 + 2;
    Privacy::new(request, StudySize { values, versions: 1, invite, honest_sites, max_samples: 2700 })
}

#[test]
fn terms_that_are_made_pass_the_sites_check_and_waste_little_of_the_budget() {
    for (unit, epsilon) in
        [Unit::Hospital, Unit::Patient].into_iter().flat_map(|unit| [0.1, 1.0, 8.0].map(|it| (unit, it)))
    {
        for (values, uploads) in
            [1, 184, 11_841, 20_000_000].into_iter().flat_map(|it| [(it, 1), (it, 100), (it, 3000)])
        {
            for honest_sites in [2, 20, 185, 5000] {
                let terms = terms(unit, epsilon, values, uploads, honest_sites).unwrap();
                assert!(no_cohort_can_wrap(&terms), "{terms:?}");
                assert_eq!(terms.check(honest_sites), Ok(()));
                assert_eq!(terms.check(honest_sites - 1), Err(BadPrivacy::TooLittleNoise));
                let spent = terms.epsilon_after(u64::MAX);
                assert!(
                    spent <= epsilon && (spent > 0.9 * epsilon || honest_sites == 5000),
                    "{spent} under {terms:?}"
                );
            }
        }
    }
}

#[test]
fn the_largest_study_that_we_aim_at_loses_under_one_percent_to_rounding() {
    for (unit, epsilon, uploads, waste) in
        [(Unit::Hospital, 8.0, 3150, 1.01), (Unit::Patient, 3.0, 105, 1.01)]
    {
        let terms = terms(unit, epsilon, 20_000_000, uploads, 185).unwrap();
        assert!(terms.sensitivity_steps() < waste * f64::from(terms.clip_steps), "{terms:?}");
    }
}

#[test]
fn no_update_moves_a_hospitals_words_further_than_the_sensitivity() {
    for terms in [of_usual_size(Unit::Hospital), of_release_0_3_0(Unit::Hospital)] {
        let rng = &mut StdRng::seed_from_u64(1);
        let mut updates = vec![vec![f64::MAX; VALUES], vec![f64::MIN_POSITIVE; VALUES], vec![1.0; VALUES]];
        updates.push([f64::NAN, f64::INFINITY, -1e30, 0.3].repeat(VALUES / 4));
        for (norm, spread_over) in [(1.0, 1), (1.0, VALUES), (1.02, 100), (1e9, 1), (1e9, VALUES)] {
            updates.push(of_norm(norm, spread_over, rng));
        }
        let norms =
            updates.into_iter().zip(0..).map(|(it, seed)| distance(&bare(&terms, it, seed), &[0; VALUES]));
        let longest = norms.fold(0.0, f64::max);
        assert!((0.99..=1.0).contains(&(longest / terms.sensitivity_steps())), "{longest}");
    }
}

#[test]
fn no_patient_moves_the_words_further_than_the_sensitivity_even_if_the_site_is_clipped() {
    for terms in [of_usual_size(Unit::Patient), of_release_0_3_0(Unit::Patient)] {
        let (rng, mut longest) = (&mut StdRng::seed_from_u64(2), 0.0_f64);
        for (seed, others_norm) in (0..60).zip([0.0, 0.02, 0.9998, 1.0, 1.4].into_iter().cycle()) {
            let others = of_norm(others_norm, [1, 30, VALUES][seed % 3], rng);
            let patient = of_norm(1.0 / f64::from(terms.clips_per_site), [1, VALUES][seed % 2], rng);
            let with = others.iter().zip(patient).map(|(sum, own)| sum + own).collect();
            // The trainer hands its sum over in float32.
            let narrow = |update: Vec<f64>| update.into_iter().map(|value| f64::from(value as f32)).collect();
            let [with, without] = [with, others].map(|update| bare(&terms, narrow(update), seed as u8));
            longest = longest.max(distance(&with, &without));
        }
        assert!((0.99..=1.0).contains(&(longest / terms.sensitivity_steps())), "{longest}");
    }
}

#[test]
fn the_terms_that_release_0_3_0_signed_still_pass_and_spend_what_they_did() {
    for (unit, sensitivity) in [(Unit::Hospital, 4102.374435826124), (Unit::Patient, 2110.079284824357)] {
        let terms = of_release_0_3_0(unit);
        assert!(terms.check(terms.honest_sites).is_ok() && no_cohort_can_wrap(&terms));
        assert_eq!(terms.sensitivity_steps(), sensitivity);
    }
}

#[test]
fn noise_for_a_hospital_costs_a_patients_budget_four_times_and_noise_for_patients_hides_no_hospital() {
    let [hospital, patient] =
        [Unit::Hospital, Unit::Patient].map(|unit| terms(unit, 8.0, 100, 1, 10).unwrap());
    assert_eq!(hospital.cost(Unit::Patient), hospital.cost(Unit::Hospital).map(|cost| cost * 4));
    assert_eq!(patient.cost(Unit::Hospital), None);
}

/// The attacker knows the planted update and all others, and sees sums of only the fewest honest sites. The best test
/// then adds up the sums along that update, and compares the total with half of what the update would add.
#[test]
fn the_best_test_of_a_planted_update_against_zeros_is_right_as_often_as_the_hospital_is_told() {
    const STUDIES: u32 = 4000;
    let terms = terms(Unit::Hospital, 8.0, 1, 4, 3).unwrap();
    let (encoding, rotation) = (encoding(&terms), Rotation::new([1; 32]));
    let upload = |update: f32| {
        let mut noise = [0];
        Noise::draw(&terms, wardround_gaussian::sample).read(&encoding.layout().row(0), &mut noise).unwrap();
        noise[0] + encoding.encode(&vec![vec![update]], &rotation, &rand::random())[0]
    };
    let sum = |planted: f32| {
        let mut sum = [(upload(planted) + upload(0.0) + upload(0.0)) as f64 / terms.scale()];
        rotation.undo(&mut sum);
        sum[0]
    };
    let is_right = |study: &u32| {
        let is_planted = study.is_multiple_of(2);
        let total: f64 = (0..terms.uploads).map(|_| sum(if is_planted { 1e9 } else { 0.0 })).sum();
        (total > f64::from(terms.uploads) / 2.0) == is_planted
    };
    let right = (0..STUDIES).filter(is_right).count() as f64 / f64::from(STUDIES);
    let told = Rho::within(8.0, 1e-6).best_guess();
    // The estimate has a deviation of 0.007.
    assert!(right <= 0.82 && (right - told).abs() < 0.04, "{right}, where the hospital is told {told}");
}

const VALUES: usize = 10_000;

fn of_usual_size(unit: Unit) -> Privacy {
    terms(unit, 3.0, VALUES as u64, 84, 62).unwrap()
}

/// What `wardround plan` of that release chose for a study of this size.
fn of_release_0_3_0(unit: Unit) -> Privacy {
    let (clips_per_site, clip_steps, noise_steps) =
        if unit == Unit::Hospital { (1, 4096, 7849) } else { (2700, 2102, 4038) };
    Privacy { clips_per_site, clip_steps, noise_steps, ..of_usual_size(unit) }
}

fn encoding(terms: &Privacy) -> NoisedEncoding {
    NoisedEncoding::new(terms.noise_scale(), &Terms::uniform([terms.values as usize], 1.0)).unwrap()
}

fn no_cohort_can_wrap(terms: &Privacy) -> bool {
    let encoding = encoding(terms);
    let row = encoding.layout().row(0);
    row.holds(u128::from(terms.most_sites) * encoding.statement().weighted_bound(&row))
}

/// The words of an update without any noise. One seed gives every update the same rotation and random rounding.
fn bare(terms: &Privacy, update: Vec<f64>, seed: u8) -> Vec<i64> {
    encoding(terms).encode(&vec![update], &Rotation::new([seed; 32]), &[seed; 32])
}

fn distance(one: &[i64], other: &[i64]) -> f64 {
    one.iter().zip(other).map(|(a, b)| ((a - b) as f64).powi(2)).sum::<f64>().sqrt()
}

fn of_norm(norm: f64, spread_over: usize, rng: &mut StdRng) -> Vec<f64> {
    let value = norm / (spread_over as f64).sqrt();
    let signed = |index| if index >= spread_over { 0.0 } else { [value, -value][rng.random_range(0..2)] };
    (0..VALUES).map(signed).collect()
}
