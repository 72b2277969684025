//! How many bytes a site sends and fetches in a round, by the real encoding.

use anyhow::Result;
use wardround_encoding::{Encoding, SAMPLE_WIDTH, estimate, width_of};
use wardround_model::{Evaluation, UpdateLimits, noised_encoding};
use wardround_plan::{Terms, Weights};
use wardround_proofs::Statement;
use wardround_protocol::privacy::Privacy;
use wardround_protocol::trailer_bytes;

use super::Args;

pub struct Sizes {
    pub upload: f64,
    /// What a site fetches if it has the version before.
    pub step: f64,
}

impl Sizes {
    pub fn of(args: &Args) -> Result<Self> {
        let (terms, cohort) = (terms(args), Weights::of(vec![1; args.invite as usize]));
        let encoding = Encoding::new(&terms, &estimate::usual_plan(&terms), cohort)?;
        let uncommitted = SAMPLE_WIDTH.bytes(encoding.samples()) + size_of::<u32>() * Evaluation::WORDS;
        Ok(Self {
            upload: committed_bytes(&encoding.statement(1)) + uncommitted as f64,
            step: estimate::step_bytes(&terms, args.parameter_bytes as usize) as f64,
        })
    }
}

/// The length of every upload in a study with this differential privacy.
pub fn noised_upload(privacy: &Privacy) -> Result<f64> {
    let encoding = noised_encoding(privacy, &Terms::uniform([privacy.values as usize], 1.0))?;
    // The rows have two sides, which share one trailer.
    Ok(2.0 * committed_bytes(encoding.statement()) - trailer_bytes(encoding.statement()) as f64)
}

fn terms(args: &Args) -> Terms {
    let limits = UpdateLimits { clip_norm: args.clip_norm, ..UpdateLimits::uniform(1.0) };
    args.layout().terms(&limits, args.precision, &args.optimizer)
}

/// The rows that a site commits to, with its commitments and its proof.
fn committed_bytes(statement: &Statement) -> f64 {
    let rows: usize = statement.layout().rows().map(|row| width_of(&row).bytes(row.len)).sum();
    (rows + trailer_bytes(statement)) as f64
}
