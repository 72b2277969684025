//! How many bytes a site sends and fetches in a round, by the real encoding.

use anyhow::Result;
use wardround_encoding::{Encoding, MARK_WIDTH, estimate, width_of};
use wardround_model::{Evaluation, UpdateLimits, noised_encoding};
use wardround_plan::{Plan, Terms, Weights};
use wardround_proofs::Statement;
use wardround_protocol::privacy::Privacy;
use wardround_protocol::trailer_bytes;

use super::Args;

pub struct Sizes {
    pub first_upload: f64,
    /// An upload once the study has learned the size of its steps.
    pub upload: f64,
    /// What a site fetches if it has the version before.
    pub step: f64,
}

impl Sizes {
    pub fn of(args: &Args) -> Result<Self> {
        let (terms, cohort) = (terms(args), Weights::of(vec![1; args.invite as usize]));
        let upload = |plan: &Plan| -> Result<_> {
            let encoding = Encoding::new(&terms, plan, cohort)?;
            let marks_and_metrics =
                MARK_WIDTH.bytes(terms.tensors.len()) + size_of::<u32>() * Evaluation::WORDS;
            Ok((committed_bytes(&encoding.statement(1)) + marks_and_metrics as f64, encoding.bound()))
        };
        let (first_upload, bound) = upload(&estimate::first_plan())?;
        let (upload, _) = upload(&estimate::settled_plan(&terms, bound))?;
        Ok(Self {
            first_upload,
            upload,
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
