//! Provers that check nothing.

use super::round::{rng, seeds, upload};
use crate::group::{Blinder, Point, Scalar, bases, powers, public_sum, random_scalars};
use crate::math::TESTS;
use crate::norm::pairs;
use crate::row_prover::{Proofs, Secrets};
use crate::transcript::Writer;
use crate::*;

pub fn scalar(value: i128) -> Scalar {
    if value < 0 { -Scalar::from(value.unsigned_abs()) } else { Scalar::from(value.unsigned_abs()) }
}

pub fn commit(row: &[Scalar], blinding: &Scalar) -> [u8; 32] {
    let terms = Vec::from_iter(row.iter().copied().zip(bases(row.len())));
    (public_sum(&terms) + Blinder::H.times(blinding)).compress().0
}

/// Site 0 runs the real prover on any values, with any words as its report, and claims that so much of each limit is unused.
pub fn forge(statement: &Statement, values: &[i64], report: &[i64], unused: &[u128]) -> Proven {
    let (layout, rng) = (statement.layout(), &mut rng(1));
    let blindings = Seeds::blindings(&[seeds(0)], layout, 0..layout.row_count());
    let all = Vec::from_iter(values.iter().chain(report).map(|&value| scalar(value.into())));
    let commit_row = |row: Row| commit(&all[row.first_value as usize..][..row.len], &blindings[row.index]);
    let mut proven = Proven { commitments: layout.rows().flat_map(commit_row).collect(), proof: Vec::new() };
    let secrets = Secrets {
        values: &values.to_vec(),
        bounds: &[],
        report: &all[values.len()..],
        blindings: &blindings,
        unused,
    };
    proven.proof = Proofs::new(Engine::fastest(), statement, rng)
        .write(None, &upload(statement, 0, &proven), &secrets, rng)
        .unwrap();
    proven
}

/// Where a cheat whose `W` does not fit the box puts its lie.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    /// It sends the low bytes of `W`, and is otherwise truthful.
    InProjection,
    /// It also pretends to have had the pad that gives those bytes.
    InPad,
}

/// The README's norm proof, in plain field arithmetic and without any hiding. It takes any scalars, which the real prover
/// cannot. `matrix` has the rows times their weights, and then the slack.
pub fn plain_proof(statement: &Statement, matrix: &[Vec<Scalar>], lie: Lie) -> Proven {
    let dot = |a: &[Scalar], b: &[Scalar]| a.iter().zip(b).map(|(a, b)| a * b).sum::<Scalar>();
    let combine = |factors: &[Scalar], rows: &[Vec<Scalar>]| {
        Vec::from_iter(
            (0..rows[0].len())
                .map(|j| rows.iter().zip(factors).map(|(row, factor)| row[j] * factor).sum::<Scalar>()),
        )
    };
    let bits = |columns: &[u128], rows: usize| {
        Vec::from_iter(
            (0..rows).map(|row| Vec::from_iter(columns.iter().map(|bits| Scalar::from(bits >> row & 1)))),
        )
    };
    let draw = |writer: &mut Writer, count| {
        Vec::from_iter(writer.challenges.words(count).into_iter().map(Scalar::from))
    };
    let write_row = |writer: &mut Writer, row: &[Scalar]| writer.bytes(&commit(row, &Scalar::ZERO));
    let write_value =
        |writer: &mut Writer, value| writer.bytes(Point::mul_base(&value).compress().as_bytes());

    let (slack, rows) = matrix.split_last().unwrap();
    let unweighted = |(values, row): (&Vec<Scalar>, Row)| {
        let inverse = Scalar::from(row.weight).invert();
        commit(&Vec::from_iter(values.iter().map(|value| value * inverse)), &Scalar::ZERO)
    };
    let mut proven = Proven {
        commitments: rows.iter().zip(statement.layout().rows()).flat_map(unweighted).collect(),
        proof: Vec::new(),
    };
    let shape = statement.shape(0, statement.largest_limit(0));
    let mut writer = Writer::new(upload(statement, 0, &proven).hasher());
    write_row(&mut writer, slack);
    (0..shape.tests).for_each(|_| write_row(&mut writer, &[]));
    let (s, r) = shape.draw_tests(&mut writer.challenges);
    let (sx, r) = (Vec::from_iter(bits(&s, shape.tests).iter().map(|s| combine(s, matrix))), bits(&r, TESTS));
    let mut pad = Vec::new();
    for row in &sx {
        let low = |entry: Scalar| {
            i128::from_le_bytes((entry + scalar(shape.half_box())).as_bytes().as_chunks().0[0])
        };
        let entries = Vec::from_iter(r.iter().map(|r| dot(row, r)));
        let shown = Vec::from_iter(
            entries.iter().map(|&entry| low(entry).rem_euclid(2 * shape.half_box()) - shape.half_box()),
        );
        writer.integers(&shown, shape.entry_bytes);
        pad.push(Vec::from_iter(shown.iter().zip(entries).map(|(&shown, entry)| scalar(shown) - entry)));
    }
    let (alpha, beta) = (draw(&mut writer, shape.tests), draw(&mut writer, TESTS));
    let (u, f) = (combine(&alpha, &sx), combine(&beta, &r));
    let v = if lie == Lie::InPad { combine(&alpha, &pad) } else { vec![Scalar::ZERO; TESTS] };

    let mut matrix = matrix.to_vec();
    for &arity in &shape.arities {
        for (a, b) in pairs(arity).skip(1) {
            write_value(
                &mut writer,
                matrix.chunks(arity).filter(|rows| b < rows.len()).map(|rows| dot(&rows[a], &rows[b])).sum(),
            );
        }
        let e = draw(&mut writer, arity);
        matrix = matrix.chunks(arity).map(|rows| combine(&e, rows)).collect();
    }
    let (y, a, two) = (&matrix[0], random_scalars(shape.columns, &mut rng(2)), scalar(2));
    write_row(&mut writer, &a);
    write_row(&mut writer, &[]);
    for value in [
        dot(&a, &a),
        two * dot(&a, &u),
        two * dot(&a, y) + dot(&u, &u),
        two * dot(&u, y),
        dot(&f, &a),
        dot(&f, y),
    ] {
        write_value(&mut writer, value);
    }
    let e = powers(writer.challenges.scalar(), 3);
    writer.scalars(combine(&e, &[a.to_vec(), u, y.clone()]));
    writer.scalars(combine(&e[1..], &[v]));
    writer.scalars([Scalar::ZERO; 4]);
    proven.proof = writer.finish();
    proven
}
