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

/// An inquest on the row that the sum check names.
pub struct Hearing<'a> {
    round: &'a Round,
    question: Question,
    pub inquest: Inquest,
}

impl<'a> Hearing<'a> {
    pub fn new(round: &'a Round, words: Vec<i64>) -> Self {
        let Err(SumError::Spoiled { row }) = round.check(words) else { panic!("the sum is not spoiled") };
        Self::on(round, row)
    }

    fn on(round: &'a Round, row: usize) -> Self {
        let question = Question::new(round.layout(), CONTEXT, row).unwrap();
        Self { round, inquest: Inquest::new(&question, &round.counted(), are_neighbours), question }
    }

    fn case(&self, site: u32) -> Case<'_> {
        let (row, sent) = (self.question.row(), &self.round.sent[&site]);
        Case {
            statement: &self.round.statement,
            ring_index: site,
            commitments: &sent.proven.commitments,
            words: &sent.words[row.first_value as usize..][..row.len],
            opened: self.question.opened_masks(&self.round.opened(site), &mask_words).unwrap(),
            counted_neighbours: self.inquest.counted_neighbours(site).unwrap(),
        }
    }

    fn honest_answer(&self, case: &Case) -> Result<Answer, NoAnswer> {
        self.question.answer(case, &seeds(case.ring_index), &mask_words, &mut rng(1))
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
        let answer =
            self.question.unchecked_answer(&self.case(site), &seeds(site), &shifted, &mut rng(1)).unwrap();
        let judged = self.question.judge(&self.case(site), &answer.bytes).unwrap();
        self.inquest.record_answer(&judged).unwrap();
    }

    pub fn all_answer_but(&mut self, others: &[u32]) {
        self.round.sent.keys().filter(|site| !others.contains(site)).for_each(|&site| self.answer(site, &[]));
    }

    fn edges(&self, site: u32) -> Vec<Edge> {
        self.question
            .edges(&seeds(site), self.inquest.counted_neighbours(site).unwrap(), &mask_words)
            .unwrap()
    }

    /// Settles each dispute that has a willing end, and returns those edges.
    fn disclose(&mut self, is_willing: impl Fn(u32) -> bool) -> Vec<[u32; 2]> {
        let mut disclosed = Vec::new();
        loop {
            let Some(ends) = self.inquest.disputes().find(|ends| ends.iter().any(|&end| is_willing(end)))
            else {
                return disclosed;
            };
            self.inquest
                .record_disclosure(&self.question.true_edge(ends, &pair_seed(ends[0], ends[1]), &mask_words))
                .unwrap();
            disclosed.push(ends);
        }
    }
}

pub fn only_convicts(site: u32, offence: Offence) -> Verdict {
    Verdict { convicted: BTreeMap::from([(site, offence)]), ..Verdict::default() }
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
            assert_eq!(hearing.inquest.verdict(), only_convicts(3, Offence::FalseAnswer));
            assert_eq!(hearing.inquest.disputes().count(), 0);
        }
    }
}

#[test]
fn a_silent_culprit_is_suspended_even_if_it_signs_its_edges() {
    let mut round = safe_round(16);
    round.change_word(3, 0, 1);
    let mut hearing = Hearing::new(&round, round.unmasked());
    hearing.all_answer_but(&[3]);
    let suspended = Verdict { suspended: [3].into(), ..Verdict::default() };
    assert_eq!(hearing.inquest.verdict(), Verdict { unmatched: [1, 2, 4].into(), ..suspended.clone() });
    hearing.inquest.record_edges(3, &hearing.edges(3)).unwrap();
    assert_eq!(hearing.inquest.verdict(), suspended);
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
                assert!(!hearing.inquest.verdict().blames_a_node());
                let answer = hearing.honest_answer(&hearing.case(site)).unwrap();
                assert_eq!(answer.bytes.len(), hearing.question.answer_bytes(answer.edges.len()));
                let judged = hearing.question.judge(&hearing.case(site), &answer.bytes).unwrap();
                hearing.inquest.record_answer(&judged).unwrap();
            }
            assert!(hearing.inquest.verdict().blames_a_node());
        }
    }
}

#[test]
fn an_error_hidden_in_an_edge_with_an_honest_site_convicts_the_cheat() {
    let mut round = safe_round(16);
    round.change_word(3, 0, 7);
    for other in [2, 4] {
        let mut hearing = Hearing::new(&round, round.unmasked());
        hearing.answer(3, &[(other, 7)]);
        hearing.all_answer_but(&[3]);
        assert_eq!(hearing.inquest.verdict().suspended, [3, other].into());
        assert_eq!(hearing.disclose(|site| site != 3), [[other.min(3), other.max(3)]]);
        assert_eq!(hearing.inquest.verdict(), only_convicts(3, Offence::FalseEdge));
    }
}

#[test]
fn an_error_relayed_to_a_site_that_lost_its_upload_is_exposed_by_that_sites_edges() {
    let mut round = safe_round(16);
    round.change_word(0, 0, 7);
    let mut hearing = Hearing::new(&round, round.unmasked());
    hearing.answer(0, &[(2, 7)]);
    hearing.answer(2, &[(0, -7), (4, 7)]);
    hearing.all_answer_but(&[0, 2, 4]);
    let verdict = hearing.inquest.verdict();
    assert_eq!(verdict, Verdict { suspended: [4].into(), unmatched: [2, 3, 6].into(), ..Verdict::default() });

    hearing.inquest.record_edges(4, &hearing.edges(4)).unwrap();
    assert_eq!(hearing.disclose(|site| site == 4), [[2, 4]]);
    hearing.answer(4, &[]);
    assert_eq!(hearing.inquest.verdict(), only_convicts(2, Offence::FalseEdge));
}

#[test]
fn a_site_whose_masks_are_all_faulty_loses_only_one_edge() {
    let mut round = safe_round(16);
    round.change_word(1, 0, 4);
    for is_first in [true, false] {
        let mut hearing = Hearing::new(&round, round.unmasked());
        if !is_first {
            hearing.all_answer_but(&[1]);
        }
        hearing.answer(1, &[(0, 1), (2, 1), (3, 1), (7, 1)]);
        hearing.all_answer_but(&[1]);
        assert_eq!(hearing.inquest.disputes().count(), 1);
        assert_eq!(hearing.disclose(|_| true).len(), 1);
        assert_eq!(hearing.inquest.verdict(), only_convicts(1, Offence::FalseEdge));
    }
}

#[test]
fn a_site_cannot_sign_true_edges_and_then_answer_with_false_ones() {
    let mut round = safe_round(16);
    round.change_word(3, 0, 7);
    let mut hearing = Hearing::new(&round, round.unmasked());
    hearing.all_answer_but(&[3]);
    hearing.inquest.record_edges(3, &hearing.edges(3)).unwrap();
    hearing.answer(3, &[(4, 7)]);
    assert_eq!(hearing.inquest.verdict(), only_convicts(3, Offence::FalseEdge));
}

#[test]
fn honest_ends_never_dispute_even_when_asked_about_different_rows() {
    let round = safe_round(16);
    let [one, other] = [0, 1].map(|row| Hearing::on(&round, row));
    let (own, theirs, elsewhere) = (one.edges(0)[0], one.edges(1)[0], other.edges(1)[0]);
    assert_eq!(own, theirs);
    assert_ne!(own.point, elsewhere.point);
    assert!(
        !own.is_disputed_by(&theirs)
            && !own.is_disputed_by(&elsewhere)
            && !own.is_disputed_by(&one.edges(1)[1])
    );
    assert!(own.is_disputed_by(&Edge { point: elsewhere.point, ..own }));

    let mut inquest = one.inquest.clone();
    assert_eq!(inquest.record_edges(1, &other.edges(1)), Err(NotEvidence));
    assert_eq!(inquest.record_edges(1, &one.edges(1)[1..]), Err(NotEvidence));
    assert_eq!(inquest.record_edges(ABSENT, &[]), Err(NotEvidence));
    [0, 1].into_iter().for_each(|site| inquest.record_edges(site, &one.edges(site)).unwrap());
    assert_eq!(
        inquest.record_disclosure(&one.question.true_edge([0, 1], &[9; 16], &mask_words)),
        Err(NotEvidence)
    );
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

#[test]
fn a_site_refuses_a_narrow_row_whether_or_not_its_values_fit() {
    let round = Round::honest(public(&[run(1, 8, 1)], 1 << 20), |site| vec![i64::from(site) * 100]);
    let hearing = Hearing::on(&round, 0);
    assert!(
        [0, 7].iter().all(|&site| hearing.honest_answer(&hearing.case(site)) == Err(NoAnswer::NarrowRow))
    );
}

#[test]
fn no_honest_site_is_convicted_or_exposed_whatever_colluders_do() {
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
            let next = **Vec::from_iter(hearing.inquest.counted_neighbours(holder).unwrap())
                .choose(&mut dice)
                .unwrap();
            shifts[holder as usize].push((next, 7));
            shifts[next as usize].extend(cheats.contains(&next).then_some((holder, -7)));
            holder = next;
        }
        sites.shuffle(&mut dice);
        let mut answered = BTreeSet::new();
        for site in sites {
            match dice.random_range(0..8) {
                0 => {}
                1 => hearing.inquest.record_edges(site, &hearing.edges(site)).unwrap(),
                _ => {
                    hearing.answer(site, &shifts[site as usize]);
                    answered.insert(site);
                }
            }
            let disclosed = hearing.disclose(|site| !cheats.contains(&site));
            assert!(disclosed.iter().all(|ends| ends.iter().any(|end| cheats.contains(end))), "seed {seed}");
            hearing.inquest = postcard::from_bytes(&postcard::to_stdvec(&hearing.inquest).unwrap()).unwrap();
        }
        let Verdict { convicted, suspended, unmatched } = hearing.inquest.verdict();
        assert!(convicted.keys().all(|site| cheats.contains(site)), "seed {seed}");
        assert!(
            suspended.iter().all(|site| cheats.contains(site) || !answered.contains(site)),
            "seed {seed}"
        );
        assert!(
            convicted.keys().chain(&suspended).chain(&unmatched).any(|site| cheats.contains(site)),
            "seed {seed}"
        );
    }
}
