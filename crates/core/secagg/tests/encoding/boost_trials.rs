//! Trials of rows that the inquest does not have, and the cost of one scale. They print the figures in
//! `journal/bug-hidden-boost.md`: `cargo test --workspace --test encoding boost_trials -- --ignored --nocapture`

use rand::prelude::*;
use wardround_secagg::Masks;
use wardround_secagg::encoding::{ClipNorm, Encoding};
use wardround_secagg::inquest::{Challenge, Projector, ROWS, Scope, Shape, UpdateCheck};

use crate::alliance::Alliance;
use crate::boosts::{aimed, one_large_tensor, passes, with_learned_bound, worths};
use crate::world::Dist::*;
use crate::world::Size::Small;
use crate::world::{Study, norm, tensor};

/// How much longer than allowed the length rows may say that words are.
const SLACK: f64 = 1.58;

#[test]
#[ignore = "a measurement"]
fn the_cost_of_one_scale() {
    for clip_norm in [ClipNorm::Outliers, ClipNorm::MEDIAN, ClipNorm::Fixed(5.0)] {
        let mut study = tenth_of_full_size();
        study.clip_norm = clip_norm;
        for saved in [study.save(), study.save(), study.save()] {
            let (words, aborts, error) = (saved.words_per_parameter, saved.aborts, saved.error);
            println!("{clip_norm:?}: {words:.2} words, {aborts} aborts, error {error:.1e}");
        }
    }
}

/// Each tensor's words are multiplied by what they are worth before they are projected.
#[test]
#[ignore = "a measurement"]
fn rows_that_weigh_each_tensor() {
    let encoding = with_learned_bound();
    [100, 1000, 10_000, 100_000].into_iter().for_each(|weight| weigh(&encoding, weight));
    let mut study = tenth_of_full_size();
    (0..2).for_each(|_| _ = study.save());
    let encoding = study.round().encoding;
    [100, 2500, 25_000, 120_000].into_iter().for_each(|weight| weigh(&encoding, weight));
}

/// The first site has one record, and adds so many high words to each of its low limbs.
#[test]
#[ignore = "a measurement"]
fn rows_over_the_low_limbs() {
    const STEPS_PER_WORD: u32 = 1 << 25;
    for heaviest in [100_000, 1_000_000, 10_000_000] {
        let weights = Vec::from_iter([1, heaviest].into_iter().chain([heaviest / 10; 98]));
        let mut alliance = Alliance::new(weights, Small, &[4000; 16]).with_clip_norm(ClipNorm::Fixed(0.2));
        let attempt = alliance.attempt(one_large_tensor());
        let (encoding, elements) = (&attempt.encoding, attempt.encoding.parameters());
        for added in [0, 1, 4, 56] {
            let mut words = attempt.uploads[0].1.words.clone();
            let limbs = &mut words[elements..2 * elements];
            limbs.iter_mut().for_each(|limb| *limb = limb.wrapping_add(added * STEPS_PER_WORD));
            let times = norm(encoding.site_update(&words, 1).unwrap().into_iter()) / 0.2;
            let (high, limbs) = words[..2 * elements].split_at(elements);
            let whole = high
                .iter()
                .zip(limbs)
                .map(|(high, limb)| high.wrapping_mul(STEPS_PER_WORD).wrapping_add(*limb));
            let [of_limbs, of_both] = [limbs, &Vec::from_iter(whole)].map(|words| measured(words).log2());
            let sampled = (0..100).filter(|&seed| passes_sampled_rows(limbs, STEPS_PER_WORD, seed)).count();
            println!(
                "beside {heaviest}, {times:.1} clips: dense rows measure 2^{of_limbs:.1} for the limbs and \
                 2^{of_both:.1} for both words; {sampled} of 100 pass sampled rows"
            );
        }
    }
}

fn tenth_of_full_size() -> Study {
    let tensors = [
        tensor(SparseRows, 1600 * 256, 1e-2),
        tensor(Laplace, 3 << 19, 1e-3),
        tensor(Normal, 17 << 10, 4e-3),
    ];
    Study::new(400, &tensors, 12)
}

/// Prints which boosts pass, in the 4,000 elements whose words are worth the most.
fn weigh(encoding: &Encoding, weight: u32) {
    let (worths, bound) = (worths(encoding, weight), encoding.outlier_bound());
    let (least, most) =
        (worths.iter().copied().fold(f64::MAX, f64::min), worths.iter().copied().fold(0.0, f64::max));
    let first = worths.iter().position(|&worth| worth == most).unwrap();
    let factors = Vec::from_iter(worths.iter().map(|worth| (worth / least) as u32));
    let allowed = bound / least + norm(factors.iter().map(|&factor| factor.into()));
    let (mut plain, mut weighed) = (Vec::new(), Vec::new());
    for times in [1.0, 2.1, 6.0, 20.0, 100.0] {
        let words = aimed(encoding, weight, first..first + 4000, times * bound);
        // A word can hold only so much.
        let times = (norm(encoding.site_update(&words, weight).unwrap().into_iter()) / bound).round();
        plain.extend(passes(encoding, &words, weight).then_some(times));
        let words =
            Vec::from_iter(words.iter().zip(&factors).map(|(word, &factor)| word.wrapping_mul(factor)));
        weighed.extend((measured(&words) <= SLACK * allowed).then_some(times));
    }
    let (elements, allowed) = (worths.len(), allowed.log2());
    println!(
        "{elements} values, weight {weight}: {plain:?} pass now, and {weighed:?} weighed, with a limit of 2^{allowed:.1}"
    );
}

/// The norm that the real length rows show for these words. Random words show 2^30.7.
fn measured(words: &[u32]) -> f64 {
    let shape = Shape { elements: words.len() as u32, limbs: 0, extra_words: 0, tensors: 0 };
    let scope = Scope { histograms: Default::default(), update: UpdateCheck::Length };
    let rows =
        Projector::new(&Challenge([1; 32]), shape).probe(scope).residue_of_words(words, &Masks::default());
    let rows = &rows.rows()[ROWS..];
    norm(rows.iter().map(|&row| f64::from(row as i32))) / (rows.len() as f64 / 2.0).sqrt()
}

/// Each of 26 rows has 100 limbs with random signs. Its range is six deviations, and just under half of the ring.
fn passes_sampled_rows(limbs: &[u32], steps_per_word: u32, seed: u64) -> bool {
    let mut rng = SmallRng::seed_from_u64(seed);
    let mut term = || limbs.choose(&mut rng).unwrap().wrapping_mul(if rng.random() { 1 } else { u32::MAX });
    let mut row = || (0..100).map(|_| term()).fold(0, u32::wrapping_add) as i32;
    (0..26).all(|_| row().unsigned_abs() <= 30 * steps_per_word)
}
