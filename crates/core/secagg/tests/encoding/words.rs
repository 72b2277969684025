//! The words themselves: test vectors, bad input, and what holds for any calibration.

use proptest::prelude::*;
use wardround_secagg::encoding::{
    Calibration, ClipNorm, EncodeError, Encoding, EncodingError, Extent, Review, Verdict, Weights,
};

use crate::accuracy::mixed;
use crate::world::{Dist, Study, add_words, rounding, tensor};

const PAIR: [Extent; 2] = [extent(3), extent(6000)];

const fn extent(len: usize) -> Extent {
    Extent { len, limit: 1.0, is_real: true }
}

fn update(small: [f32; 3], large: f32) -> Vec<f32> {
    small.into_iter().chain([large; 6000]).collect()
}

fn encoding(tensors: &[Extent], calibration: &Calibration, cohort: Weights, extra_words: usize) -> Encoding {
    Encoding::new(tensors, ClipNorm::Outliers, calibration, cohort, extra_words).unwrap()
}

/// A calibration for [`PAIR`], as a coordinator could send it.
fn calibration(bound: u8, fineness: Option<u8>, featherweight: u32, strict_mode: Option<u8>) -> Calibration {
    let (tensors, median) = (vec![(bound, fineness, (bound, bound), false, 0u8); 2], None::<u8>);
    postcard::from_bytes(&postcard::to_stdvec(&(tensors, median, featherweight, strict_mode)).unwrap())
        .unwrap()
}

#[test]
fn the_test_vector_of_the_specification_holds() {
    let cohort = Weights::of([100, 300]);
    let encode = |encoding: &Encoding, site: u32| {
        let update =
            if site == 0 { update([0.5, -0.001, 0.0], 1e-4) } else { update([0.25, 0.002, 0.0], -2e-4) };
        encoding.encode(update, 100 + 200 * site, &[7 + site], &rounding(site)).unwrap().words
    };
    let uncalibrated = encoding(&PAIR, &Calibration::default(), cohort, 1);
    let (first, mut sum) = (encode(&uncalibrated, 0), encode(&uncalibrated, 1));
    add_words(&mut sum, &first);
    let signed = |words: &[u32]| words.iter().map(|&word| word as i32).collect::<Vec<_>>();
    let tail: Vec<_> =
        first.iter().copied().enumerate().skip(12_134).filter(|&(_, word)| word != 0).collect();
    let Verdict::Good(mean) = uncalibrated.decode(sum, cohort, 0) else { panic!("the sum was refused") };
    let calibrated = encoding(&PAIR, &mean.next, cohort, 1);
    let again = encode(&calibrated, 0);
    let found = format!(
        "words: {}\nhigh: {:?}\nlow: {:?}\ncheck: {:?}\ntail: {tail:?}\nmean: {:?}\nextra: {:?}\nnext: {:?}\n\
         bounds: {:?}\nwords, calibrated: {}\nhigh, calibrated: {:?}\n",
        first.len(),
        signed(&first[..7]),
        signed(&first[6003..6010]),
        signed(&first[12_006..12_009]),
        &mean.values[..4],
        mean.extra,
        postcard::to_stdvec(&mean.next).unwrap(),
        calibrated.outlier_bounds(100).iter().map(|bounds| bounds.norm).collect::<Vec<_>>(),
        again.len(),
        signed(&again[..7]),
    );
    assert!(include_str!("../../../../../docs/encoding.md").contains(&found), "{found}");
}

#[test]
fn bad_input_is_refused() {
    let new = |limit, cohort| {
        Encoding::new(
            &[Extent { limit, ..extent(1) }],
            ClipNorm::Outliers,
            &Calibration::default(),
            cohort,
            0,
        )
    };
    assert!(matches!(new(f64::NAN, Weights::of([1])), Err(EncodingError::Limit(_))));
    assert!(matches!(new(1.0, Weights::of([0, 0])), Err(EncodingError::Cohort(_))));

    let encoding = new(1.0, Weights::of([5])).unwrap();
    let encode = |update, weight, extra: &[u32]| encoding.encode(update, weight, extra, &rounding(0));
    for value in [f32::NAN, -f32::NAN, f32::NEG_INFINITY] {
        assert_eq!(encode(vec![value], 5, &[]), Err(EncodeError::NotFinite { tensor: 0 }));
    }
    assert_eq!(encode(vec![-1.5], 5, &[]), Err(EncodeError::BeyondLimit { tensor: 0, largest: 1.5 }));
    assert!(matches!(encode(vec![], 5, &[]), Err(EncodeError::Length { .. })));
    assert!(matches!(encode(vec![0.0], 6, &[]), Err(EncodeError::Weight { .. })));
    assert!(matches!(encode(vec![0.0], 5, &[1]), Err(EncodeError::ExtraWords { .. })));
    assert!(matches!(encoding.decode(vec![], Weights::of([5]), 0), Verdict::Garbage(_)));
}

#[test]
fn an_outlying_tensor_is_named_and_scaled_down_to_its_norm_or_its_largest_element() {
    let encoding = encoding(&PAIR, &calibration(91, Some(0), 0, None), Weights::of([1]), 0);
    let sent = |update| {
        let encoded = encoding.encode(update, 1, &[], &rounding(0)).unwrap();
        assert_eq!(encoded.clipped.outliers, [1]);
        encoding.site_update(&encoded.words, 1).unwrap()
    };
    let even = sent(update([0.1, 0.0, 0.0], 0.9));
    assert!((even[0] - 0.1).abs() < 1e-6 && (even[3] - 0.25).abs() < 1e-6);

    let encoding = self::encoding(&PAIR, &calibration(75, Some(0), 0, None), Weights::of([1]), 0);
    let mut spike = update([0.0; 3], 0.0);
    spike[3] = 0.05;
    let words = encoding.encode(spike, 1, &[], &rounding(0)).unwrap().words;
    assert!((encoding.site_update(&words, 1).unwrap()[3] - 32.0 / 1024.0).abs() < 1e-6);
}

#[test]
fn an_update_is_encoded_in_its_own_buffer() {
    let encoding = encoding(&PAIR, &Calibration::default(), Weights::of([1]), 9);
    let mut buffer = Vec::with_capacity(encoding.words());
    buffer.extend(update([0.1; 3], 0.1));
    let address = buffer.as_ptr().addr();
    let words = encoding.encode(buffer, 1, &[0; 9], &rounding(0)).unwrap().words;
    assert_eq!((words.as_ptr().addr(), words.len()), (address, encoding.words()));
}

#[test]
fn a_model_of_a_thousand_tensors_uploads_under_one_percent_more() {
    let tensors: Vec<_> = [[39_000; 500], [1000; 500]].concat().into_iter().map(extent).collect();
    assert!(encoding(&tensors, &Calibration::default(), Weights::of([1]), 1032).words() < 20_200_000);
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
        bound in prop_oneof![60..=95u8, any::<u8>()],
        (fineness, strict_mode) in any::<(Option<u8>, Option<u8>)>(),
        featherweight in prop_oneof![0..8u32, any::<u32>()],
        clip_norm in prop_oneof![Just(ClipNorm::Outliers), (1e-6..100f32).prop_map(ClipNorm::Fixed)],
        weights in prop::collection::vec(prop_oneof![1..5u32, Just(u32::MAX)], 1..6),
        value in prop_oneof![Just(1.00009f32), -1.0..1.0f32, -1e-6..1e-6f32],
        spike: bool,
    ) {
        let (cohort, calibration) = (Weights::of(weights.clone()), calibration(bound, fineness, featherweight, strict_mode));
        let encoding = Encoding::new(&PAIR, clip_norm, &calibration, cohort, 0).unwrap();
        let mut values = update([value; 3], if spike { 0.0 } else { value });
        values[3] = value;
        let mut sum = vec![0i64; encoding.words()];
        for (ring_index, &weight) in (0..).zip(&weights) {
            let words = encoding.encode(values.clone(), weight, &[], &rounding(ring_index)).unwrap().words;
            sum.iter_mut().zip(words).for_each(|(sum, word)| *sum += i64::from(word as i32));
        }
        let shape = encoding.shape();
        prop_assert!(sum[..(shape.elements + shape.limbs) as usize].iter().all(|&sum| i32::try_from(sum).is_ok()));
        let sum: Vec<_> = sum.into_iter().map(|sum| sum as u32).collect();
        let review = encoding.review_histograms(&sum[encoding.histogram_words()], cohort, 1);
        prop_assert!(!matches!(review, Review::Malformed(_)));
        match encoding.decode(sum, cohort, 1) {
            Verdict::Good(mean) => {
                // A featherweight beyond any real one can make a single step larger than the limit.
                let is_within = |mean: &f32| mean.abs() <= 1.001 || featherweight >= 8;
                prop_assert!(!mean.is_repaired && mean.values.iter().all(is_within));
            }
            verdict => prop_assert!(matches!(verdict, Verdict::Repeat(_))),
        }
    }
}

/// At a coarse scale a word is non-zero only where its offset is near a half. A coordinator that could tell where,
/// from the seed and an update of its own, would read the site's signs from the sum.
#[test]
fn where_a_site_rounds_up_cannot_be_told_from_its_seed() {
    let len = 100_000;
    let encoding = encoding(&[extent(len)], &Calibration::default(), Weights::of([1, 99]), 0);
    let rounded_up = |value: f32| {
        let words = encoding.encode(vec![value; len], 1, &[], &rounding(7)).unwrap().words;
        encoding.site_update(&words, 1).unwrap().into_iter().map(|value| value > 0.0).collect::<Vec<_>>()
    };
    let (victim, guess) = (rounded_up(7.6e-15), rounded_up(7.7e-15));
    let foreseen = victim.iter().zip(&guess).filter(|&(victim, guess)| victim & guess).count();
    let all = victim.into_iter().filter(|&is_up| is_up).count();
    assert!((800..1200).contains(&all) && foreseen < all / 20, "{foreseen} of {all}");
}

/// With plain rounding, only the heaviest site would have high words here, and their sum would be its update alone.
#[test]
fn the_sum_of_the_high_words_is_no_better_a_guess_at_one_site_than_the_whole_sum() {
    let (len, weights) = (50_000, [[600].as_slice(), &[100; 20]].concat());
    let encoding = encoding(&[extent(len)], &Calibration::default(), Weights::of(weights.clone()), 0);
    let signs = |site: usize| {
        (0..len).map(move |index| blake3::hash(&(index * 32 + site).to_le_bytes()).as_bytes()[0] & 1)
    };
    let update =
        |site| signs(site).map(|sign| if sign == 1 { 1.9e-9 } else { -1.9e-9 }).collect::<Vec<f32>>();
    let mut sum = vec![0; encoding.words()];
    for (site, &weight) in weights.iter().enumerate() {
        add_words(
            &mut sum,
            &encoding.encode(update(site), weight, &[], &rounding(site as u32)).unwrap().words,
        );
    }
    let cosine = |guess: Vec<f64>| {
        let dot: f64 =
            guess.iter().zip(update(0)).map(|(guess, value)| guess * f64::from(value.signum())).sum();
        dot / crate::world::norm(guess.into_iter()) / (len as f64).sqrt()
    };
    let high_words = sum[..len].iter().map(|&word| f64::from(word as i32)).collect();
    assert!(cosine(high_words) <= cosine(encoding.site_update(&sum, 1).unwrap()));
}
