//! A site takes any plan within public limits, and refuses only for causes that do not depend on both plan and update.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_encoding::{Contribution, Encoding, EncodingError, Trained, UpdateError};
use wardround_plan::{
    ClipNorm, Clipping, Extent, Format, Levels, MAX_SITES, Median, NamedSum, Plan, Size, Terms, Weights,
    Words,
};
use wardround_proofs::Layout;

use crate::accuracy::random_alliance;
use crate::alliance::{Alliance, Task, ZEROS, encode, is_provable};
use crate::hostile::assert_safe;

#[test]
fn no_plan_has_an_honest_site_withdraw_or_fail_its_proof() {
    for seed in 0..1000 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut alliance = random_alliance(rng);
        if rng.random_bool(0.2) {
            alliance.weights =
                [vec![u32::MAX], vec![rng.random_range(1..1000); MAX_SITES as usize - 1]].concat();
        }
        let size = |rng: &mut StdRng| {
            Size([0, u16::MAX, rng.random(), rng.random_range(47_000..50_000)][rng.random_range(0..4)])
        };
        let extra_bits = [0, 0, 9, rng.random()][rng.random_range(0..4)];
        let levels = Levels { pieces: (0..12).map(|_| size(rng)).collect(), extra_bits };
        let words = [Words::Samples, Words::Shown(levels.clone()), Words::Forecast(levels), Words::Wide];
        alliance.forecast.plan = Plan {
            clipping: Clipping {
                bound: Some(rng.random_range(0..120)),
                median: rng
                    .random_bool(0.9)
                    .then(|| Median { class: rng.random_range(0..120), position: rng.random() }),
                is_fixed: rng.random(),
            },
            words: words[rng.random_range(0..4)].clone(),
            digits: alliance.base.iter().map(|_| [0, 0, 1, u8::MAX][rng.random_range(0..4)]).collect(),
            rotation: rng.random(),
        };
        let (encoding, size) = (alliance.encoding(), 10f64.powf(rng.random_range(-25.0..13.0)));
        let update = alliance.trainers(|_, _| size)(Task { version: seed, attempt: 0, site: 0 });
        for weight in [alliance.weights[0], *alliance.weights.last().unwrap()] {
            let integers = encode(&encoding, &update, weight, 0);
            assert!(is_provable(&encoding, weight, &integers), "seed {seed}");
        }
        if encoding.piece_runs() == 0 {
            assert_safe(&encoding, &alliance.weights);
        }
    }
}

#[test]
fn the_most_sites_at_their_limits_do_not_wrap_a_first_round() {
    for (weights, len) in [(vec![u32::MAX; MAX_SITES as usize], 1), (vec![7; 3], 2000)] {
        for (limit, default_limit) in [(9e29, 1e-30), (1e-30, 1e30)] {
            let mut alliance = Alliance::new(&weights, &[len], default_limit);
            alliance.terms.tensors[0].limit = limit;
            alliance.save(|_| vec![vec![-limit * 1.000_09; len]]);
            alliance.assert_accurate(0);
        }
    }
}

#[test]
fn the_finest_plan_for_a_huge_model_still_fits_a_proof_and_its_tensors_share_rows() {
    let terms = Terms::uniform((0..37_000).map(|tensor| [68_000, 2000 + tensor % 700][tensor % 2]), 1.0);
    let plan = |digits: u8| {
        let pieces = (0..150_000).map(|piece| Size(48_400 + (piece % 193) as u16)).collect();
        let words = Words::Forecast(Levels { pieces, extra_bits: 0 });
        let plan = Plan { words, digits: vec![digits; 37_000], ..Plan::default() };
        Encoding::new(&terms, &plan, Weights::of([100; 10])).unwrap().layout().clone()
    };
    let usual = plan(0);
    assert!(usual.values() > 1_300_000_000);
    assert!((usual.row_count() as f64) < 1.02 * usual.values() as f64 / usual.columns() as f64);
    assert!((2 * usual.values()..=Layout::MAX_VALUES).contains(&plan(u8::MAX).values()));
}

/// False move marks can force this plan. The models are up to the largest that a study takes, in values and in tensors.
#[test]
fn the_finest_plan_keeps_every_model_within_the_limits_of_an_upload() {
    for (tensors, len) in [(1, 20_000_000), (1, 1 << 31), (1000, 858_993), (250_000, 8589)] {
        for (format, sites) in [(Format::Float32, 3), (Format::Float32, 10_000), (Format::Float64, 300)] {
            let mut terms = Terms::uniform(vec![len; tensors], 1.0);
            terms.tensors.iter_mut().for_each(|extent| extent.format = format);
            let plan = Plan { words: Words::Wide, digits: vec![u8::MAX; tensors], ..Plan::default() };
            let encoding = Encoding::new(&terms, &plan, Weights::of(vec![100; sites])).unwrap();
            assert!(encoding.layout().values() >= (2 * (tensors * len) as u64).min(Layout::MAX_VALUES / 2));
            // A peer takes a batch of up to 64 GiB, which also has 32 bytes for each row of each site.
            let commitments = 32 * (encoding.layout().row_count() * sites) as u64;
            assert!(wardround_encoding::bytes_of(encoding.layout()) + commitments < 1 << 36);
            encoding.statement(100);
        }
    }
}

#[test]
fn bad_terms_cohorts_and_plans_are_refused() {
    let (terms, cohort) = (Terms::uniform([3], 1.0), Weights::of([1; 3]));
    let refusal = |terms: Terms| Encoding::new(&terms, &Plan::default(), cohort).unwrap_err();
    assert_eq!(refusal(Terms::uniform([3], 0.0)), EncodingError::Limit(0.0));
    assert_eq!(refusal(Terms { precision: 0.31, ..terms.clone() }), EncodingError::Precision(0.31));
    assert_eq!(
        refusal(Terms { clip_norm: ClipNorm::Fixed(f32::NAN), ..terms.clone() }),
        EncodingError::ClipNorm
    );
    assert!(matches!(refusal(Terms::uniform([1 << 33], 1.0)), EncodingError::Layout(_)));
    assert!(matches!(
        Encoding::new(&terms, &Plan::default(), Weights::of([0; 3])),
        Err(EncodingError::Cohort(_))
    ));
    let plan = Plan { digits: vec![0; 2], ..Plan::default() };
    assert_eq!(
        Encoding::new(&terms, &plan, cohort).unwrap_err(),
        EncodingError::Plan { planned: 2, found: 1 }
    );
}

#[test]
fn bad_updates_and_sums_are_refused() {
    let mut terms = Terms { sums: vec![NamedSum { len: 1, limit: 10.0 }], ..Terms::uniform([1], 1.0) };
    terms.tensors.push(Extent { len: 1, limit: 0.0, format: Format::Integer });
    let encoding = Encoding::new(&terms, &Plan::default(), Weights::of([5; 3])).unwrap();
    let refusal = |values: [f64; 2], sum: &[f64], weight| {
        let trained = Trained { update: &Vec::from(values.map(|it| vec![it])), base: ZEROS };
        encoding.encode(Contribution { trained, sums: &[sum.to_vec()], weight, seed: 0 }).err()
    };
    assert_eq!(refusal([1.0, 0.0], &[-10.0], 5), None);
    assert_eq!(refusal([1.0, 0.0], &[1.0], 6), Some(UpdateError::Weight { weight: 6, heaviest: 5 }));
    assert_eq!(refusal([f64::NAN, 0.0], &[1.0], 5), Some(UpdateError::NotFinite { tensor: 0 }));
    assert_eq!(refusal([-1.1, 0.0], &[1.0], 5), Some(UpdateError::BeyondLimit { tensor: 0, largest: 1.1 }));
    assert_eq!(refusal([0.0, 1.0], &[1.0], 5), Some(UpdateError::BeyondLimit { tensor: 1, largest: 1.0 }));
    assert_eq!(refusal([1.0, 0.0], &[], 5), Some(UpdateError::SumShapes));
    assert_eq!(refusal([1.0, 0.0], &[-11.0], 5), Some(UpdateError::SumBeyondLimit { sum: 0, largest: 11.0 }));
    assert!(matches!(refusal([1.0, 0.0], &[f64::NAN], 5), Some(UpdateError::SumBeyondLimit { .. })));
}

/// Sites and nodes on any machine must agree on the layout and the limits. A change here changes the protocol.
#[test]
fn the_same_inputs_give_the_same_bits_on_any_machine_and_any_number_of_threads() {
    let digest = || {
        let mut alliance = Alliance::new(&[300, 200, 100], &[270_000, 5], 1.0);
        let trainers = |task: Task| {
            let value = |index: usize| f64::from((index * (7919 + task.site) % 10_007) as f32 - 5000.1);
            vec![
                (0..270_000).map(|it| value(it) / 8_388_608.0).collect(),
                (0..5).map(|it| value(it) * 1e-30).collect(),
            ]
        };
        (0..2).for_each(|_| _ = alliance.save(trainers));
        let (encoding, update) = (alliance.encoding(), trainers(Task { version: 0, attempt: 0, site: 0 }));
        let parts = (
            encoding.layout().digest(),
            encoding.statement(300).limits().clone(),
            encode(&encoding, &update, 300, 0),
        );
        blake3::hash(format!("{parts:?}").as_bytes()).to_hex()[..16].to_owned()
    };
    for threads in [1, 3] {
        assert_eq!(
            rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(digest),
            "8645828bc68d0edb"
        );
    }
}

/// Further digits take a part of their own, and one false move mark can ask for them.
#[test]
fn terms_that_suit_a_first_round_suit_every_later_plan() {
    let finest = Plan { digits: vec![u8::MAX], ..Plan::default() };
    for sums in 250..260 {
        let terms = Terms { sums: vec![NamedSum { len: 1, limit: 1.0 }; sums], ..Terms::uniform([3], 1.0) };
        let suits = |plan: &Plan| Encoding::new(&terms, plan, Weights::of([1; 3])).is_ok();
        assert_eq!(suits(&Plan::default()), suits(&finest), "{sums} sums");
    }
}

#[test]
fn the_smallest_tensors_have_64_bits_up_to_half_of_a_small_model_together() {
    let terms = Terms::uniform([300_000, 30_000, 20_000, 30_000, 1000], 1.0);
    let encoding =
        Encoding::new(&terms, &wardround_encoding::estimate::usual_plan(&terms), Weights::of([1; 5]))
            .unwrap();
    assert_eq!([0, 1, 2, 3, 4].map(|tensor| encoding.unit_and_width(tensor).1.bits()), [17, 64, 64, 17, 64]);
}
