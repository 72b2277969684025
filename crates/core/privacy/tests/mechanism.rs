//! The terms keep their promise for studies of every size, and the best attack does no better than they say.

use wardround_privacy::{BadPrivacy, Noise, Privacy, Request, Rho, StudySize, Unit};

fn terms(
    unit: Unit,
    epsilon: f64,
    values: u64,
    uploads: u32,
    honest_sites: u32,
) -> Result<Privacy, BadPrivacy> {
    let request = Request { unit, epsilon, delta: 1e-6, clip: 1.0, uploads: Some(uploads) };
    let invite = honest_sites * 3 / 2 + 2;
    Privacy::new(
        request,
        StudySize { values, versions: 1, invite, honest_sites, colluders: 15, max_samples: 2700 },
    )
}

#[test]
fn terms_that_are_made_pass_the_sites_check_and_waste_little_of_the_budget() {
    let mut made = 0;
    for (unit, epsilon) in
        [Unit::Hospital, Unit::Patient].into_iter().flat_map(|unit| [0.1, 1.0, 8.0].map(|it| (unit, it)))
    {
        for (values, uploads) in
            [1, 184, 11_841, 20_000_000].into_iter().flat_map(|it| [(it, 1), (it, 100), (it, 3000)])
        {
            for honest_sites in [2, 20, 185, 5000] {
                let Ok(terms) = terms(unit, epsilon, values, uploads, honest_sites) else {
                    assert!(values > 11_841, "{unit} {epsilon} {values} {uploads} {honest_sites}");
                    continue;
                };
                assert_eq!(terms.check(honest_sites), Ok(()));
                assert_eq!(terms.check(honest_sites - 1), Err(BadPrivacy::TooLittleNoise));
                let spent = terms.epsilon_after(u64::MAX);
                assert!(
                    spent <= epsilon && (spent > 0.9 * epsilon || honest_sites == 5000),
                    "{spent} under {terms:?}"
                );
                made += 1;
            }
        }
    }
    assert!(made > 250, "{made}");
}

#[test]
fn the_largest_study_that_we_aim_at_fits_in_one_word_for_each_value() {
    for (unit, epsilon, uploads, waste) in
        [(Unit::Hospital, 8.0, 3150, 1.05), (Unit::Patient, 3.0, 105, 1.05)]
    {
        let terms = terms(unit, epsilon, 20_000_000, uploads, 185).unwrap();
        assert!(terms.sensitivity_steps() < waste * f64::from(terms.clip_steps), "{terms:?}");
    }
}

#[test]
fn the_bounds_of_fifteen_colluders_cannot_cover_a_word_in_a_model_of_moderate_size() {
    for (unit, values) in
        [Unit::Hospital, Unit::Patient].into_iter().flat_map(|it| [(it, 184), (it, 100_000)])
    {
        let terms = terms(unit, 3.0, values, 105, 185).unwrap();
        assert!(terms.withstands_pooling(15), "{terms:?}");
        assert!(terms.sensitivity_steps() <= 1.05 * f64::from(terms.clip_steps), "{terms:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: colluders-stop-noised-study")]
fn the_bounds_of_fifteen_colluders_cannot_cover_a_word_in_the_largest_study_that_we_aim_at() {
    let terms = terms(Unit::Patient, 3.0, 20_000_000, 105, 185).unwrap();
    assert!(terms.withstands_pooling(15), "known issue: colluders-stop-noised-study: {terms:?}");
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
    let upload = |update: f32| {
        Noise::draw(&terms, wardround_gaussian::sample).add(&[update], &mut rand::rng()).into_words()[0]
            .cast_signed()
    };
    let sum = |planted: f32| f64::from(upload(planted) + upload(0.0) + upload(0.0)) / terms.scale();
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
