//! The specification's prover, in plain field arithmetic and without any kernel. It takes any scalars as values, which the
//! real prover cannot. It checks nothing, and can lie in one place.

use std::collections::BTreeMap;

use crate::parts::norm::{self, Pad, pairs};
use crate::parts::{Blinder, OwnShare, Point, Scalar, Share, TESTS, Wide, Writer, bases, dot, public_sum};
use crate::row_prover::RowProver;
use crate::{Engine, Proven, Row, Seeds};
use rand::rngs::StdRng;

use super::round::{CONTEXT, rng, seeds, upload};
use crate::bands::{COLUMNS, DEGREE, LANES, LINES, Layout, STEPS, TILES_IN_VECTOR};
use crate::ring::Statement;
use crate::ring::combine::combined;
use crate::ring::folds::{ARITY, Cells, later_folds};
use crate::ring::key::{Key, mixture_limit};
use crate::ring::opening::{Mask, Secret};
use crate::ring::relations::Public;
use crate::ring::verifier::share_digest;

/// A value that is not zero.
#[derive(Clone, Copy)]
pub struct Entry {
    pub band: usize,
    pub block: usize,
    pub line: usize,
    pub column: usize,
    pub value: Scalar,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Lie {
    None,
    /// Understates its share by 1, and the squares of so many folds to match.
    Share {
        folds: usize,
    },
    /// Understates the squares without weights by 1, and those of the first fold to match.
    Squares,
    /// Commits to twice the values that it proves, and mixes the committed ones.
    MixesCommitted,
    /// The same, but mixes the proven ones.
    MixesProven,
    /// Changes one of this fold's products of two different lines or cells.
    Product {
        fold: usize,
    },
    /// Changes the sign of an entry of `y`, which keeps its norm.
    Y,
    /// Puts a number into `y` beyond the last band.
    Padding,
    /// Changes an entry of `W`.
    W,
    /// Changes one test's sum of one column, so that `W` and `u` agree.
    U,
    /// Shows zeros as the projection, and makes `u` to match.
    ZeroProjection,
    Quotient,
    /// Proves the norm of a mixture of zeros, and not of the committed one.
    MixtureNorm,
}

/// A proof, and whether its mixture consisted of small integers.
pub fn forge(statement: &Statement, entries: &[Entry], lie: Lie, seed: u64) -> (Proven, bool) {
    let (layout, rng) = (statement.layout(), &mut rng(seed));
    let key = Key::new(layout, &CONTEXT);
    let doubled =
        Vec::from_iter(entries.iter().map(|entry| Entry { value: entry.value + entry.value, ..*entry }));
    let committed = if matches!(lie, Lie::MixesCommitted | Lie::MixesProven) { &doubled } else { entries };
    let mut hashes = vec![vec![Scalar::ZERO; DEGREE]; layout.rows()];
    for (row, hash) in hashes.iter_mut().enumerate() {
        let of_row = committed.iter().filter(|entry| LANES * entry.band + entry.column % LANES == row);
        let plain = times_key(
            &key,
            of_row.map(|entry| ((entry.block, LINES * (entry.column / LANES) + entry.line), entry.value)),
        );
        (0..DEGREE).for_each(|power| hash[power] = plain[power] - plain[DEGREE + power]);
    }
    let blindings = Seeds::ring_blindings(&[seeds(0)], 0..layout.rows()).unwrap();
    let mut own = Vec::from_iter(
        hashes
            .iter()
            .zip(&*blindings)
            .flat_map(|(hash, by)| (commit(hash) + Blinder::H.times(by)).compress().0),
    );

    let weight = |entry: &Entry| Scalar::from(layout.tiles(entry.band)[entry.block].weight);
    let weighted: Scalar =
        entries.iter().map(|entry| (weight(entry) * entry.value) * (weight(entry) * entry.value)).sum();
    let squares = low_bits(weighted) as u128 - u128::from(matches!(lie, Lie::Share { .. }));
    let (commitment, blinding) = Blinder::H.draw(rng).hide(Point::mul_base(&squares.into()));
    own.extend(commitment.compress().0);
    let share =
        OwnShare { public: Share { commitment, digest: share_digest(statement, &own) }, squares, blinding };
    let mut proven = RowProver::prepare(Engine::fastest(), statement.rest(), rng)
        .prove_sharing(&share, &seeds(0), None, &vec![0; 2], rng)
        .unwrap();
    proven.commitments.extend(own);

    let writer = Writer::new(upload(statement, 0, &proven).hasher().update(&proven.proof).clone());
    let mask = Mask::new(Engine::fastest().committer(DEGREE), rng);
    let mut cheat = Cheat {
        layout,
        key,
        lie,
        mask,
        public: Public::default(),
        secrets: Vec::new(),
        writer,
        rng: super::round::rng(!seed),
    };
    let (plain, plain_blinding) = cheat.first_products(entries);
    let (u, pad) = cheat.project(entries);
    let y = cheat.fold(entries);
    let mixed = cheat.mix(
        if lie == Lie::MixesCommitted { committed } else { entries },
        &hashes,
        (plain, plain_blinding),
    );

    let Cheat { mask, public, mut secrets, mut writer, mut rng, .. } = cheat;
    let equation = public.equation(layout, &key, &mut writer.challenges);
    let rows = hashes.into_iter().zip(&*blindings).map(|(values, &blinding)| Secret { values, blinding });
    let last = sum(&y, &equation.last_fold);
    secrets.extend(
        y.into_iter().chain(u).chain(mixed.vectors.chunks(STEPS).map(|steps| sum(steps, &equation.steps))),
    );
    secrets.extend([sum(&Vec::from_iter(rows.chain([mixed.quotient])), &equation.hashes), pad, last]);
    mask.open(
        &equation.forms,
        &secrets,
        share.blinding + public.lambda * plain_blinding,
        &mut writer,
        &mut rng,
    );
    proven.proof.extend(writer.finish());
    (proven, mixed.is_small)
}

pub fn scalar(integer: i128) -> Scalar {
    Wide::from(integer).scalar()
}

struct Cheat<'a> {
    layout: &'a Layout,
    key: Key,
    lie: Lie,
    mask: Mask,
    public: Public,
    /// Each fold's products.
    secrets: Vec<Secret>,
    writer: Writer,
    rng: StdRng,
}

struct Mixed {
    vectors: Vec<Secret>,
    quotient: Secret,
    is_small: bool,
}

impl Cheat<'_> {
    /// Returns the squares without weights, and their blinding.
    fn first_products(&mut self, entries: &[Entry]) -> (Scalar, Scalar) {
        let plain =
            entries.iter().map(|entry| entry.value * entry.value).sum::<Scalar>() - self.one_if(Lie::Squares);
        let blinding = self.writer.hidden_value(&plain, Blinder::H.draw(&mut self.rng));
        self.public.lambda = self.writer.challenges.scalar();
        let weights = Cells::weights(self.layout, self.public.lambda);
        let mut products = vec![Scalar::ZERO; pairs(LINES).count()];
        for (a, b) in entries.iter().flat_map(|a| entries.iter().map(move |b| (a, b))) {
            if (a.band, a.block, a.column) == (b.band, b.block, b.column) && a.line <= b.line {
                products[pairs(LINES).position(|pair| pair == (a.line, b.line)).unwrap()] +=
                    weights.0[a.band][a.block] * a.value * b.value;
            }
        }
        products[0] -= self.public.lambda * self.one_if(Lie::Squares);
        self.commit_products(products, LINES);
        (plain, blinding)
    }

    /// Returns `u`, and the folded pad.
    fn project(&mut self, entries: &[Entry]) -> (Vec<Secret>, Secret) {
        let (shape, engine) = (self.layout.projection_shape(), Engine::fastest());
        self.public.line_tests = self.writer.challenges.words(LINES * self.layout.blocks());
        let mut sums = BTreeMap::from([((0, 0), self.one_if(Lie::U))]);
        for entry in entries.iter().filter(|_| self.lie != Lie::ZeroProjection) {
            for test in (0..TESTS)
                .filter(|test| self.public.line_tests[LINES * entry.block + entry.line] >> test & 1 == 1)
            {
                *sums.entry((test, COLUMNS * entry.band + entry.column)).or_default() += entry.value;
            }
        }
        let (mut pad, error, columns) =
            (Pad::new(engine, &shape, &mut self.rng), self.one_if(Lie::W), COLUMNS * self.layout.bands());
        let (tests, w) = pad
            .cover(engine, &shape, &mut self.writer, &mut self.rng, |challenges| {
                let (tests, mut w) = (challenges.words(columns), vec![Scalar::ZERO; TESTS * TESTS]);
                w[0] = error;
                for (&(test, column), sum) in &sums {
                    (0..TESTS)
                        .filter(|second| tests[column] >> second & 1 == 1)
                        .for_each(|second| w[TESTS * test + second] += sum);
                }
                // Where an entry is no small integer, a cheat can only send one that is.
                Ok((w.into_iter().map(|entry| i128::from(low_bits(entry) as i32)).collect(), tests))
            })
            .unwrap();
        (self.public.column_tests, self.public.w) = (tests, w);
        (self.public.alpha, self.public.beta) =
            (self.writer.challenges.words(TESTS), self.writer.challenges.words(TESTS));
        let mut u = vec![Scalar::ZERO; columns];
        sums.iter()
            .for_each(|(&(test, column), sum)| u[column] += Scalar::from(self.public.alpha[test]) * sum);
        let (values, blinding) = pad.folded(&self.public.alpha);
        (self.commit(&u), Secret { values: values.into_iter().map(Wide::scalar).collect(), blinding })
    }

    /// Returns `y`.
    fn fold(&mut self, entries: &[Entry]) -> Vec<Secret> {
        let mut cells = Cells(vec![vec![BTreeMap::new(); self.layout.blocks()]; self.layout.bands()]);
        for entry in entries {
            *cells.0[entry.band][entry.block].entry(entry.column).or_default() +=
                Scalar::from(self.public.folds[0][entry.line]) * entry.value;
        }
        let (mut weights, [along, across]) =
            (Cells::weights(self.layout, self.public.lambda), later_folds(self.layout));
        (0..along).for_each(|_| self.fold_cells(&mut cells, &mut weights));
        let dense = |cell: &BTreeMap<usize, Scalar>| {
            Vec::from_iter((0..COLUMNS).map(|column| cell.get(&column).copied().unwrap_or_default()))
        };
        let mut y = Vec::from_iter(cells.0.iter().flatten().flat_map(dense));
        if self.lie == Lie::Y {
            y.iter_mut().filter(|entry| **entry != Scalar::ZERO).take(1).for_each(|entry| *entry = -*entry);
        }
        y.extend((self.lie == Lie::Padding).then_some(Scalar::ONE));
        let y = self.commit(&y);
        (cells, weights) = (cells.across_bands(), weights.across_bands());
        (0..across).for_each(|_| self.fold_cells(&mut cells, &mut weights));
        y
    }

    fn fold_cells(&mut self, cells: &mut Cells<BTreeMap<usize, Scalar>>, weights: &mut Cells<Scalar>) {
        let mut products = Vec::new();
        for (cell, (a, b)) in (0..ARITY).flat_map(|cell| pairs(ARITY).map(move |pair| (cell, pair))) {
            let groups = cells.groups().zip(weights.groups()).filter(|(group, _)| cell.max(b) < group.len());
            let terms = groups.flat_map(|(group, weights)| {
                group[a].iter().filter_map(move |(column, x)| Some(weights[cell] * x * group[b].get(column)?))
            });
            products.push(terms.sum());
        }
        let e = self.commit_products(products, ARITY);
        let folded = |group: &[BTreeMap<usize, Scalar>]| {
            let mut sum = BTreeMap::<_, Scalar>::new();
            group.iter().zip(&e).for_each(|(cell, &e)| {
                cell.iter().for_each(|(&column, x)| *sum.entry(column).or_default() += Scalar::from(e) * x)
            });
            sum
        };
        (*cells, *weights) = (cells.with_groups_as(cells.groups().map(folded)), weights.folded(&e));
    }

    fn mix(
        &mut self,
        entries: &[Entry],
        hashes: &[Vec<Scalar>],
        (squares, blinding): (Scalar, Scalar),
    ) -> Mixed {
        self.public.draw_mixers(self.layout, &mut self.writer.challenges);
        let mixer = |row: usize, step: usize| {
            scalar(self.public.mixers[row / LANES].0[LANES * step + row % LANES].into())
        };
        let mut mixture = BTreeMap::<_, Scalar>::new();
        for (entry, step) in entries.iter().flat_map(|entry| (0..STEPS).map(move |step| (entry, step))) {
            let (to, term) = (
                step + entry.column / LANES,
                mixer(LANES * entry.band + entry.column % LANES, step) * entry.value,
            );
            *mixture.entry((entry.block, LINES * (to % STEPS) + entry.line)).or_default() +=
                if to < STEPS { term } else { -term };
        }
        let mut quotient = times_key(&self.key, mixture.clone().into_iter()).split_off(DEGREE);
        for (row, hash) in hashes.iter().enumerate().filter(|(_, hash)| hash[0] != Scalar::ZERO) {
            for (step, factor) in (0..STEPS).map(|step| (step, mixer(row, step))) {
                quotient
                    .iter_mut()
                    .zip(&hash[DEGREE - LINES * step..])
                    .for_each(|(sum, entry)| *sum -= factor * entry);
            }
        }
        quotient[0] += self.one_if(Lie::Quotient);

        let mut vectors = vec![Scalar::ZERO; self.layout.blocks() * DEGREE];
        for (&(block, power), &value) in &mixture {
            vectors[(block / TILES_IN_VECTOR * STEPS + power / LINES) * DEGREE
                + block % TILES_IN_VECTOR * LINES
                + power % LINES] = value;
        }
        let hide = |values: &[Scalar]| Secret {
            values: values.into(),
            blinding: self.writer.hidden(commit(values), Blinder::H.draw(&mut self.rng)),
        };
        let secrets = Vec::from_iter(vectors.chunks(DEGREE).map(hide));
        let quotient = self.commit(&quotient).remove(0);

        let integer = |&value: &Scalar| {
            if self.lie == Lie::MixtureNorm || value == Scalar::ZERO {
                0
            } else {
                low_bits(value) as i32 as i64
            }
        };
        let integers = Vec::from_iter(vectors.iter().map(integer));
        let used = integers.iter().map(|value| u128::from(value.unsigned_abs()).pow(2)).sum::<u128>();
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
            rows: &Vec::from_iter((0..secrets.len()).map(row)),
            values: &integers,
            bounds: &[],
            blindings: &Vec::from_iter(secrets.iter().map(|secret| secret.blinding)),
            unused: mixture_limit(self.layout).saturating_sub(used),
            limit_blinding: Scalar::ZERO,
        };
        let proof = norm::Prepared::new(Engine::fastest(), self.layout.mixture_shape(), &mut self.rng);
        proof.prove(&mut self.writer, &witness, &mut self.rng).unwrap();
        let unused = self.layout.most_squares().saturating_sub(low_bits(squares) as u128);
        let witness =
            norm::Witness { rows: &[], blindings: &[], unused, limit_blinding: -blinding, ..witness };
        let proof = norm::Prepared::new(Engine::fastest(), self.layout.squares_shape(), &mut self.rng);
        proof.prove(&mut self.writer, &witness, &mut self.rng).unwrap();
        Mixed {
            vectors: secrets,
            quotient,
            is_small: mixture.values().all(|&value| scalar((low_bits(value) as i32).into()) == value),
        }
    }

    fn commit_products(&mut self, mut products: Vec<Scalar>, arity: usize) -> Vec<u128> {
        let fold = self.public.folds.len();
        if matches!(self.lie, Lie::Share { folds } if fold < folds) {
            // An error in the first product grows by `e_0²` in the first fold, and by `e_0³` in each later one.
            let factors = self
                .public
                .folds
                .iter()
                .enumerate()
                .flat_map(|(index, e)| vec![Scalar::from(e[0]); 2 + index.min(1)]);
            products[0] -= factors.product::<Scalar>();
        }
        products[1] += self.one_if(Lie::Product { fold });
        let secret = self.commit(&products);
        self.secrets.extend(secret);
        self.public.folds.push(self.writer.challenges.words(arity));
        self.public.folds[fold].clone()
    }

    fn commit(&mut self, values: &[Scalar]) -> Vec<Secret> {
        self.mask.commit(values.chunks(DEGREE).map(Vec::from).collect(), &mut self.writer, &mut self.rng)
    }

    fn one_if(&self, lie: Lie) -> Scalar {
        u8::from(self.lie == lie).into()
    }
}

/// `Σ_j A_j X_j` in plain polynomials, for coefficients by their block and power.
fn times_key(key: &Key, coefficients: impl Iterator<Item = ((usize, usize), Scalar)>) -> Vec<Scalar> {
    let (mut shifted, mut factors) = (Vec::new(), Vec::new());
    for ((block, power), value) in coefficients {
        shifted.push([vec![0; power], key.block(block), vec![0; DEGREE - power]].concat());
        factors.push(value);
    }
    if factors.is_empty() { vec![Scalar::ZERO; 2 * DEGREE] } else { combined(&shifted, &factors) }
}

fn commit(values: &[Scalar]) -> Point {
    public_sum(&Vec::from_iter(
        values.iter().copied().zip(bases(DEGREE)).filter(|(value, _)| *value != Scalar::ZERO),
    ))
}

fn sum(secrets: &[Secret], factors: &[Scalar]) -> Secret {
    let (values, blindings): (Vec<_>, Vec<_>) =
        secrets.iter().map(|secret| (&secret.values, secret.blinding)).unzip();
    Secret { values: combined(&values, factors), blinding: dot(&blindings, factors) }
}

/// The integer that a scalar stands for, if that is within ±2^126.
fn low_bits(value: Scalar) -> i128 {
    let raised = value + Scalar::from(1u128 << 126);
    i128::from_le_bytes(raised.as_bytes().as_chunks().0[0]).wrapping_sub(1 << 126)
}
