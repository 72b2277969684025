//! The words themselves: test vectors, bad input, and what holds for any calibration.

use proptest::prelude::*;
use wardround_secagg::encoding::{
    Calibration, EncodeError, Encoding, EncodingError, Extent, Verdict, Weights,
};

use crate::accuracy::mixed;
use crate::world::{Dist, Study, add_words, tensor};

const PAIR: [Extent; 2] = [Extent { len: 3, limit: 1.0 }, Extent { len: 6000, limit: 1.0 }];

fn update(small: [f32; 3], large: f32) -> Vec<f32> {
    small.into_iter().chain([large; 6000]).collect()
}

/// A calibration as a coordinator could send it.
fn calibration(narrowest: u8, widest: u8, fineness: u8) -> Calibration {
    postcard::from_bytes(&[2, narrowest, widest, fineness, narrowest, widest, fineness, 0, 0, 0]).unwrap()
}

#[test]
fn the_test_vector_of_the_specification_holds() {
    let cohort = Weights::of([100, 300]);
    let encoding = Encoding::new(&PAIR, &Calibration::default(), cohort, 1).unwrap();
    let first = encoding.encode(update([0.5, -0.001, 0.0], 0.01), 100, &[7], 0).unwrap().words;
    let mut sum = encoding.encode(update([0.25, 0.002, 0.0], -0.02), 300, &[8], 1).unwrap().words;
    add_words(&mut sum, &first);
    let signed = |words: &[u32]| words.iter().map(|&word| word as i32).collect::<Vec<_>>();
    let control: Vec<_> =
        first.iter().copied().enumerate().skip(6006).filter(|&(_, word)| word != 0).collect();
    let Verdict::Good { mean, extra, next, clipped_sites: 0, repaired: false } =
        encoding.decode(sum, cohort, 0)
    else {
        panic!("the sum was refused");
    };
    let calibrated = Encoding::new(&PAIR, &next, cohort, 1).unwrap();
    let again = calibrated.encode(update([0.5, -0.001, 0.0], 0.01), 100, &[7], 0).unwrap().words;
    let found = format!(
        "words: {}\nhigh: {:?}\nlow: {:?}\ncontrol: {control:?}\nmean: {:?}\nextra: {extra:?}\nnext: {:?}\n\
         bounds: {:?}\nhigh, calibrated: {:?}\n",
        first.len(),
        signed(&first[..7]),
        signed(&first[6003..6006]),
        &mean[..4],
        postcard::to_stdvec(&next).unwrap(),
        calibrated.norm_bounds(100),
        signed(&again[..7]),
    );
    assert!(include_str!("../../../../docs/encoding.md").contains(&found), "{found}");
}

#[test]
fn bad_input_is_refused() {
    let new = |limit, cohort| Encoding::new(&[Extent { len: 1, limit }], &Calibration::default(), cohort, 0);
    assert!(matches!(new(f64::NAN, Weights::of([1])), Err(EncodingError::Limit(_))));
    assert!(matches!(new(1.0, Weights::of([0, 0])), Err(EncodingError::Cohort(_))));

    let encoding = new(1.0, Weights::of([5])).unwrap();
    for value in [f32::NAN, -f32::NAN, f32::NEG_INFINITY] {
        assert_eq!(encoding.encode(vec![value], 5, &[], 0), Err(EncodeError::NotFinite { tensor: 0 }));
    }
    assert!(matches!(encoding.encode(vec![], 5, &[], 0), Err(EncodeError::Length { .. })));
    assert!(matches!(encoding.encode(vec![0.0], 6, &[], 0), Err(EncodeError::Weight { .. })));
    assert!(matches!(encoding.encode(vec![0.0], 5, &[1], 0), Err(EncodeError::ExtraWords { .. })));
    assert_eq!(encoding.decode(vec![], Weights::of([5]), 0), Verdict::Garbage);
}

#[test]
fn an_update_beyond_the_signed_limit_is_refused_and_not_cut() {
    let encoding = Encoding::new(&PAIR, &Calibration::default(), Weights::of([1]), 0).unwrap();
    let encode = |largest| encoding.encode(update([0.0; 3], largest), 1, &[], 0);
    assert_eq!(encode(-1.001), Err(EncodeError::BeyondLimit { tensor: 1, largest: 1.001 }));
    assert!(encode(1f32.next_up()).is_ok());
}

#[test]
fn clipping_names_the_tensor() {
    let encoding = Encoding::new(&PAIR, &calibration(94, 94, 0), Weights::of([1]), 0).unwrap();
    let encoded = encoding.encode(update([1.0, 0.0, 0.0], 0.9), 1, &[], 0).unwrap();
    assert_eq!(encoded.clipped.to_norm, [1]);
    let sent = encoding.site_update(&encoded.words, 1).unwrap();
    assert!((sent[0] - 1.0).abs() < 1e-6 && (sent[3] - 0.5f64.sqrt()).abs() < 1e-6);
}

#[test]
fn an_update_is_encoded_in_its_own_buffer() {
    let encoding = Encoding::new(&PAIR, &Calibration::default(), Weights::of([1]), 9).unwrap();
    let mut buffer = Vec::with_capacity(Encoding::most_words(&PAIR, 9));
    buffer.extend(update([0.1; 3], 0.1));
    let address = buffer.as_ptr().addr();
    let words = encoding.encode(buffer, 1, &[0; 9], 0).unwrap().words;
    assert_eq!((words.as_ptr().addr(), words.len()), (address, encoding.words()));
}

#[test]
fn a_model_of_a_thousand_tensors_uploads_under_one_percent_more() {
    let sizes = [[39_000; 500], [1000; 500]].concat();
    let tensors: Vec<_> = sizes.into_iter().map(|len| Extent { len, limit: 1.0 }).collect();
    let encoding = Encoding::new(&tensors, &Calibration::default(), Weights::of([1]), 1032).unwrap();
    assert!(encoding.words() < 20_200_000);
}

#[test]
fn the_verdict_does_not_depend_on_the_number_of_threads() {
    let tensors = [mixed(8).as_slice(), &[tensor(Dist::Laplace, 300_000, 1e-3)]].concat();
    let round = Study::new(8, &tensors, 1).round();
    let on = |threads| {
        rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| round.decode())
    };
    assert_eq!(on(1), on(5));
}

proptest! {
    #[test]
    fn no_calibration_makes_honest_sites_wrap_or_pass_the_signed_limit(
        (narrowest, widest, fineness) in any::<(u8, u8, u8)>(),
        weights in prop::collection::vec(prop_oneof![1..5u32, Just(u32::MAX)], 1..6),
        value in prop_oneof![prop::num::f32::NORMAL, -1.0..1.0f32],
        spike: bool,
    ) {
        let cohort = Weights::of(weights.clone());
        let encoding = Encoding::new(&PAIR, &calibration(narrowest, widest, fineness), cohort, 0).unwrap();
        let value = value.clamp(-1.0, 1.0);
        let mut values = update([value; 3], if spike { 0.0 } else { value });
        values[3] = value;
        let mut sum = vec![0i64; encoding.words()];
        for (place, &weight) in (0..).zip(&weights) {
            let words = encoding.encode(values.clone(), weight, &[], place).unwrap().words;
            sum.iter_mut().zip(words).for_each(|(sum, word)| *sum += i64::from(word as i32));
        }
        prop_assert!(sum.iter().all(|&sum| i32::try_from(sum).is_ok()));
        match encoding.decode(sum.into_iter().map(|sum| sum as u32).collect(), cohort, 1) {
            Verdict::Good { mean, .. } => prop_assert!(mean.iter().all(|mean| mean.abs() <= 1.001)),
            verdict => prop_assert_ne!(verdict, Verdict::Garbage),
        }
    }
}

/// At a coarse scale a word is non-zero only where its offset is near a half. A coordinator that could tell where,
/// from the seed and an update of its own, would read the site's signs from the sum.
#[test]
fn where_a_site_rounds_up_cannot_be_told_from_its_seed() {
    let (len, weights) = (100_000, Weights::of([1, 99]));
    let encoding = Encoding::new(&[Extent { len, limit: 1.0 }], &Calibration::default(), weights, 0).unwrap();
    let rounded_up = |value: f32| encoding.encode(vec![value; len], 1, &[], 7).unwrap().words;
    let (victim, guess) = (rounded_up(6.2e-10), rounded_up(6.3e-10));
    let count = |words: &mut dyn Iterator<Item = u32>| words.take(len).filter(|&word| word == 1).count();
    let foreseen = count(&mut victim.iter().zip(&guess).map(|(victim, guess)| victim & guess));
    let all = count(&mut victim.into_iter());
    assert!(all > 800 && foreseen < all / 20, "{foreseen} of {all}");
}
