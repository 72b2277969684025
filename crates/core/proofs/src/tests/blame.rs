//! A spoiled sum has a culprit, and it is never an honest site.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};

use super::round::*;
use crate::*;

/// Three rows and a size report, in words that cannot wrap.
fn safe_round(word_bits: u8) -> Round {
    Round::honest(reported(&[run(300, word_bits, 2)], &[0, 1 << 26]), |site| values(300, 100, site.into()))
}

/// The sites' answers about the row that the sum check names.
pub struct Hearing<'a> {
    round: &'a Round,
    question: Question,
    neighbours: BTreeMap<u32, BTreeSet<u32>>,
    answers: BTreeMap<u32, Judged>,
}

impl<'a> Hearing<'a> {
    pub fn new(round: &'a Round, words: Vec<i64>) -> Self {
        let Err(SumError::Spoiled { row }) = round.check(words) else { panic!("the sum is not spoiled") };
        Self::on(round, row)
    }

    fn on(round: &'a Round, row: usize) -> Self {
        let question = Question::new(round.layout(), CONTEXT, row).unwrap().on(round.side);
        let of = |site: u32| {
            let is_neighbour =
                |&other: &u32| other != site && are_neighbours(site.min(other), site.max(other));
            (site, round.counted().into_iter().filter(is_neighbour).collect())
        };
        let neighbours = round.counted().into_iter().map(of).collect();
        Self { round, question, neighbours, answers: BTreeMap::new() }
    }

    fn case(&self, site: u32) -> Case<'_> {
        let (row, sent) = (self.question.row(), &self.round.sent[&site]);
        Case {
            statement: &self.round.statement,
            ring_index: site,
            commitments: &sent.proven.commitments,
            words: &sent.words[row.first_value as usize..][..row.len],
            opened: self.question.opened_masks(&self.round.opened(site), &mask_words).unwrap(),
            counted_neighbours: &self.neighbours[&site],
        }
    }

    fn honest_answer(&self, case: &Case) -> Result<Answer, NoAnswer> {
        let site = case.ring_index;
        self.question.answer(case, &seeds(site).on(self.round.side), &mask_words, &mut rng(1))
    }

    /// The site's best answer. Each of `shifts` pretends that the site's mask with that neighbour adds so much more to the
    /// row's first word.
    fn answer(&mut self, site: u32, shifts: &[(u32, i64)]) {
        let shifted = |seed: &Seed, row: &Row, words: &mut [u64]| {
            mask_words(seed, row, words);
            for &(other, by) in shifts.iter().filter(|(other, _)| *seed == pair_seed(site, *other)) {
                words[0] = words[0].wrapping_add_signed(if site < other { by } else { -by });
            }
        };
        let answer = self
            .question
            .unchecked_answer(&self.case(site), &seeds(site).on(self.round.side), &shifted, &mut rng(1))
            .unwrap();
        let judged = self.question.judge(&self.case(site), &answer.bytes).unwrap();
        self.answers.insert(site, judged);
    }

    pub fn all_answer_but(&mut self, others: &[u32]) {
        self.round.sent.keys().filter(|site| !others.contains(site)).for_each(|&site| self.answer(site, &[]));
    }

    pub fn false_answers(&self) -> Vec<u32> {
        self.answers.iter().filter(|(_, judged)| judged.edges().is_none()).map(|(&site, _)| site).collect()
    }

    /// The edges of true answers that are not what their seeds make, each by its signer and then its other end.
    fn false_edges(&self) -> Vec<(u32, u32)> {
        let edges = self.answers.iter().flat_map(|(&site, judged)| {
            let edges = self.neighbours[&site].iter().zip(judged.edges().unwrap_or_default());
            edges.map(move |(&other, edge)| (site, other, edge))
        });
        let truth = |site, other| self.question.true_edge(&pair_seed(site, other), &mask_words);
        edges
            .filter(|&(site, other, edge)| *edge != truth(site, other))
            .map(|edge| (edge.0, edge.1))
            .collect()
    }

    fn edges(&self, site: u32) -> Vec<Edge> {
        self.question.edges(&seeds(site), &self.neighbours[&site], &mask_words).unwrap()
    }
}

#[test]
fn a_site_whose_words_differ_from_its_commitments_is_convicted_by_its_answer() {
    let attacks: [fn(&mut Round); 5] = [
        |round| round.change_word(3, 299, 1),
        |round| round.change_word(3, 0, -1 << (round.layout().row(0).word_bits - 1)),
        // A hidden boost.
        |round| (0..300).for_each(|index| round.change_word(3, index, 99 * round.sent[&3].plain[index])),
        // A report other than the proven one.
        |round| [(300, 1), (301, -1)].into_iter().for_each(|(index, by)| round.change_word(3, index, by)),
        // True words under a false blinding.
        |round| round.send(3, vec![1; 300], &seeds(3).with_pair_mask(4, [9; 16])),
    ];
    for honest in [16, 64].map(safe_round) {
        for attack in attacks {
            let mut round = honest.clone();
            attack(&mut round);
            let mut hearing = Hearing::new(&round, round.unmasked());
            assert_eq!(hearing.honest_answer(&hearing.case(3)), Err(NoAnswer::WordsDiffer));
            hearing.all_answer_but(&[]);
            assert_eq!((hearing.false_answers(), hearing.false_edges()), (vec![3], vec![]));
        }
    }
}

#[test]
fn a_flipped_bit_in_a_node_blames_no_site() {
    for word_bits in [16, 37, 64] {
        let round = safe_round(word_bits);
        for (index, bit) in [(0, 0), (299, word_bits - 1), (301, 5)] {
            let mut words = round.unmasked();
            words[index] ^= 1 << bit;
            let mut hearing = Hearing::new(&round, words);
            for site in round.counted() {
                let answer = hearing.honest_answer(&hearing.case(site)).unwrap();
                assert_eq!(answer.bytes.len(), hearing.question.answer_bytes(answer.edges.len()));
                let judged = hearing.question.judge(&hearing.case(site), &answer.bytes).unwrap();
                hearing.answers.insert(site, judged);
            }
            assert_eq!((hearing.false_answers(), hearing.false_edges()), (vec![], vec![]));
        }
    }
}

#[test]
fn an_error_can_be_hidden_only_in_a_false_edge() {
    let mut round = safe_round(16);
    round.change_word(3, 0, 7);
    for other in [2, 4] {
        let mut hearing = Hearing::new(&round, round.unmasked());
        hearing.answer(3, &[(other, 7)]);
        hearing.all_answer_but(&[3]);
        assert_eq!((hearing.false_answers(), hearing.false_edges()), (vec![], vec![(3, other)]));
    }
}

#[test]
fn a_site_makes_the_edges_of_its_answer_without_its_upload_and_others_for_another_row() {
    let round = safe_round(16);
    let [one, other] = [0, 1].map(|row| Hearing::on(&round, row));
    assert_eq!(one.edges(0), one.honest_answer(&one.case(0)).unwrap().edges);
    assert_eq!(one.edges(0)[0], one.edges(1)[0]);
    assert_ne!(one.edges(0)[0], other.edges(1)[0]);
}

/// No proof checks the edges of a site that cannot answer, and a coordinator chooses the width. A wrong one would convict it.
#[test]
fn the_edges_that_a_site_signs_without_an_answer_are_true_at_every_width() {
    let seed = [9; 16];
    let extreme = |_: &Seed, row: &Row, words: &mut [u64]| {
        let top = 1u64 << (row.word_bits - 1);
        words
            .iter_mut()
            .zip([top, top - 1, u64::MAX, top >> 1].into_iter().cycle())
            .for_each(|(it, word)| *it = word);
    };
    for (values, word_bits) in
        [100, 20_000].into_iter().flat_map(|values| (1..=64).map(move |bits| (values, bits)))
    {
        let question =
            Question::new(&Layout::new(&[vec![run(values, word_bits, 1)]], 0).unwrap(), CONTEXT, 0).unwrap();
        for words in [&mask_words as MaskWords, &extreme] {
            let signed = question.edges(&Seeds::new(CONTEXT, 0).with_pair_mask(1, seed), &[1].into(), words);
            assert_eq!(
                signed,
                Some(vec![question.true_edge(&seed, words)]),
                "{values} values of {word_bits} bits"
            );
        }
    }
}

#[test]
fn a_lying_coordinator_cannot_turn_an_honest_answer_into_evidence() {
    let round = safe_round(16);
    let (hearing, other_row) = (Hearing::on(&round, 0), Hearing::on(&round, 1));
    let (case, other) = (hearing.case(3), hearing.case(2));
    let answer = hearing.honest_answer(&case).unwrap().bytes;
    let (fewer, tighter) = (BTreeSet::from([1, 2]), reported(&[run(300, 16, 2)], &[0, 1]));
    for (lie, refusal) in [
        (Case { opened: other.opened, ..case }, NoAnswer::FalseOpenedMasks),
        (Case { counted_neighbours: &fewer, ..case }, NoAnswer::FalseOpenedMasks),
        (Case { words: other.words, ..case }, NoAnswer::WordsDiffer),
        (Case { commitments: other.commitments, ..case }, NoAnswer::WordsDiffer),
        (Case { words: &[], ..case }, NoAnswer::OtherUpload),
        (Case { commitments: &[], ..case }, NoAnswer::OtherUpload),
        (Case { ring_index: 2, ..case }, NoAnswer::OtherUpload),
    ] {
        assert_eq!(hearing.question.judge(&lie, &answer), Err(NotEvidence));
        assert_eq!(hearing.honest_answer(&lie), Err(refusal));
    }
    assert_eq!(hearing.question.judge(&Case { statement: &tighter, ..case }, &answer), Err(NotEvidence));
    assert_eq!(other_row.question.judge(&case, &answer), Err(NotEvidence));
    assert_eq!(Question::new(round.layout(), [2; 32], 0).unwrap().judge(&case, &answer), Err(NotEvidence));
    assert_eq!(Question::new(round.layout(), CONTEXT, 4), None);
}

/// Site 0 has zeros, and site 1 has a value of the whole bound.
#[test]
fn a_row_is_answered_for_only_if_its_words_hold_the_public_bound_whether_or_not_the_values_fit() {
    for (bound, refusal) in [(127, None), (128, Some(NoAnswer::NarrowWords))] {
        let statement = public(&[run(1, 8, 3)], (3 * bound as u128).pow(2));
        let round = Round::honest(statement, |site| vec![if site == 1 { bound } else { 0 }]);
        let hearing = Hearing::on(&round, 0);
        for case in [0, 1].map(|site| hearing.case(site)) {
            assert_eq!(hearing.honest_answer(&case).err(), refusal);
            // Nothing that a site could sign about such a row convicts it.
            let bluff = hearing.question.judge(&case, &hearing.question.digest(&case));
            assert_eq!(bluff.is_err(), refusal.is_some());
        }
    }
}

#[test]
fn colluders_who_relay_an_error_end_with_a_false_answer_or_an_edge_that_its_other_end_denies() {
    let honest = safe_round(16);
    for seed in 0..40 {
        let (mut round, mut dice) = (honest.clone(), rng(seed));
        let mut sites = Vec::from_iter(round.counted());
        sites.shuffle(&mut dice);
        let cheats = sites[..dice.random_range(1..=3)].to_vec();
        round.change_word(cheats[0], 0, 7);
        let mut hearing = Hearing::on(&round, 0);

        // The error is passed along edges for as long as it is in a cheat's hands, or until one keeps it.
        let (mut shifts, mut holder) = (vec![Vec::new(); SITES as usize], cheats[0]);
        while cheats.contains(&holder) && dice.random_ratio(5, 6) {
            let next = **Vec::from_iter(&hearing.neighbours[&holder]).choose(&mut dice).unwrap();
            shifts[holder as usize].push((next, 7));
            shifts[next as usize].extend(cheats.contains(&next).then_some((holder, -7)));
            holder = next;
        }
        sites.iter().for_each(|&site| hearing.answer(site, &shifts[site as usize]));
        let (answers, edges) = (hearing.false_answers(), hearing.false_edges());
        let liars = answers.iter().chain(edges.iter().map(|(signer, _)| signer));
        assert!(liars.into_iter().all(|site| cheats.contains(site)), "seed {seed}");
        let is_denied = |&(signer, other): &(u32, u32)| !edges.contains(&(other, signer));
        assert!(!answers.is_empty() || edges.iter().any(is_denied), "seed {seed}");
    }
}
