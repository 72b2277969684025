//! How far a patched agent can exceed the charter's clip, and still prove in an inquest that its words are short.

use wardround_secagg::Masks;
use wardround_secagg::encoding::{ClipNorm, Encoding};
use wardround_secagg::inquest::{Challenge, Projector, Scope, UpdateCheck};

use crate::alliance::{Alliance, Attempt, draws};
use crate::world::Size::{self, Large, Small};
use crate::world::norm;

const LENGTHS: [usize; 16] = [4000; 16];
const CLIP: f32 = 0.2;

#[test]
fn twice_the_clip_fails_the_inquest_of_a_small_model() {
    assert!(!passes_with(Small, 1000, |_, words| multiply(words, 2)).0);
    assert!(passes_with(Small, 1000, |_, _| ()).0);
}

/// Each packed tensor has a scale of its own, and the limit allows for all of them at their bounds together.
#[test]
#[should_panic(expected = "known issue: hidden-boost")]
fn six_times_the_clip_fails_the_inquest_of_a_packed_model() {
    let (passes, times) = passes_with(Large, 1000, |_, words| multiply(words, 6));
    assert!(!passes, "known issue: hidden-boost: {times:.1} times the clip passes");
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

/// The first of 100 sites has this weight, and changes the words of its values. Returns whether it could prove them short,
/// and their norm in clips. The version is saved.
fn passes_with(size: Size, weight: u32, change: impl Fn(&Encoding, &mut [u32])) -> (bool, f64) {
    let weights = Vec::from_iter([weight, 100_000].into_iter().chain([10_000; 98]));
    let mut alliance = Alliance::new(weights, size, &LENGTHS).with_clip_norm(ClipNorm::Fixed(CLIP));
    let trainers = draws(&LENGTHS, 0.0, |_, tensor| if tensor == 15 { 4e-3 } else { 1e-5 });
    let (attempt, _) = alliance.run(2, trainers).save(trainers, |attempt: &mut Attempt| {
        let (encoding, shape) = (attempt.encoding.clone(), attempt.encoding.shape());
        attempt.patch(|words| change(&encoding, &mut words[..(shape.elements + shape.limbs) as usize]));
    });
    let scope = Scope { histograms: Default::default(), update: UpdateCheck::Length };
    let probe = Projector::new(&Challenge([1; 32]), attempt.encoding.shape()).probe(scope);
    let rows = probe.residue_of_words(&attempt.uploads[0].1.words, &Masks::default());
    let passes = scope.claim(rows, attempt.encoding.bounds(weight)).allows(&rows);
    (passes, norm(attempt.sent_by(0, weight).into_iter()) / f64::from(CLIP))
}

fn multiply(words: &mut [u32], times: u32) {
    words.iter_mut().for_each(|word| *word = word.wrapping_mul(times));
}
