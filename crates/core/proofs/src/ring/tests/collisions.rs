//! A prover that commits to one update and proves another with the same hash.
//!
//! `(A_1, -A_0)` hashes to zero, and is small enough for the boxes of both projections. Only the mixture's limit keeps it
//! out. So this prover claims a negative `U`, in the hope of raising that limit. It claims a share of zero as well. Once
//! the first fold is drawn, it adds multiples of such collisions until that fold has the squares which its claims imply.

use crate::parts::norm::{self, Pad, Shape, pairs};
use crate::parts::{
    Blinder, OwnShare, Point, Projector, Scalar, Share, TESTS, Wide, Writer, bases, dot, fold, public_sum,
};
use crate::row_prover::RowProver;
use crate::{Engine, FalseProof, Proven, Row, Seeds};
use rand::rngs::StdRng;

use super::cheat::scalar;
use super::knapsack;
use super::round::*;
use crate::bands::{COLUMNS, DEGREE, LANES, LINES, STEPS};
use crate::ring::combine::combined;
use crate::ring::folds::{ARITY, Cells};
use crate::ring::key::{Key, mixture_limit};
use crate::ring::opening::{Mask, Secret};
use crate::ring::relations::Public;
use crate::ring::verifier::share_digest;
use crate::ring::*;

const BLOCKS: usize = 64;
/// The update has this value at the start of each block of its last row. The collisions go into the other rows.
const VALUE: i64 = 2047;
const TRUE_SQUARES: u128 = BLOCKS as u128 * (VALUE * VALUE) as u128;

#[test]
fn a_negative_sum_of_squares_makes_no_room_for_a_collision() {
    let layout = Layout::new(&[Piece { values: Layout::MAX_PIECE, weight: 1 }; 4], 12, 12).unwrap();
    let verdict = |limit: u128, lies: bool| {
        let statement = public(&layout, limit);
        upload(&statement, 0, &forge(&statement, lies)).verify().map(drop)
    };
    assert_eq!(verdict(TRUE_SQUARES, false), Ok(()));
    assert_eq!(verdict(0, true), Err(FalseProof::DoesNotHold));
}

/// For one band of 64 tiles with the weight 1.
fn forge(statement: &Statement, lies: bool) -> Proven {
    let (layout, mut rng) = (statement.layout(), rng(1));
    let key = Key::new(layout, &CONTEXT);
    let mut lines = vec![vec![0; COLUMNS]; BLOCKS * LINES];
    lines.iter_mut().step_by(LINES).for_each(|line| line[LANES - 1] = VALUE);
    let (squares, plain) = if lies { (0, -1 << 111) } else { (TRUE_SQUARES, TRUE_SQUARES as i128) };

    // The rows' commitments are those of an honest site with that update, so a sum with them would open.
    let mut hashes = vec![vec![0; DEGREE]; LANES];
    for block in 0..BLOCKS {
        hashes[LANES - 1]
            .iter_mut()
            .zip(key.block(block))
            .for_each(|(sum, it)| *sum += it * i128::from(VALUE));
    }
    let blindings = Seeds::ring_blindings(&[seeds(0)], 0..LANES).unwrap();
    let row = |(hash, &blinding): (&Vec<i128>, _)| Secret {
        values: hash.iter().copied().map(scalar).collect(),
        blinding,
    };
    let mut rows = Vec::from_iter(hashes.iter().zip(&*blindings).map(row));
    let mut own = Vec::from_iter(rows.iter().flat_map(|row| {
        let terms = Vec::from_iter(row.values.iter().copied().zip(bases(DEGREE)));
        (public_sum(&terms) + Blinder::H.times(&row.blinding)).compress().0
    }));
    let honest =
        prove(&public(layout, TRUE_SQUARES), 0, &Vec::from_iter(lines.iter().flatten().map(|&it| it as i32)));
    assert!(honest.unwrap().commitments[statement.rest().commitment_bytes()..].starts_with(&own));

    let (commitment, blinding) = Blinder::H.draw(&mut rng).hide(Point::mul_base(&squares.into()));
    own.extend(commitment.compress().0);
    let share =
        OwnShare { public: Share { commitment, digest: share_digest(statement, &own) }, squares, blinding };
    let mut proven = RowProver::prepare(Engine::fastest(), statement.rest(), &mut rng)
        .prove_sharing(&share, &seeds(0), None, &vec![0; 2], &mut rng)
        .unwrap();
    proven.commitments.extend(own);

    let writer = Writer::new(upload(statement, 0, &proven).hasher().update(&proven.proof).clone());
    let mask = Mask::new(Engine::fastest().committer(DEGREE), &mut rng);
    let mut forger =
        Forger { layout, key, lines, mask, public: Public::default(), secrets: Vec::new(), writer, rng };
    let plain_blinding = forger.writer.hidden_value(&scalar(plain), Blinder::H.draw(&mut forger.rng));
    forger.public.lambda = forger.writer.challenges.scalar();
    let claim = Scalar::from(squares) + forger.public.lambda * scalar(plain);
    let e = Scalar::from(forger.commit_products(vec![claim], LINES)[0]);
    if lies {
        forger.add_collisions(e * e * claim);
    }
    let (u, pad) = forger.project();
    let y = forger.fold();
    let (mixture, quotient) = forger.mix(&hashes[LANES - 1], plain, plain_blinding);

    let Forger { mask, public, mut secrets, mut writer, mut rng, .. } = forger;
    let equation = public.equation(layout, &key, &mut writer.challenges);
    let last = sum(&y, &equation.last_fold);
    rows.push(quotient);
    secrets.extend(y.into_iter().chain(u));
    secrets.extend([sum(&mixture, &equation.steps), sum(&rows, &equation.hashes), pad, last]);
    mask.open(&equation.forms, &secrets, blinding + public.lambda * plain_blinding, &mut writer, &mut rng);
    proven.proof.extend(writer.finish());
    proven
}

struct Forger<'a> {
    layout: &'a Layout,
    key: Key,
    /// The matrix that is proven.
    lines: Vec<Vec<i64>>,
    mask: Mask,
    public: Public,
    /// Each fold's products.
    secrets: Vec<Secret>,
    writer: Writer,
    rng: StdRng,
}

impl Forger<'_> {
    /// Makes the weighted squares of the first fold's cells add up to `claim`, and changes no hash.
    fn add_collisions(&mut self, claim: Scalar) {
        /// Each of 16 collisions is to add its squares about so many times.
        const CENTRE: i128 = 1 << 19;
        let squares_of_fold = |block: usize| -> Scalar {
            let cell =
                Vec::from_iter(self.key.block(block).chunks(LINES).map(|it| dot(it, &self.public.folds[0])));
            dot(&cell, &cell)
        };
        let worths =
            Vec::from_iter((0..16).map(|pair| squares_of_fold(2 * pair) + squares_of_fold(2 * pair + 1)));
        let present: Scalar = self.cells().iter().map(|cell| dot(cell, cell)).sum();
        let missing = claim * (Scalar::ONE + self.public.lambda).invert() - present;
        let times = knapsack::solve(&worths, missing - dot(&[CENTRE; 16], &worths));
        for (pair, times) in times.into_iter().enumerate() {
            // Any such number is a sum of seven squares, and each root goes to a row of its own.
            let mut left = CENTRE + times;
            for lane in 0..LANES - 1 {
                let root = left.isqrt();
                left -= root * root;
                for (block, factor) in [(2 * pair, root), (2 * pair + 1, -root)] {
                    for (power, coefficient) in self.key.block(block ^ 1).into_iter().enumerate() {
                        self.lines[LINES * block + power % LINES][power / LINES * LANES + lane] =
                            (factor * coefficient) as i64;
                    }
                }
            }
            assert_eq!(left, 0);
        }
    }

    /// Returns `u`, and the folded pad.
    fn project(&mut self) -> (Vec<Secret>, Secret) {
        let (shape, engine) = (unpadded(self.layout.projection_shape()), Engine::fastest());
        self.public.line_tests = self.writer.challenges.words(self.lines.len());
        let mut sums = vec![vec![0; COLUMNS]; TESTS];
        for (line, tests) in self.lines.iter().zip(&self.public.line_tests) {
            for test in (0..TESTS).filter(|test| tests >> test & 1 == 1) {
                sums[test].iter_mut().zip(line).for_each(|(sum, value)| *sum += value);
            }
        }
        let mut pad = Pad::new(engine, &shape, &mut self.rng);
        (self.public.column_tests, self.public.w) = pad
            .cover(engine, &shape, &mut self.writer, &mut self.rng, |challenges| {
                let tests = challenges.words(COLUMNS);
                Ok((Projector::new(&tests).project(&sums.concat()).concat(), tests))
            })
            .unwrap();
        assert!(self.public.w.iter().all(|entry| entry.abs() < shape.half_box()));
        (self.public.alpha, self.public.beta) =
            (self.writer.challenges.words(TESTS), self.writer.challenges.words(TESTS));
        let (values, blinding) = pad.folded(&self.public.alpha);
        (self.commit(&fold(&long(&sums), &self.public.alpha)), Secret { values: scalars(&values), blinding })
    }

    /// Returns `y`.
    fn fold(&mut self) -> Vec<Secret> {
        let (mut cells, mut weights) = (self.cells(), Cells::weights(self.layout, self.public.lambda));
        while cells.len() > 1 {
            // All cells have the same weight.
            let product = |(a, b): (usize, usize)| {
                weights.0[0][0] * cells.chunks(ARITY).map(|group| dot(&group[a], &group[b])).sum::<Scalar>()
            };
            let e = self.commit_products(Vec::from_iter(pairs(ARITY).map(product)).repeat(ARITY), ARITY);
            (cells, weights) =
                (cells.chunks(ARITY).map(|group| fold(group, &e)).collect(), weights.folded(&e));
        }
        self.commit(&cells[0])
    }

    /// Returns the mixture's vectors and the quotient. `hash` is the last row's, and the others' are zeros.
    fn mix(&mut self, hash: &[i128], plain: i128, plain_blinding: Scalar) -> (Vec<Secret>, Secret) {
        self.public.draw_mixers(self.layout, &mut self.writer.challenges);
        let mixer = |step: usize, lane: usize| i64::from(self.public.mixers[0].0[LANES * step + lane]);
        let mut mixture = vec![0i64; STEPS * DEGREE];
        for (index, line) in self.lines.iter().enumerate() {
            for (column, value) in line.iter().enumerate().filter(|(_, value)| **value != 0) {
                for step in 0..STEPS {
                    let (to, term) = (step + column / LANES, mixer(step, column % LANES) * value);
                    mixture[to % STEPS * DEGREE + index] += if to < STEPS { term } else { -term };
                }
            }
        }
        let mut quotient = vec![0i128; DEGREE];
        let mut add_upper_half = |polynomial: &[i128], power: usize, factor: i64| {
            let terms = quotient.iter_mut().zip(&polynomial[DEGREE - power..]).filter(|_| factor != 0);
            terms.for_each(|(sum, entry)| *sum = sum.wrapping_add(entry.wrapping_mul(factor.into())));
        };
        for block in 0..BLOCKS {
            let key = self.key.block(block);
            for power in 0..DEGREE {
                add_upper_half(&key, power, mixture[power / LINES * DEGREE + LINES * block + power % LINES]);
            }
        }
        (0..STEPS).for_each(|step| add_upper_half(hash, LINES * step, -mixer(step, LANES - 1)));
        let (vectors, quotient) = (self.commit(&long(&[&mixture])[0]), self.commit(&quotient).remove(0));

        let used: i128 = mixture.iter().map(|&value| i128::from(value).pow(2)).sum();
        let limit = mixture_limit(self.layout) as i128;
        let blindings = Vec::from_iter(vectors.iter().map(|vector| vector.blinding));
        self.prove_norm(self.layout.mixture_shape(), &mixture, &blindings, limit - used, Scalar::ZERO);
        let unused = self.layout.most_squares() as i128 - plain;
        self.prove_norm(self.layout.squares_shape(), &Vec::new(), &[], unused, -plain_blinding);
        (vectors, quotient)
    }

    fn prove_norm(
        &mut self,
        shape: Shape,
        values: &Vec<i64>,
        blindings: &[Scalar],
        unused: i128,
        limit_blinding: Scalar,
    ) {
        let row = |index| Row {
            index,
            run: 0,
            first_value: (index * DEGREE) as u64,
            len: DEGREE,
            word_bits: 64,
            value_bits: 64,
            weight: 1,
        };
        let witness = norm::Witness {
            rows: &Vec::from_iter((0..blindings.len()).map(row)),
            values,
            bounds: &[],
            blindings,
            unused: unused.max(0) as u128,
            limit_blinding,
        };
        let proof = norm::Prepared::new(Engine::fastest(), unpadded(shape), &mut self.rng);
        proof.prove(&mut self.writer, &witness, &mut self.rng).unwrap();
    }

    fn cells(&self) -> Vec<Vec<Wide>> {
        self.lines.chunks(LINES).map(|tile| fold(&long(tile), &self.public.folds[0])).collect()
    }

    fn commit_products(&mut self, products: Vec<Scalar>, arity: usize) -> Vec<u128> {
        let secret = self.commit(&products);
        self.secrets.extend(secret);
        let e = self.writer.challenges.words(arity);
        self.public.folds.push(e.clone());
        e
    }

    fn commit(&mut self, values: &[impl Copy + Into<Wide>]) -> Vec<Secret> {
        self.mask.commit(values.chunks(DEGREE).map(scalars).collect(), &mut self.writer, &mut self.rng)
    }
}

/// A cheat has nothing to hide. With a pad of -1 and 0, it has the whole box for its projection.
fn unpadded(shape: Shape) -> Shape {
    Shape { reach: 1 - shape.half_box(), ..shape }
}

fn long(rows: &[impl AsRef<[i64]>]) -> Vec<Vec<i128>> {
    rows.iter().map(|row| row.as_ref().iter().map(|&value| value.into()).collect()).collect()
}

fn scalars(values: &[impl Copy + Into<Wide>]) -> Vec<Scalar> {
    values.iter().map(|&value| value.into().scalar()).collect()
}

fn sum(secrets: &[Secret], factors: &[Scalar]) -> Secret {
    let (values, blindings): (Vec<_>, Vec<_>) =
        secrets.iter().map(|secret| (&secret.values, secret.blinding)).unzip();
    Secret { values: combined(&values, factors), blinding: dot(&blindings, factors) }
}
