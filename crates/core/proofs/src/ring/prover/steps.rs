//! The proof that a share commits to the rows' weighted squares. The steps and letters are those of the specification.

use std::iter::repeat_n;

use crate::parts::norm::{self, Pad, pairs};
use crate::parts::{
    Blinder, Combination, Factor, Projector, Scalar, TESTS, Wide, Writer, dot, fold, in_ranges,
};
use crate::{Engine, Row, Stopped};
use fearless_simd::dispatch;
use rand::CryptoRng;

use super::offsets::Offsets;
use super::passes::{Hashed, Matrix, Projected};
use super::quotient::quotient;
use crate::bands::{COLUMNS, DEGREE, LANES, LINES, Layout, STEPS, TILES_IN_VECTOR};
use crate::ring::combine::combined;
use crate::ring::folds::{ARITY, Cells, PAIRS, later_folds};
use crate::ring::kernel::hash::Spectra;
use crate::ring::key::{Key, mixture_bits, mixture_limit};
use crate::ring::opening::{Mask, Secret};
use crate::ring::relations::Public;

/// The randomness of one proof, with its commitments.
pub(super) struct Prepared {
    engine: Engine,
    mask: Mask,
    pad: Pad,
    mixture_offsets: Offsets,
    mixture_norm: norm::Prepared,
    squares_norm: norm::Prepared,
}

/// What the prover knows.
pub(super) struct Witness<'a> {
    pub matrix: Matrix<'a>,
    pub key: &'a Key,
    pub spectra: &'a Spectra,
    pub bands: &'a [Hashed],
    /// One for each row.
    pub blindings: &'a [Scalar],
    pub share_blinding: Scalar,
    pub most_kept: usize,
}

/// A proof that is being written.
struct Proof<'a> {
    witness: &'a Witness<'a>,
    layout: &'a Layout,
    mask: Mask,
    public: Public,
    /// The products of each fold so far.
    products: Vec<Secret>,
    writer: &'a mut Writer,
    rng: &'a mut dyn CryptoRng,
}

/// The mixture as it is committed. Each vector has one step of 64 blocks.
struct Mixture {
    vectors: Vec<Vec<i64>>,
    blindings: Vec<Scalar>,
    quotient: Secret,
}

impl Prepared {
    pub fn new(engine: Engine, layout: &Layout, rng: &mut dyn CryptoRng) -> Self {
        Self {
            engine,
            mask: Mask::new(engine.committer(DEGREE), rng),
            pad: Pad::new(engine, &layout.projection_shape(), rng),
            mixture_offsets: Offsets::new(engine, mixture_bits(layout), rng),
            mixture_norm: norm::Prepared::new(engine, layout.mixture_shape(), rng),
            squares_norm: norm::Prepared::new(engine, layout.squares_shape(), rng),
        }
    }

    /// `writer` must have hashed the statement, the context and the commitments to the rows and the share.
    pub fn prove(
        self,
        witness: &Witness,
        writer: &mut Writer,
        rng: &mut dyn CryptoRng,
    ) -> Result<(), Stopped> {
        let Self { engine, mask, mut pad, mixture_offsets, mixture_norm, squares_norm } = self;
        let layout = witness.matrix.layout;
        let mut proof =
            Proof { witness, layout, mask, public: Public::default(), products: Vec::new(), writer, rng };
        let squares = proof.claim_squares();
        let (projected, u) = proof.project(engine, &mut pad)?;
        let y = proof.fold(projected)?;
        let mixture = proof.mix(&mixture_offsets)?;
        proof.bound_mixture(&mixture, mixture_norm)?;
        proof.bound_squares(squares, squares_norm)?;
        proof.open(y, u, &mixture, &pad, squares.1);
        Ok(())
    }
}

impl Proof<'_> {
    /// Step 1. Returns the sum of the squares without their weights, and its blinding.
    fn claim_squares(&mut self) -> (u128, Scalar) {
        let total = |of: fn(&Hashed) -> &Vec<i128>| {
            let entry = |place: usize| {
                self.witness.bands.iter().map(|band| of(band)[place]).fold(0, i128::wrapping_add)
            };
            Vec::from_iter((0..pairs(LINES).count()).map(entry))
        };
        let (weighted, plain) = (total(|band| &band.weighted), total(|band| &band.plain));
        let squares = pairs(LINES)
            .zip(&plain)
            .filter(|((a, b), _)| a == b)
            .map(|(_, square)| square.cast_unsigned())
            .sum();
        let blinding = self.writer.hidden_value(&Scalar::from(squares), Blinder::H.draw(self.rng));
        self.public.lambda = self.writer.challenges.scalar();
        let products = combined(&[weighted, plain], &[Scalar::ONE, self.public.lambda]);
        self.commit_products(products, LINES);
        (squares, blinding)
    }

    /// Step 2. Returns what the pass over the values left, and `u`.
    fn project(&mut self, engine: Engine, pad: &mut Pad) -> Result<(Vec<Projected>, Vec<Secret>), Stopped> {
        let (public, layout) = (&mut self.public, self.layout);
        public.line_tests = self.writer.challenges.words(LINES * layout.blocks());
        let projected =
            self.witness.matrix.project(&public.line_tests, &public.folds[0], self.witness.most_kept)?;
        (public.column_tests, public.w) =
            pad.cover(engine, &layout.projection_shape(), self.writer, self.rng, |challenges| {
                let tests = challenges.words(COLUMNS * layout.bands());
                let ranges: Vec<_> = in_ranges(TESTS / LANES, LANES * tests.len(), |groups| {
                    let (mut projector, mut projection) = (Projector::new(&tests), Vec::new());
                    for group in groups {
                        let sums = |test: usize| {
                            projected.iter().map(move |band| &band.sums[test * COLUMNS..][..COLUMNS])
                        };
                        let rows = Vec::from_iter((LANES * group..).take(LANES).flat_map(sums)).concat();
                        projection.extend(projector.project(&rows).as_flattened());
                    }
                    projection
                });
                Ok((ranges.concat(), tests))
            })?;
        (public.alpha, public.beta) =
            (self.writer.challenges.words(TESTS), self.writer.challenges.words(TESTS));
        let alpha = Factor::all(&public.alpha);
        let u = self.each(&projected, TESTS * COLUMNS, |band| {
            let mut sum = Combination::new(COLUMNS);
            sum.add(&band.sums, &alpha);
            sum.take()
        });
        Ok((projected, self.commit_columns(&u)))
    }

    /// Step 3. Returns `y`.
    fn fold(&mut self, projected: Vec<Projected>) -> Result<Vec<Secret>, Stopped> {
        let [along, across] = later_folds(self.layout);
        let mut weights = Cells::weights(self.layout, self.public.lambda);
        let products = Vec::from_iter(projected.iter().flat_map(|band| band.products.iter().cloned()));
        let e = self.commit_products(weighted(&products, &weights), ARITY);
        let mut cells =
            weights.with_groups_as(self.witness.matrix.fold_again(&projected, &self.public.folds[0], &e)?);
        weights = weights.folded(&e);
        drop(projected);
        (1..along).for_each(|_| self.fold_cells(&mut cells, &mut weights));
        let y = self.commit_columns(&cells.0.concat());
        (cells, weights) = (cells.across_bands(), weights.across_bands());
        (0..across).for_each(|_| self.fold_cells(&mut cells, &mut weights));
        Ok(y)
    }

    fn fold_cells(&mut self, cells: &mut Cells<Vec<Wide>>, weights: &mut Cells<Scalar>) {
        let groups = Vec::from_iter(cells.groups());
        let products = self.each(&groups, 8 * PAIRS * COLUMNS, |group| {
            Vec::from_iter(
                pairs(ARITY).map(|(a, b)| group.get(b).map_or(Scalar::ZERO, |b| dot(&group[a], b))),
            )
        });
        let e = self.commit_products(weighted(&products, weights), ARITY);
        *cells = cells.with_groups_as(self.each(&groups, 8 * ARITY * COLUMNS, |group| fold(group, &e)));
        *weights = weights.folded(&e);
    }

    /// Step 4, up to the mixture's norm.
    fn mix(&mut self, offsets: &Offsets) -> Result<Mixture, Stopped> {
        let Witness { matrix, key, spectra, bands, .. } = *self.witness;
        self.public.draw_mixers(self.layout, &mut self.writer.challenges);
        let (blocks, hashes) =
            (matrix.mix(&self.public.mixers)?, Vec::from_iter(bands.iter().map(|band| &band.hashes[..])));
        let quotient = dispatch!(matrix.instructions.level, simd => quotient(simd, self.layout, (key, spectra), &blocks, &self.public.mixers, &hashes));

        let vector = |blocks: &[[i64; DEGREE]], step: usize| {
            Vec::from_iter(blocks.iter().map(|block| &block[LINES * step..][..LINES])).concat()
        };
        let vectors = Vec::from_iter(
            blocks
                .chunks(TILES_IN_VECTOR)
                .flat_map(|blocks| (0..STEPS).map(move |step| vector(blocks, step))),
        );
        let points = self.each(&Vec::from_iter(vectors.chunks(LANES)), 8 * LANES * DEGREE, |vectors| {
            offsets.commit(vectors.iter().flatten().map(|&value| value.into()))
        });
        let blindings = points
            .concat()
            .into_iter()
            .map(|point| self.writer.hidden(point, Blinder::H.draw(self.rng)))
            .collect();
        let quotient = quotient.into_iter().map(|value| Wide::from(value).scalar()).collect();
        Ok(Mixture {
            vectors,
            blindings,
            quotient: self.mask.commit(vec![quotient], self.writer, self.rng).remove(0),
        })
    }

    /// The mixture's norm proof in step 4.
    fn bound_mixture(&mut self, mixture: &Mixture, proof: norm::Prepared) -> Result<(), Stopped> {
        let row = |index: usize| Row {
            index,
            run: 0,
            first_value: (index * DEGREE) as u64,
            len: DEGREE,
            word_bits: 64,
            value_bits: 64,
            weight: 1,
        };
        let values = |row: &Row, values: &mut [i64]| {
            values.copy_from_slice(&mixture.vectors[row.index]);
            Ok(())
        };
        let used = mixture.vectors.iter().flatten().map(|value| u128::from(value.unsigned_abs()).pow(2));
        let witness = norm::Witness {
            rows: &Vec::from_iter((0..mixture.vectors.len()).map(row)),
            values: &values,
            bounds: &Vec::from_iter(repeat_n(
                (1 << (mixture_bits(self.layout) - 1)) - 1,
                mixture.vectors.len(),
            )),
            blindings: &mixture.blindings,
            unused: mixture_limit(self.layout).saturating_sub(used.fold(0, u128::wrapping_add)),
            limit_blinding: Scalar::ZERO,
        };
        proof.prove(self.writer, &witness, self.rng)
    }

    /// The end of step 4.
    fn bound_squares(
        &mut self,
        (squares, blinding): (u128, Scalar),
        proof: norm::Prepared,
    ) -> Result<(), Stopped> {
        let unused = self.layout.most_squares().saturating_sub(squares);
        let witness = norm::Witness {
            rows: &[],
            values: &Vec::new(),
            bounds: &[],
            blindings: &[],
            unused,
            limit_blinding: -blinding,
        };
        proof.prove(self.writer, &witness, self.rng)
    }

    /// Step 5.
    fn open(self, y: Vec<Secret>, u: Vec<Secret>, mixture: &Mixture, pad: &Pad, squares_blinding: Scalar) {
        let Witness { key, bands, blindings, share_blinding, .. } = *self.witness;
        let equation = self.public.equation(self.layout, key, &mut self.writer.challenges);
        let last = Secret {
            values: combined(&Vec::from_iter(y.iter().map(|it| &it.values)), &equation.last_fold),
            blinding: dot(&Vec::from_iter(y.iter().map(|it| it.blinding)), &equation.last_fold),
        };
        let mut secrets = Vec::from_iter(self.products.into_iter().chain(y).chain(u));
        for (vectors, blindings) in mixture.vectors.chunks(STEPS).zip(mixture.blindings.chunks(STEPS)) {
            secrets.push(Secret {
                values: combined(vectors, &equation.steps),
                blinding: dot(blindings, &equation.steps),
            });
        }
        let (hashes, factor) = (
            Vec::from_iter(bands.iter().flat_map(|band| band.hashes.chunks(DEGREE))),
            equation.hashes[blindings.len()],
        );
        secrets.push(Secret {
            values: combined(
                &[&combined(&hashes, &equation.hashes), &mixture.quotient.values],
                &[Scalar::ONE, factor],
            ),
            blinding: dot(blindings, &equation.hashes) + factor * mixture.quotient.blinding,
        });
        let (values, blinding) = pad.folded(&self.public.alpha);
        secrets.extend([Secret { values: values.into_iter().map(Wide::scalar).collect(), blinding }, last]);
        let target_blinding = share_blinding + self.public.lambda * squares_blinding;
        self.mask.open(&equation.forms, &secrets, target_blinding, self.writer, self.rng);
    }

    /// Commits to a fold's products, and draws its challenges.
    fn commit_products(&mut self, products: Vec<Scalar>, arity: usize) -> Vec<u128> {
        self.products.extend(self.mask.commit(vec![products], self.writer, self.rng));
        let e = self.writer.challenges.words(arity);
        self.public.folds.push(e.clone());
        e
    }

    /// Commits to a number for each column of each band.
    fn commit_columns(&mut self, bands: &[Vec<Wide>]) -> Vec<Secret> {
        let vectors = bands
            .concat()
            .chunks(DEGREE)
            .map(|vector| vector.iter().map(|value| value.scalar()).collect())
            .collect();
        self.mask.commit(vectors, self.writer, self.rng)
    }

    /// Does a job for each item, side by side. Each is as long as a pass over so many values.
    fn each<T: Sync, U: Send>(
        &self,
        items: &[T],
        values_each: usize,
        job: impl Fn(&T) -> U + Sync,
    ) -> Vec<U> {
        let ranges: Vec<_> =
            in_ranges(items.len(), values_each, |some| Vec::from_iter(items[some].iter().map(&job)));
        ranges.into_iter().flatten().collect()
    }
}

/// For each cell of a group, the sum of all groups' products, each times the weight of that cell.
fn weighted(products: &[Vec<Scalar>], weights: &Cells<Scalar>) -> Vec<Scalar> {
    let of_cell = |cell: usize| {
        Vec::from_iter(weights.groups().map(|group| group.get(cell).copied().unwrap_or_default()))
    };
    (0..ARITY).flat_map(|cell| combined(products, &of_cell(cell))).collect()
}
