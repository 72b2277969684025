//! The words themselves: test vectors, bad input, and what holds for any calibration.

use proptest::prelude::*;
use wardround_secagg::encoding::{
    Calibration, ClipNorm, EncodeError, Encoding, EncodingError, Extent, Format, Review, Terms, Verdict,
    Weights, ZeroModel,
};

use crate::accuracy::mixed;
use crate::alliance::{any_calibration, with_more_limbs};
use crate::world::{Dist, Size, Study, add_words, norm, rounding, tensor};

/// Two tensors, of which the second is packed.
fn pair(extra_words: usize) -> Terms {
    Terms { extra_words, small_model: 0, ..Terms::uniform([3, 6000], 1.0) }
}

fn update(small: [f32; 3], large: f32) -> Vec<f32> {
    small.into_iter().chain([large; 6000]).collect()
}

fn first_round(terms: &Terms, weights: impl IntoIterator<Item = u32>) -> Encoding {
    Encoding::new(terms, &Calibration::default(), Weights::of(weights)).unwrap()
}

/// The words of a site with no extra words, which trained on zeros.
fn words(encoding: &Encoding, update: Vec<f32>, weight: u32, seed: u32) -> Vec<u32> {
    encoding.encode(update, &ZeroModel, weight, &[], &rounding(seed)).unwrap().words
}

#[test]
fn the_test_vector_of_the_specification_holds() {
    let cohort = Weights::of([100, 300]);
    let encode = |encoding: &Encoding, site: u32| {
        let update =
            if site == 0 { update([0.5, -0.001, 0.0], 1e-4) } else { update([0.25, 0.002, 0.0], -2e-4) };
        encoding.encode(update, &ZeroModel, 100 + 200 * site, &[7 + site], &rounding(site)).unwrap().words
    };
    let uncalibrated = first_round(&pair(1), [100, 300]);
    let (first, mut sum) = (encode(&uncalibrated, 0), encode(&uncalibrated, 1));
    add_words(&mut sum, &first);
    let signed = |words: &[u32]| words.iter().map(|&word| word as i32).collect::<Vec<_>>();
    let tail: Vec<_> = first.iter().copied().enumerate().skip(6134).filter(|&(_, word)| word != 0).collect();
    let Verdict::Good(mean) = uncalibrated.decode(sum, cohort, 0) else { panic!("the sum was refused") };
    let calibrated = Encoding::new(&pair(1), &mean.next, cohort).unwrap();
    let again = encode(&calibrated, 0);
    let found = format!(
        "words: {}\nhigh: {:?}\nlow: {:?}\ncheck: {:?}\ntail: {tail:?}\nmean: {:?}\nextra: {:?}\nnext: {:?}\n\
         bounds: {:?}\nwords, calibrated: {}\nhigh, calibrated: {:?}\n",
        first.len(),
        signed(&first[..7]),
        signed(&first[6003..6006]),
        signed(&first[6006..6009]),
        &mean.values[..4],
        mean.extra,
        postcard::to_stdvec(&mean.next).unwrap(),
        [calibrated.outlier_bound(), calibrated.tensor_bounds()[1].norm],
        again.len(),
        signed(&again[..7]),
    );
    assert!(include_str!("../../../../../docs/encoding.md").contains(&found), "{found}");
}

#[test]
fn bad_input_is_refused() {
    let new = |limit, cohort| Encoding::new(&Terms::uniform([1], limit), &Calibration::default(), cohort);
    assert!(matches!(new(f64::NAN, Weights::of([1])), Err(EncodingError::Limit(_))));
    assert!(matches!(new(1.0, Weights::of([0, 0])), Err(EncodingError::Cohort(_))));

    let encoding = new(1.0, Weights::of([5])).unwrap();
    let encode =
        |update, weight, extra: &[u32]| encoding.encode(update, &ZeroModel, weight, extra, &rounding(0));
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
fn a_tensor_that_overflows_is_named_and_scaled_down_to_its_norm_or_its_largest_element() {
    let sent = |bound, update| {
        let calibration = any_calibration(95, None, vec![(bound, 0, Some(50))], 0, None);
        let encoding = Encoding::new(&pair(0), &calibration, Weights::of([1])).unwrap();
        let encoded = encoding.encode(update, &ZeroModel, 1, &[], &rounding(0)).unwrap();
        assert_eq!(encoded.clipped.tensors, [1]);
        encoding.site_update(&encoded.words, 1).unwrap()
    };
    let even = sent(91, update([0.1, 0.0, 0.0], 0.9));
    assert!((even[0] - 0.1).abs() < 1e-6 && (even[3] - 0.25).abs() < 1e-6);

    let mut spike = update([0.0; 3], 0.0);
    spike[3] = 0.05;
    assert!((sent(75, spike)[3] - 32.0 / 1024.0).abs() < 1e-6);
}

#[test]
fn an_update_is_encoded_in_its_own_buffer() {
    let encoding = first_round(&pair(9), [1]);
    let mut buffer = Vec::with_capacity(encoding.words());
    buffer.extend(update([0.1; 3], 0.1));
    let address = buffer.as_ptr().addr();
    let words = encoding.encode(buffer, &ZeroModel, 1, &[0; 9], &rounding(0)).unwrap().words;
    assert_eq!((words.as_ptr().addr(), words.len()), (address, encoding.words()));
}

#[test]
fn a_model_of_a_thousand_tensors_uploads_under_one_percent_more_beside_its_move_marks() {
    let terms = Terms { extra_words: 1032, ..Terms::uniform([[39_700; 500], [300; 500]].concat(), 1.0) };
    assert!(first_round(&terms, [1]).words() - terms.tensors.len() < 20_200_000);
    assert!(Encoding::most_words(&terms) >= 40_000_000);
}

#[test]
fn a_model_of_two_million_has_one_word() {
    assert!(first_round(&Terms::uniform([1_000_000, 1_000_000, 1000], 1.0), [100; 8]).words() < 2_020_000);
}

#[test]
fn the_verdict_does_not_depend_on_the_number_of_threads() {
    let tensors = [mixed(8).as_slice(), &[tensor(Dist::Laplace, 300_000, 1e-3)]].concat();
    let round = Study::new(8, &tensors, 1).sized(Size::Large).round();
    let on = |threads| {
        rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| round.decode())
    };
    assert_eq!(on(1), on(5));
}

proptest! {
    #[test]
    fn no_calibration_makes_an_honest_sum_wrap_or_an_honest_site_fail_an_inquest(
        (bound, tensor_bound) in (prop_oneof![60..=95u8, any::<u8>()], prop_oneof![60..=95u8, any::<u8>()]),
        (spread, fineness, median) in any::<(u8, Option<u8>, Option<(u8, u8)>)>(),
        unpacked_versions in prop_oneof![3 => Just(0), 1 => any::<u32>()],
        strict_mode in prop_oneof![2 => Just(None), 1 => any::<Option<u8>>()],
        clip_norm in prop_oneof![
            Just(ClipNorm::Outliers),
            Just(ClipNorm::None),
            Just(ClipNorm::MEDIAN),
            (1e-6..100f32).prop_map(ClipNorm::Fixed),
        ],
        weights in prop::collection::vec(prop_oneof![1..5u32, 1..1_000_000u32, Just(u32::MAX)], 1..20),
        limits in prop::array::uniform3(-3.0..3.0f32),
        format in prop::sample::select(vec![Format::Float32, Format::Bfloat16]),
        value in prop_oneof![Just(1.00009f32), -1.0..1.0f32, -1e-6..1e-6f32],
        spike: bool,
        more_limbs in any::<Option<[u8; 3]>>(),
    ) {
        let [default_limit, small, large] = limits.map(|exponent| 10f32.powf(exponent));
        let extent = |len, limit: f32, format| Extent { len, limit: limit.into(), format };
        let tensors = vec![extent(3, small, format), extent(6000, large, format), extent(2, 9.0, Format::Integer)];
        let terms = Terms { tensors, default_limit: default_limit.into(), clip_norm, ..pair(0) };
        let packings = vec![(tensor_bound, spread, fineness)];
        let calibration = any_calibration(bound, median, packings, unpacked_versions, strict_mode);
        let calibration = more_limbs.map_or(calibration.clone(), |more| with_more_limbs(&calibration, &more));
        let cohort = Weights::of(weights.clone());
        let encoding = Encoding::new(&terms, &calibration, cohort).unwrap();
        let mut values = update([value * small; 3], if spike { 0.0 } else { value * large });
        values[3] = value * large;
        values.extend([9.0; 2]);

        let mut sum = vec![0i64; encoding.words()];
        for (seed, &weight) in (0..).zip(&weights) {
            let words = words(&encoding, values.clone(), weight, seed);
            let found = norm(words[..values.len()].iter().map(|&word| f64::from(word as i32)));
            let most = *encoding.bounds(weight).of_row(16).end();
            prop_assert!(6.0 * found <= f64::from(most) || most == i32::MAX);
            sum.iter_mut().zip(words).for_each(|(sum, word)| *sum += i64::from(word as i32));
        }
        let shape = encoding.shape();
        prop_assert!(sum[..(shape.elements + shape.limbs) as usize].iter().all(|&sum| i32::try_from(sum).is_ok()));
        let sum: Vec<_> = sum.into_iter().map(|sum| sum as u32).collect();
        let review = encoding.review_histograms(&sum[encoding.histogram_words()], cohort, 1);
        prop_assert!(!matches!(review, Review::Malformed(_)));
        match encoding.decode(sum, cohort, 1) {
            Verdict::Good(mean) => prop_assert!(!mean.is_understated),
            verdict => prop_assert!(matches!(verdict, Verdict::Repeat(_))),
        }
    }
}

/// At a coarse scale a word is non-zero only where its offset is near a half. A coordinator that could tell where,
/// from the seed and an update of its own, would read the site's signs from the sum.
#[test]
fn where_a_site_rounds_up_cannot_be_told_from_its_seed() {
    let len = 100_000;
    let encoding = first_round(&Terms { small_model: 0, ..Terms::uniform([len], 1.0) }, [1, 99]);
    let rounded_up = |value: f32| {
        let words = words(&encoding, vec![value; len], 1, 7);
        encoding.site_update(&words, 1).unwrap().into_iter().map(|value| value > 0.0).collect::<Vec<_>>()
    };
    let (victim, guess) = (rounded_up(4.98e-10), rounded_up(5.04e-10));
    let foreseen = victim.iter().zip(&guess).filter(|&(victim, guess)| victim & guess).count();
    let all = victim.into_iter().filter(|&is_up| is_up).count();
    assert!((800..1200).contains(&all) && foreseen < all / 20, "{foreseen} of {all}");
}

/// With plain rounding, only the heaviest site would have high words here, and their sum would be its update alone.
#[test]
fn the_sum_of_the_high_words_is_no_better_a_guess_at_one_site_than_the_whole_sum() {
    let (len, weights) = (50_000, [[600].as_slice(), &[100; 20]].concat());
    let encoding = first_round(&Terms::uniform([len], 1.0), weights.clone());
    let signs = |site: usize| {
        (0..len).map(move |index| blake3::hash(&(index * 32 + site).to_le_bytes()).as_bytes()[0] & 1)
    };
    let update =
        |site| signs(site).map(|sign| if sign == 1 { 1.6e-6 } else { -1.6e-6 }).collect::<Vec<f32>>();
    let mut sum = vec![0; encoding.words()];
    for (site, &weight) in weights.iter().enumerate() {
        add_words(&mut sum, &words(&encoding, update(site), weight, site as u32));
    }
    let cosine = |guess: Vec<f64>| {
        let dot: f64 =
            guess.iter().zip(update(0)).map(|(guess, value)| guess * f64::from(value.signum())).sum();
        dot / norm(guess.into_iter()) / (len as f64).sqrt()
    };
    let high_words = sum[..len].iter().map(|&word| f64::from(word as i32)).collect();
    assert!(cosine(high_words) <= cosine(encoding.site_update(&sum, 1).unwrap()));
}
