//! The proof's challenges, and the one equation that follows from them. Prover and verifier both run this.

use crate::parts::norm::pairs;
use crate::parts::{Challenges, Factor, Scalar, TESTS, Wide, dot, in_ranges, powers};
use bytemuck::Zeroable;

use crate::bands::{COLUMNS, DEGREE, LANES, LINES, Layout, STEPS};
use crate::ring::folds::{self, Cells, PAIRS, later_folds};
use crate::ring::kernel::Line;
use crate::ring::key::Key;
use crate::ring::opening::Forms;

/// All that the proof has drawn or shown before its last step.
#[derive(Default)]
pub(crate) struct Public {
    pub lambda: Scalar,
    /// The challenges of each fold, with the first.
    pub folds: Vec<Vec<u128>>,
    /// The binary tests, as a word for each line and for each column.
    pub line_tests: Vec<u128>,
    pub column_tests: Vec<u128>,
    /// The padded projection, with a row for each test of the lines.
    pub w: Vec<i128>,
    pub alpha: Vec<u128>,
    pub beta: Vec<u128>,
    /// Each band's `c_r`, laid out as a line of its values is.
    pub mixers: Vec<Line>,
}

/// The equation on the committed vectors. They are, in order: each fold's products, the folded columns `y`, the projected
/// columns `u`, the mixture's lines `p`, the mixed hashes `k`, the folded pad, and last the fold of `y`.
pub(crate) struct Equation {
    pub forms: Forms,
    /// The right side is the claim on the squares, plus this.
    pub constant: Scalar,
    /// The factor of each step of the mixture in `p`.
    pub steps: Vec<Scalar>,
    /// The factor of each row's hash in `k`, and then the quotient's.
    pub hashes: Vec<Scalar>,
    /// The factor of each vector of `y` in its fold.
    pub last_fold: Vec<Scalar>,
}

impl Public {
    /// Each coefficient is uniform from -2 to 2.
    pub fn draw_mixers(&mut self, layout: &Layout, challenges: &mut Challenges) {
        self.mixers = vec![Line::zeroed(); layout.bands()];
        let coefficients = self.mixers.iter_mut().flat_map(|line| &mut line.0);
        coefficients
            .zip(challenges.words(layout.bands() * COLUMNS))
            .for_each(|(to, word)| *to = (word % 5) as i32 - 2);
    }

    /// Draws the last challenges, and adds up the relations, each under a factor of its own.
    pub fn equation(&self, layout: &Layout, key: &Key, challenges: &mut Challenges) -> Equation {
        let gamma = powers(challenges.scalar(), DEGREE + 1);
        let steps = Vec::from_iter(gamma[..DEGREE].iter().step_by(LINES).copied());
        let [for_y, for_u, for_hashes, for_padding, for_projection] = [(); 5].map(|()| challenges.scalar());
        let along = 1 + later_folds(layout)[0];

        let (mut linear, for_squares) = self.on_products(challenges);
        let weights =
            self.folds[1..along].iter().fold(Cells::weights(layout, self.lambda), |all, e| all.folded(e));
        let weights = self.folds[along..].iter().fold(weights.across_bands(), |all, e| all.folded(e));
        let squares = times(for_squares, &weights.last());

        // Mixing `y` and `u` gives the same as folding and projecting the mixture. The places beyond the last band are zeros.
        let (mixed, mut hashes) = self.on_columns(&steps, gamma[DEGREE]);
        let mut on_y = times(-for_y, &mixed);
        on_y.extend(times(for_padding, &gamma[..mixed.len().next_multiple_of(DEGREE) - mixed.len()]));
        linear.extend(on_y.chunks(DEGREE).map(Vec::from));
        // `W` is the projection of `u`, with the pad.
        let tests = Factor::selected(&self.column_tests, &self.beta);
        let on_u = tests
            .into_iter()
            .zip(mixed)
            .map(|(test, mixed)| dot(&[test.into(), Wide::from(mixed)], &[for_projection, -for_u]));
        linear.extend(Vec::from_iter(on_u).chunks(DEGREE).map(Vec::from));

        // The mixture's hash is the mixture of the hashes.
        let key_at_gamma: Vec<_> =
            in_ranges(layout.blocks(), 8 * DEGREE, |blocks| key.at(blocks, &gamma[..DEGREE]));
        let on_blocks =
            key_at_gamma.concat().into_iter().zip(folds::factors(&self.folds[1..along], layout.blocks()));
        let mut on_p = Vec::with_capacity(self.line_tests.len());
        for ((key, fold), tests) in
            on_blocks.zip(Factor::selected(&self.line_tests, &self.alpha).chunks(LINES))
        {
            let factors = [for_y * fold, for_u, for_hashes * key];
            on_p.extend((0..LINES).map(|line| {
                dot(&[self.folds[0][line].into(), tests[line].into(), Wide::from(gamma[line])], &factors)
            }));
        }
        linear.extend(on_p.chunks(DEGREE).map(Vec::from));
        linear.push(times(-for_hashes, &gamma[..DEGREE]));
        hashes.push(gamma[DEGREE] + Scalar::ONE);

        linear.push(self.beta.iter().map(|&beta| for_projection * Scalar::from(beta)).collect());
        let shown = dot(&self.alpha, &Vec::from_iter(self.w.chunks(TESTS).map(|row| dot(row, &self.beta))));
        let last_fold = folds::factors(&self.folds[along..], layout.column_vectors());
        Equation {
            forms: Forms { linear, squares },
            constant: for_projection * shown,
            steps,
            hashes,
            last_fold,
        }
    }

    /// The first fold's trace is the claim on the squares, and each fold's `e` makes the next one's trace. Returns the
    /// form on each fold's products, and the factor of the last claim.
    fn on_products(&self, challenges: &mut Challenges) -> (Vec<Vec<Scalar>>, Scalar) {
        let mut for_trace = Scalar::ONE;
        let mut form = |(index, e): (usize, &Vec<u128>)| {
            let (e, for_claim) = (Vec::from_iter(e.iter().copied().map(Scalar::from)), challenges.scalar());
            let claim = Vec::from_iter(
                pairs(e.len()).map(|(a, b)| -for_claim * e[a] * if a == b { e[b] } else { e[b] + e[b] }),
            );
            // A later fold has all products once for the weight of each cell.
            let mut form =
                if index == 0 { claim } else { e.iter().flat_map(|&e| times(e, &claim)).collect() };
            for (place, (cell, _)) in pairs(e.len()).enumerate().filter(|(_, (a, b))| a == b) {
                form[if index == 0 { place } else { PAIRS * cell + place }] += for_trace;
            }
            for_trace = for_claim;
            form
        };
        (self.folds.iter().enumerate().map(&mut form).collect(), for_trace)
    }

    /// For each column, `η^t c_r(η)` reduced modulo `η^64 + 1` before it is evaluated. For each row, `c_r(η)`.
    fn on_columns(&self, steps: &[Scalar], eta_to_64: Scalar) -> (Vec<Scalar>, Vec<Scalar>) {
        let (mut columns, mut rows) = (vec![Scalar::ZERO; COLUMNS * self.mixers.len()], Vec::new());
        let modulus = eta_to_64 + Scalar::ONE;
        let multiples = [-modulus - modulus, -modulus, Scalar::ZERO, modulus, modulus + modulus];
        for (mixers, columns) in self.mixers.iter().zip(columns.chunks_mut(COLUMNS)) {
            for lane in 0..LANES {
                let mixer = Vec::from_iter(mixers.0[lane..].iter().step_by(LANES).map(|&it| i128::from(it)));
                let mut value = dot(&mixer, steps);
                rows.push(value);
                for step in 0..STEPS {
                    columns[LANES * step + lane] = value;
                    value = steps[1] * value - multiples[(mixer[STEPS - 1 - step] + 2) as usize];
                }
            }
        }
        (columns, rows)
    }
}

fn times(factor: Scalar, vector: &[Scalar]) -> Vec<Scalar> {
    vector.iter().map(|entry| factor * entry).collect()
}
