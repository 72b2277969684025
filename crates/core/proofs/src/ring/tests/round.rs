//! What the tests share: a round of three sites, and its statements.

use crate::{self as proofs, Engine, Limits, ProveError, Proven, Run, Seeds};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::ring::*;

pub const CONTEXT: [u8; 32] = [3; 32];
pub const SITES: u32 = 3;

pub fn rng(seed: u64) -> StdRng {
    StdRng::seed_from_u64(seed)
}

/// What unmasking opens of a site's seeds, if all sites are counted.
pub fn opened(site: u32) -> Seeds {
    Seeds::new(CONTEXT, site).with_self_mask([site as u8; 16]).with_report_mask([100 + site as u8; 16])
}

pub fn pair_seed(site: u32, other: u32) -> [u8; 16] {
    [200 + (site + other) as u8; 16]
}

pub fn seeds(site: u32) -> Seeds {
    let others = (0..SITES).filter(|&other| other != site);
    others.fold(opened(site), |seeds, other| seeds.with_pair_mask(other, pair_seed(site, other)))
}

/// So many bands of short pieces, each of which has a tile of its own. The last band is not full.
pub fn short_pieces(bands: usize) -> Vec<Piece> {
    (0..64 * bands as u32 - 11)
        .map(|index| Piece { values: 700 + index, weight: 1 + u64::from(index % 7) })
        .collect()
}

/// The rest has two 64-bit values of weight 3.
pub fn statement(layout: &Layout, limits: Limits) -> Statement {
    let classes = if let Limits::Reported { classes, .. } = &limits { classes.len() } else { 0 };
    let rest =
        proofs::Layout::new(&[vec![Run { values: 2, word_bits: 64, value_bits: 64, weight: 3 }]], classes)
            .unwrap();
    Statement::new(layout, &proofs::Statement::new(&rest, limits).unwrap())
}

pub fn public(layout: &Layout, limit: u128) -> Statement {
    statement(layout, Limits::Public(vec![limit]))
}

pub fn random_values(layout: &Layout, bits: u8, seed: u64) -> Vec<i32> {
    let mut rng = rng(seed);
    (0..layout.values()).map(|_| rng.random::<i32>() >> (32 - bits)).collect()
}

pub fn squares(pieces: &[Piece], values: &[i32]) -> u128 {
    let weights = pieces.iter().flat_map(|piece| std::iter::repeat_n(piece.weight, piece.values as usize));
    weights
        .zip(values)
        .map(|(weight, value)| (u128::from(weight) * u128::from(value.unsigned_abs())).pow(2))
        .sum()
}

pub fn prepare(statement: &Statement) -> Prover {
    Prover::prepare_with(Instructions::fastest(), Engine::fastest(), statement, &mut rng(1))
}

/// The total of no sites.
pub fn empty_total(statement: &Statement) -> Total {
    Total::of_bands(statement.layout(), 0..statement.layout().bands(), CONTEXT)
}

pub fn prove_with(
    prover: Prover,
    site: u32,
    class: Option<usize>,
    values: &dyn Values,
    rest: [i64; 2],
) -> Result<Proven, ProveError> {
    prover.prove(values, &seeds(site), class, &rest.to_vec(), &mut rng(2))
}

/// For a statement without a size report, with zeros as the rest.
pub fn prove(statement: &Statement, site: u32, values: &dyn Values) -> Result<Proven, ProveError> {
    prove_with(prepare(statement), site, None, values, [0; 2])
}

pub fn upload<'a>(statement: &'a Statement, site: u32, proven: &'a Proven) -> Upload<'a> {
    Upload {
        statement,
        context: CONTEXT,
        ring_index: site,
        commitments: &proven.commitments,
        proof: &proven.proof,
    }
}
