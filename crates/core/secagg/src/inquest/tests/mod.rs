//! Who passes, who fails, and how often a cheat is lucky.

mod length;

use rand::prelude::*;

use super::projection::{CHECK_ROWS, ELEMENT_ROWS, HISTOGRAM_ROWS};
use super::*;
use crate::checks::CHECK_WORDS;
use crate::histogram_rows::{CELLS, ROW_WORDS};
use crate::{End, Masks, RingIndex, Secrets};

const CONTEXT: [u8; 32] = [9; 32];
const SHAPE: Shape = Shape { elements: 1000, limbs: 10, extra_words: 0, tensors: 1 };
const FIRST_ROW: usize = 1010 + CHECK_WORDS;
/// The word that the honest site sets in its first histogram row.
const HISTOGRAM: usize = FIRST_ROW + 40;
const TOP_BIT: u32 = 1 << 31;

/// Every element is ±1000.
const NORM: f64 = 31_623.0;

/// All of each histogram row, and the first one's cells above the honest report's.
fn scope() -> Scope {
    let rows =
        [HistogramRow::new(0, 0..CELLS), HistogramRow::new(1, 0..CELLS), HistogramRow::new(0, 21..CELLS)];
    Scope { histograms: HistogramRows::first_of(rows), update: UpdateCheck::Length }
}

fn bounds() -> Bounds {
    Bounds::for_norm(NORM)
}

fn honest_words(rng: &mut SmallRng) -> Vec<u32> {
    let mut words = vec![0; FIRST_ROW + 2 * ROW_WORDS];
    words[..1010].fill_with(|| if rng.random() { 1000 } else { 1000u32.wrapping_neg() });
    (words[HISTOGRAM], words[FIRST_ROW + ROW_WORDS + 50]) = (1, 1);
    mend_check_words(&mut words);
    words
}

fn mend_check_words(words: &mut [u32]) {
    for check in 1010..FIRST_ROW {
        let lane = (check % CHECK_WORDS..1010).step_by(CHECK_WORDS);
        words[check] = lane.fold(0, |total: u32, index| total.wrapping_sub(words[index]));
    }
}

/// With blocks of 32 words, so that these few are scattered as a large model's are.
fn weak_probe(rng: &mut SmallRng) -> Probe {
    Projector { block: 32, ..Projector::new(&Challenge(rng.random()), SHAPE) }.probe(scope())
}

/// The first `count` element rows.
fn element_rows(count: usize) -> std::ops::Range<usize> {
    ELEMENT_ROWS.start..ELEMENT_ROWS.start + count
}

fn passes(probe: &Probe, words: &[u32], rows: std::ops::Range<usize>) -> bool {
    let residue = probe.residue_of_words(words, &Masks::default());
    rows.into_iter().all(|row| bounds().of_row(row).contains(&residue.rows()[row].cast_signed()))
}

/// The share of 40,000 challenges that the tampered words pass in these rows.
fn luck(rows: std::ops::Range<usize>, tamper: impl Fn(&mut [u32])) -> f64 {
    let mut rng = SmallRng::seed_from_u64(1);
    let mut words = honest_words(&mut rng);
    tamper(&mut words);
    let share =
        (0..40_000).filter(|_| passes(&weak_probe(&mut rng), &words, rows.clone())).count() as f64 / 4e4;
    println!("rows {rows:?}: {share}");
    share
}

/// The site at place 1 of three, whose neighbours are both counted.
struct Witness {
    claim: Claim,
    edges: Vec<Edge>,
}

fn secrets(ring_index: u32) -> Secrets {
    Secrets::from_seed([ring_index as u8; 32])
}

fn end(ring_index: u32) -> End {
    End { ring_index: RingIndex(ring_index), key: secrets(ring_index).mask_key() }
}

impl Witness {
    fn new(probe: &Probe, mut words: Vec<u32>) -> Self {
        let (own, neighbours) = (secrets(1), [end(0), end(2)]);
        let pairwise = own
            .pairwise_masks(&CONTEXT, RingIndex(1), &neighbours.map(|end| (end.ring_index, end.key)))
            .unwrap();
        let open = own.own_masks(&CONTEXT, RingIndex(1), SHAPE.histogram_words().start);
        pairwise.and(open.clone()).apply(0, &mut words);
        let cancel = open.negated();
        let residue = probe.residue(&probe.projector.project(&words), &cancel);
        assert_eq!(residue, probe.residue_of_words(&words, &cancel));
        let claim = probe.scope.claim(residue, bounds());
        Self {
            claim,
            edges: neighbours.map(|other| own.edge(&CONTEXT, probe, RingIndex(1), other).unwrap()).into(),
        }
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
        let rows = |words| projector.probe(scope()).residue(&projector.project(words), &Masks::default());
        assert_eq!(rows(&a) + rows(&b), rows(&sum));
    }
}

#[test]
fn an_error_in_any_one_word_of_the_update_shows() {
    let mut rng = SmallRng::seed_from_u64(2);
    let mut words = honest_words(&mut rng);
    for index in 0..FIRST_ROW {
        words[index] ^= TOP_BIT;
        assert!(!passes(&weak_probe(&mut rng), &words, 0..ROWS), "word {index}");
        words[index] ^= TOP_BIT;
    }
}

#[test]
fn honest_words_at_their_bound_always_pass() {
    assert_eq!(luck(0..ROWS, |_| ()), 1.0);
    let all_alike = |words: &mut [u32]| {
        words[..1000].fill(1000);
        mend_check_words(words);
    };
    assert_eq!(luck(0..ROWS, all_alike), 1.0);
}

#[test]
fn a_flipped_top_bit_passes_each_row_half_the_time() {
    for rows in 1..=4 {
        let bound = 0.5f64.powi(rows);
        assert!((luck(element_rows(rows as usize), |words| words[7] ^= TOP_BIT) / bound - 1.0).abs() < 0.06);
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
fn a_word_that_is_off_by_one_fails_the_check_rows() {
    assert_eq!(luck(CHECK_ROWS, |words| words[7] += 1), 0.0);
}

#[test]
fn a_second_histogram_a_negative_one_and_other_sites_histograms_moved_upwards_always_fail() {
    assert_eq!(luck(HISTOGRAM_ROWS, |words| words[HISTOGRAM + 1] = 1), 0.0);
    assert_eq!(luck(HISTOGRAM_ROWS, |words| words[HISTOGRAM] = u32::MAX), 0.0);
    assert_eq!(
        luck(HISTOGRAM_ROWS, |words| (words[HISTOGRAM], words[HISTOGRAM + 20], words[HISTOGRAM + 30]) =
            (u32::MAX, 1, 1)),
        0.0
    );
}

#[test]
fn an_inquest_on_histograms_alone_ignores_the_update_and_refuses_a_forged_row() {
    let mut rng = SmallRng::seed_from_u64(7);
    let (probe, mut words) = (weak_probe(&mut rng), honest_words(&mut rng));
    let probe = probe.projector.probe(Scope { update: UpdateCheck::None, ..scope() });
    words[3] = 1 << 20;
    let mut witness = Witness::new(&probe, words.clone());
    let proof = witness.prove().unwrap();
    assert!(witness.is_shown_by(&proof));
    witness.claim.bounds = Some(bounds());
    assert!(!witness.is_shown_by(&proof));
    words[HISTOGRAM + 1] = 1;
    assert!(Witness::new(&probe, words).prove().is_none());
}

#[test]
fn a_proof_holds_for_its_own_claim_edges_and_binding_alone() {
    let mut rng = SmallRng::seed_from_u64(3);
    let (probe, words) = (weak_probe(&mut rng), honest_words(&mut rng));
    let mut witness = Witness::new(&probe, words.clone());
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
    let witness = Witness::new(&weak_probe(&mut rng), honest_words(&mut rng));
    let proof = witness.prove().unwrap();
    for turn in 0..150 {
        let mut damaged = proof.clone();
        let mut ranges = Vec::from_iter(proof.ranges.iter().map(<[u8]>::to_vec));
        let bytes = &mut ranges[turn % 12];
        let (len, at) = (bytes.len(), rng.random_range(0..bytes.len()));
        match turn % 5 {
            0 => bytes[at] ^= 1 << rng.random_range(0..8),
            1 => bytes[0] = rng.random_range(2..8),
            2 => bytes.truncate(1 + at / 64 * 32),
            3 => bytes[1 + (at - 1) / 32 * 32..][..32].fill(0),
            _ => (0..=at % 80).for_each(|_| bytes.extend_from_within(len - 64..len)),
        }
        damaged.ranges = ranges.into_iter().collect();
        assert!(!witness.is_shown_by(&damaged), "turn {turn}");
    }
}

#[test]
fn garbage_cannot_be_proved_small_and_a_proof_of_wider_bounds_is_no_use() {
    let mut rng = SmallRng::seed_from_u64(4);
    let (probe, mut words) = (weak_probe(&mut rng), honest_words(&mut rng));
    words[3] = 1 << 20;
    mend_check_words(&mut words);
    let mut witness = Witness::new(&probe, words);
    assert!(witness.prove().is_none());
    witness.claim.bounds = Some(Bounds::for_norm(1e12));
    let proof = witness.prove().unwrap();
    assert!(witness.is_shown_by(&proof));
    witness.claim.bounds = Some(bounds());
    assert!(!witness.is_shown_by(&proof));
}

#[test]
fn both_ends_and_whoever_sees_the_edge_opened_make_the_same_commitments() {
    let mut rng = SmallRng::seed_from_u64(5);
    let probe = weak_probe(&mut rng);
    let made = |probe, own, other| {
        secrets(own).edge(&CONTEXT, probe, RingIndex(own), end(other)).unwrap().commitments()
    };
    assert_eq!(made(&probe, 1, 2), made(&probe, 2, 1));
    let opening = secrets(2).open_edge(&CONTEXT, &end(1).key).unwrap();
    let opened = |ends| Edge::opened(&CONTEXT, &probe, ends, &opening).map(|edge| edge.commitments());
    assert_eq!(opened((end(2), end(1))), Some(made(&probe, 1, 2)));
    assert_eq!(opened((end(2), end(0))), None);
    assert_ne!(made(&probe, 1, 2), made(&weak_probe(&mut rng), 1, 2));
}
