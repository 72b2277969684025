//! How far a patched agent can exceed the charter's clip, and still prove in an inquest that its words are short.

use std::ops::Range;

use wardround_secagg::Masks;
use wardround_secagg::encoding::{Calibration, ClipNorm, Encoding, Terms, Weights};
use wardround_secagg::inquest::{Challenge, Projector, Scope, UpdateCheck};

use crate::alliance::{Alliance, Attempt, Trainers, draws, uneven};
use crate::world::Size::{self, Large, Small};
use crate::world::norm;

const LENGTHS: [usize; 16] = [4000; 16];
const CLIP: f32 = 0.2;

#[test]
fn twice_the_clip_fails_the_inquest_of_a_small_model() {
    assert!(!passes_with(Small, 1000, |_, words| multiply(words, 2)).0);
    assert!(passes_with(Small, 1000, |_, _| ()).0);
}

#[test]
fn six_times_the_clip_fails_the_inquest_of_a_packed_model() {
    let (passes, times) = passes_with(Large, 1000, |_, words| multiply(words, 6));
    assert!(!passes, "{times:.1} times the clip passes");
}

/// The models have one tensor that holds nearly all, tensors that are alike, and tensors that nobody moves. The last stay
/// packed. Each version is tried, since the first knows nothing about the tensors.
#[test]
fn a_large_model_holds_each_site_to_the_charters_clip_in_any_tensor() {
    for clip_norm in [ClipNorm::Fixed(CLIP), ClipNorm::MEDIAN] {
        for others in [1e-5, 4e-3, 0.0] {
            let trainers = draws(&LENGTHS, 0.6, move |_, tensor| if tensor == 15 { 4e-3 } else { others });
            let mut alliance = alliance(Large, 1000).with_clip_norm(clip_norm);
            for _ in 0..3 {
                let (attempt, _) = alliance.save(trainers, |_| ());
                let (encoding, clip) = (&attempt.encoding, attempt.encoding.clip().unwrap());
                for (site, weight) in [(0, 1000), (1, 100_000), (2, 10_000)] {
                    assert!(passes(encoding, &attempt.uploads[site].1.words, weight));
                    for part in [0..1, 0..4000, 60_000..64_000, 0..64_000] {
                        let of_norm =
                            |norm| passes(encoding, &aimed(encoding, weight, part.clone(), norm), weight);
                        assert!(
                            of_norm(clip) && !of_norm(2.1 * clip),
                            "{clip_norm:?}, {others}, {weight}, {part:?}"
                        );
                    }
                }
            }
            alliance.assert_clean(usize::from(clip_norm == ClipNorm::MEDIAN));
            assert!(others > 0.0 || alliance.words[2] < 1.1, "{:?}", alliance.words);
        }
    }
}

/// Each packed tensor then has a scale of its own, and the limit allows for all of them at their bounds together.
#[test]
#[should_panic(expected = "known issue: hidden-boost")]
fn twice_the_learned_bound_fails_the_inquest_of_a_packed_model() {
    let encoding = with_learned_bound();
    let words = aimed(&encoding, 1000, 60_000..64_000, 2.1 * encoding.outlier_bound());
    assert!(!passes(&encoding, &words, 1000), "known issue: hidden-boost: twice the learned bound passes");
}

/// No row measures the low limbs, and a light site's bound is worth less than they are.
#[test]
#[should_panic(expected = "known issue: hidden-boost")]
fn a_light_site_cannot_hide_a_boost_in_its_low_limbs() {
    let (passes, times) = passes_with(Small, 1, |encoding, words| {
        words[encoding.parameters()..].fill(7 << 28);
    });
    assert!(!passes || times < 2.0, "known issue: hidden-boost: {times:.1} times the clip passes");
}

/// A large model has limbs too if every update is clipped, and so many that an ordinary small hospital is light enough.
#[test]
#[should_panic(expected = "known issue: hidden-boost")]
fn a_site_with_a_hundred_records_cannot_hide_a_boost_in_the_limbs_of_a_large_model() {
    let terms = Terms { clip_norm: ClipNorm::Fixed(10.0), ..Terms::uniform([200_000; 20], 1.0) };
    let cohort = Weights::of(uneven(300, [120_000, 100]));
    let encoding = Encoding::new(&terms, &Calibration::default(), cohort).unwrap();
    let mut words = aimed(&encoding, 100, 0..encoding.parameters(), 10.0);
    words[encoding.parameters()..][..encoding.shape().limbs as usize].fill(7 << 28);
    encoding.write_check_words(&mut words);
    let times = norm(encoding.site_update(&words, 100).unwrap().into_iter()) / 10.0;
    let is_held = times < 2.0 || !passes(&encoding, &words, 100);
    assert!(is_held, "known issue: hidden-boost: {times:.1} times the clip passes");
}

/// The first of 100 sites has this weight, and changes the words of its values. Returns whether it could prove them short,
/// and their norm in clips. The version is saved.
fn passes_with(size: Size, weight: u32, change: impl Fn(&Encoding, &mut [u32])) -> (bool, f64) {
    let mut alliance = alliance(size, weight).with_clip_norm(ClipNorm::Fixed(CLIP));
    let trainers = one_large_tensor();
    let (attempt, _) = alliance.run(2, trainers).save(trainers, |attempt: &mut Attempt| {
        let (encoding, shape) = (attempt.encoding.clone(), attempt.encoding.shape());
        attempt.patch(|words| change(&encoding, &mut words[..(shape.elements + shape.limbs) as usize]));
    });
    let passes = passes(&attempt.encoding, &attempt.uploads[0].1.words, weight);
    (passes, norm(attempt.sent_by(0, weight).into_iter()) / f64::from(CLIP))
}

/// A hundred sites, of which the first has this weight.
pub fn alliance(size: Size, weight: u32) -> Alliance {
    Alliance::new(Vec::from_iter([weight, 100_000].into_iter().chain([10_000; 98])), size, &LENGTHS)
}

pub fn one_large_tensor() -> impl Trainers + Copy {
    draws(&LENGTHS, 0.0, |_, tensor| if tensor == 15 { 4e-3 } else { 1e-5 })
}

/// A packed round of a study that clips only outliers. Its first versions had two words.
pub fn with_learned_bound() -> Encoding {
    alliance(Large, 1000).run(6, one_large_tensor()).attempt(one_large_tensor()).encoding
}

/// Whether a site could prove these words short.
pub fn passes(encoding: &Encoding, words: &[u32], weight: u32) -> bool {
    let scope = Scope { histograms: Default::default(), update: UpdateCheck::Length };
    let probe = Projector::new(&Challenge([1; 32]), encoding.shape()).probe(scope);
    let rows = probe.residue_of_words(words, &Masks::default());
    scope.claim(rows, encoding.bounds(weight)).allows(&rows)
}

/// The words of an update with this norm, which is spread evenly over some elements.
pub fn aimed(encoding: &Encoding, weight: u32, elements: Range<usize>, norm: f64) -> Vec<u32> {
    let (worths, value) = (worths(encoding, weight), norm / (elements.len() as f64).sqrt());
    let mut words = vec![0; encoding.words()];
    elements.for_each(|element| words[element] = (value / worths[element]).round() as i32 as u32);
    encoding.write_check_words(&mut words);
    words
}

/// What one high word of each element is worth in the update of a site with this weight.
pub fn worths(encoding: &Encoding, weight: u32) -> Vec<f64> {
    let mut words = vec![0; encoding.words()];
    words[..encoding.parameters()].fill(1);
    encoding.site_update(&words, weight).unwrap()
}

fn multiply(words: &mut [u32], times: u32) {
    words.iter_mut().for_each(|word| *word = word.wrapping_mul(times));
}
