//! Who passes, who fails, and how often a cheat is lucky.

use rand::prelude::*;

use super::projection::ELEMENT_ROWS;
use super::*;
use crate::{End, Masks, Secrets};

const CONTEXT: [u8; 32] = [9; 32];
const SHAPE: Shape = Shape { elements: 1000, limbs: 10, extra: 0, tensors: 2 };
const CLASS_WORD: usize = 1010;
const TOP_BIT: u32 = 1 << 31;

/// Every element is ±1000.
const NORM: f64 = 31_623.0;

fn bounds() -> Bounds {
    Bounds::for_norms(NORM, 32768.0 * 12f64.sqrt(), 3f64.sqrt())
}

fn honest_words(rng: &mut SmallRng) -> Vec<u32> {
    let mut words = vec![0; SHAPE.words()];
    words[..1010].fill_with(|| if rng.random() { 1000 } else { 1000u32.wrapping_neg() });
    (words[CLASS_WORD + 40], words[CLASS_WORD + 97 + 50]) = (1, 1);
    words
}

/// With blocks of 32 words, so that these few are scattered as a large model's are.
fn weak_projector(rng: &mut SmallRng) -> Projector {
    Projector { block: 32, ..Projector::new(&Challenge(rng.random()), SHAPE) }
}

fn passes(projector: &Projector, words: &[u32], rows: std::ops::Range<usize>) -> bool {
    let residue = projector.residue(projector.project(words), &Masks::default());
    rows.into_iter().all(|row| residue.rows()[row].cast_signed().unsigned_abs() <= bounds().of_row(row))
}

/// The share of 40,000 challenges that the tampered words pass in these rows.
fn luck(rows: std::ops::Range<usize>, tamper: impl Fn(&mut [u32])) -> f64 {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut words = honest_words(&mut rng);
    tamper(&mut words);
    let share =
        (0..40_000).filter(|_| passes(&weak_projector(&mut rng), &words, rows.clone())).count() as f64 / 4e4;
    println!("rows {rows:?}: {share}");
    share
}

/// The site at place 1 of three, whose neighbours are both counted.
struct Witness {
    claim: Claim,
    edges: Vec<Edge>,
}

fn secrets(place: u32) -> Secrets {
    Secrets::from_seed([place as u8; 32])
}

fn end(place: u32) -> End {
    End { place, key: secrets(place).mask_key() }
}

impl Witness {
    fn new(projector: &Projector, mut words: Vec<u32>) -> Self {
        let (own, neighbours) = (secrets(1), [end(0), end(2)]);
        let pairwise = own.pairwise_masks(&CONTEXT, 1, &neighbours.map(|end| (end.place, end.key))).unwrap();
        let open = own.own_masks(&CONTEXT, 1, SHAPE.vote_words().start);
        pairwise.and(open.clone()).apply(0, &mut words);
        let cancel = open.negated();
        let claim =
            Claim { residue: projector.residue(projector.project(&words), &cancel), bounds: bounds() };
        Self { claim, edges: neighbours.map(|other| own.edge(&CONTEXT, projector, 1, other).unwrap()).into() }
    }

    fn prove(&self) -> Option<Smallness> {
        Smallness::prove(&CONTEXT, &self.claim, &self.edges, &mut rand::rng())
    }

    fn is_shown_by(&self, proof: &Smallness) -> bool {
        let commitments: Vec<_> = self.edges.iter().map(Edge::commitments).collect();
        proof.holds(&CONTEXT, &self.claim, commitments.iter().zip([false, true]))
    }
}

#[test]
fn a_projection_is_linear_whether_or_not_its_words_are_scattered() {
    let mut rng = SmallRng::seed_from_u64(1);
    for elements in [0, 1000, 2 * BLOCK_WORDS as u32 + 12_345] {
        let shape = Shape { elements, ..SHAPE };
        let projector = Projector::new(&Challenge([1; 32]), shape);
        let [a, b]: [Vec<u32>; 2] = [(); 2].map(|()| (0..shape.words()).map(|_| rng.random()).collect());
        let sum: Vec<_> = a.iter().zip(&b).map(|(a, b)| a.wrapping_add(*b)).collect();
        assert_eq!(projector.project(&a) + projector.project(&b), projector.project(&sum));
    }
}

#[test]
fn an_error_in_any_one_word_shows() {
    let mut rng = SmallRng::seed_from_u64(2);
    let mut words = honest_words(&mut rng);
    for index in 0..words.len() {
        words[index] ^= TOP_BIT;
        assert!(!passes(&weak_projector(&mut rng), &words, 0..ROWS), "word {index}");
        words[index] ^= TOP_BIT;
    }
}

#[test]
fn honest_words_at_their_bound_always_pass() {
    assert_eq!(luck(0..ROWS, |_| ()), 1.0);
    assert_eq!(luck(0..ROWS, |words| words[..1000].fill(1000)), 1.0);
}

#[test]
fn a_flipped_top_bit_passes_each_row_half_the_time() {
    for rows in 1..=4 {
        let bound = 0.5f64.powi(rows);
        assert!((luck(0..rows as usize, |words| words[7] ^= TOP_BIT) / bound - 1.0).abs() < 0.06);
    }
}

#[test]
fn top_bits_in_two_blocks_cancel_once_in_twice_the_blocks_length() {
    let flip = |indices: &'static [usize]| {
        move |words: &mut [u32]| indices.iter().for_each(|&i| words[i] ^= TOP_BIT)
    };
    assert!((luck(ELEMENT_ROWS, flip(&[7, 39])) * 64.0 - 1.0).abs() < 0.12);
    assert!(luck(ELEMENT_ROWS, flip(&[0, 16, 32, 48])) * 64.0 < 1.12);
    assert_eq!(luck(ELEMENT_ROWS, flip(&[7, 8])), 0.0);
}

#[test]
fn a_tenfold_update_passes_each_row_three_times_in_five() {
    let boost = |words: &mut [u32]| words[..1000].iter_mut().for_each(|word| *word = word.wrapping_mul(10));
    assert!((luck(0..1, boost) / 0.604 - 1.0).abs() < 0.1);
    assert!((luck(0..4, boost) / 0.604f64.powi(4) - 1.0).abs() < 0.1);
    assert!(luck(ELEMENT_ROWS, boost) < 1e-3);
}

#[test]
fn a_second_vote_in_the_class_words_fails_the_exact_rows() {
    assert_eq!(luck(0..ROWS, |words| words[CLASS_WORD + 41] = 1), 0.0);
}

#[test]
fn a_proof_holds_for_its_own_claim_edges_and_binding_alone() {
    let mut rng = SmallRng::seed_from_u64(3);
    let (projector, words) = (weak_projector(&mut rng), honest_words(&mut rng));
    let mut witness = Witness::new(&projector, words.clone());
    let proof = witness.prove().unwrap();
    assert!(witness.is_shown_by(&proof));
    assert!(!witness.is_shown_by(&Smallness::default()));
    let commitments: Vec<_> = witness.edges.iter().map(Edge::commitments).collect();
    assert!(!proof.holds(&[0; 32], &witness.claim, commitments.iter().zip([false, true])));
    assert!(!proof.holds(&CONTEXT, &witness.claim, commitments.iter().zip([true, true])));
    for changed in [0, ROWS - 1] {
        let claim = witness.claim;
        witness.claim.residue = claim.residue + Projection::from_fn(|row| (row == changed).into());
        assert!(!witness.is_shown_by(&proof));
        witness.claim = claim;
    }
}

#[test]
fn a_damaged_proof_fails_without_a_panic() {
    let mut rng = SmallRng::seed_from_u64(6);
    let witness = Witness::new(&weak_projector(&mut rng), honest_words(&mut rng));
    let proof = witness.prove().unwrap();
    for turn in 0..150 {
        let mut damaged = proof.clone();
        let bytes = &mut damaged.ranges[turn % 12];
        let (len, at) = (bytes.len(), rng.random_range(0..bytes.len()));
        match turn % 5 {
            0 => bytes[at] ^= 1 << rng.random_range(0..8),
            1 => bytes[0] = rng.random_range(2..8),
            2 => bytes.truncate(1 + at / 64 * 32),
            3 => bytes[1 + (at - 1) / 32 * 32..][..32].fill(0),
            _ => (0..=at % 80).for_each(|_| bytes.extend_from_within(len - 64..len)),
        }
        assert!(!witness.is_shown_by(&damaged), "turn {turn}");
    }
}

#[test]
fn garbage_cannot_be_proved_small_and_a_proof_of_wider_bounds_is_no_use() {
    let mut rng = SmallRng::seed_from_u64(4);
    let (projector, mut words) = (weak_projector(&mut rng), honest_words(&mut rng));
    words[3] = 1 << 20;
    let mut witness = Witness::new(&projector, words);
    assert!(witness.prove().is_none());
    witness.claim.bounds = Bounds::for_norms(1e12, 1e12, 1e12);
    let proof = witness.prove().unwrap();
    assert!(witness.is_shown_by(&proof));
    witness.claim.bounds = bounds();
    assert!(!witness.is_shown_by(&proof));
}

#[test]
fn both_ends_and_whoever_sees_the_edge_opened_make_the_same_commitments() {
    let mut rng = SmallRng::seed_from_u64(5);
    let projector = weak_projector(&mut rng);
    let made = |projector, own, other| {
        secrets(own).edge(&CONTEXT, projector, own, end(other)).unwrap().commitments()
    };
    assert_eq!(made(&projector, 1, 2), made(&projector, 2, 1));
    let opening = secrets(2).open_edge(&CONTEXT, &end(1).key).unwrap();
    let opened = |ends| Edge::opened(&CONTEXT, &projector, ends, &opening).map(|edge| edge.commitments());
    assert_eq!(opened((end(2), end(1))), Some(made(&projector, 1, 2)));
    assert_eq!(opened((end(2), end(0))), None);
    assert_ne!(made(&projector, 1, 2), made(&weak_projector(&mut rng), 1, 2));
}
