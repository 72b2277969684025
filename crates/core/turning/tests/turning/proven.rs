//! Narrow uploads with real proofs in ring rows.

use wardround_plan::{LIFT, Size};
use wardround_proofs::{self as proofs, Limits, Run, Seeds};
use wardround_ring_rows::{self as ring, Layout, Piece, Prover, Statement, SumError, Total, Values};
use wardround_turning::{Levels, Plan, Upload};
use wardround_words::Words;

use crate::draws::{normal, rng};
use crate::study::{Study, Training, norm, read_from, terms};

struct Source<'a>(Upload<'a>);

impl Values for Source<'_> {
    fn read(&self, first: u64, values: &mut [i32]) -> Result<(), proofs::Stopped> {
        self.0.read_narrow(first, values);
        Ok(())
    }
}

/// Has three sites prove their uploads under a plan for `planned` times the true levels, and returns the mean's error.
fn error_of_checked_sum(planned: f64) -> Result<f64, SumError> {
    let (study, rng, context) = (Study::new(terms([20_000, 3000], 0.001)), &mut rng(0), [1; 32]);
    let mut update = || vec![normal(rng, 20_000, 1e-3), normal(rng, 3000, 1e-5)];
    let training = Training::of(&study, 0, [(); 3].map(|()| (update(), 1)));
    let level = |tensor: usize| Size::at_least(planned * [6e-4, 6e-6][tensor] * LIFT);
    let pieces = study.cut.pieces().iter().map(|it| level(it.tensor)).collect();
    let attempt = study.attempt(&Plan::Shown(Levels { pieces, extra_bits: 0 }), &training);

    let pieces =
        Vec::from_iter(attempt.sent().iter().map(|it| Piece { values: it.len as u32, weight: it.weight }));
    let (width, len) = (attempt.width(), attempt.words() as usize);
    let layout = Layout::new(&pieces, width.bits() as u8, width.bits() as u8 + 2).unwrap();
    let rest =
        proofs::Layout::new(&[vec![Run { values: 1, word_bits: 64, value_bits: 64, weight: 1 }]], 1).unwrap();
    let rounding = norm(pieces.iter().map(|it| it.weight as f64 * f64::from(it.values).sqrt()));
    let (mut total, mut words, mut opened) =
        (Total::new(&layout, &rest, context), Words::zeros(width, len), Vec::new());
    for (site, (turned, weight)) in (0..).zip(&training.sites) {
        let most = (turned.squares(0) + turned.squares(1)).sqrt() / 3.0 / attempt.proof_unit() + rounding;
        let limits = Limits::Reported { classes: vec![(most * most) as u128], further: Vec::new() };
        let statement = Statement::new(&layout, &proofs::Statement::new(&rest, limits).unwrap()).unwrap();
        let seeds = Seeds::new(context, site).with_self_mask([site as u8; 16]).with_report_mask([9; 16]);
        let others = (0..3).filter(|&other| other != site);
        let seeds =
            others.fold(seeds, |seeds, other| seeds.with_pair_mask(other, [(site + other) as u8; 16]));
        let (source, prover) =
            (Source(turned.upload(&attempt, 1.0, *weight)), Prover::prepare(&statement, context, rng));
        let bands = prover.commit(&source)?;
        let proven = prover.prove(bands, &source, &seeds, Some(0), &vec![0i64], rng).unwrap();
        let (commitments, proof) = (&proven.commitments, &proven.proof);
        let upload = ring::Upload { statement: &statement, context, ring_index: site, commitments, proof };
        total.add(&upload.verify().expect("an honest site's proof holds under any plan")).unwrap();

        let mut integers = vec![0; len];
        source.0.read(0, &mut integers);
        words.add(&Words::from_signed(width, &integers));
        opened.push(seeds);
    }
    let words = words.to_signed();
    total.check(0..layout.bands(), &Vec::from_iter(words.iter().map(|&it| it as i32)), &opened, rng)?;
    Ok(training.worst_error(&study.values(&attempt.mean(
        &training.rotation,
        training.weights(),
        &read_from(&words),
        &[],
    ))))
}

#[test]
fn a_sum_that_fits_opens_its_commitments_and_one_that_wraps_does_not() {
    assert!(error_of_checked_sum(1.0).unwrap() <= 0.001);
    assert_eq!(error_of_checked_sum(1e-7), Err(SumError::DoesNotOpen));
}
