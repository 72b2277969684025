//! Commits to each row of an upload, and proves their norm and the size report.

use std::slice;

use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::commit::{self, Committed, Engine, ProveError};
use crate::group::Scalar;
use crate::noise::ProvenNoise;
use crate::noise_signs::NoiseSigns;
use crate::norm::{self, Witness};
use crate::report;
use crate::rows::{Rows, Stopped};
use crate::seeds::Seeds;
use crate::share::OwnShare;
use crate::side::Side;
use crate::statement::Statement;
use crate::transcript::Writer;
use crate::verifier::Upload;

/// The prover of a layout without ring rows, or of the rest beside them.
pub(crate) struct RowProver {
    statement: Statement,
    commit: commit::Prepared,
    proofs: Proofs,
}

/// What a site sends with its masked words. Its signature must cover both fields.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proven {
    /// Nodes keep these until the round's sum is checked, and the site keeps them for blame.
    pub commitments: Vec<u8>,
    pub proof: Vec<u8>,
}

impl RowProver {
    pub fn prepare(engine: Engine, statement: &Statement, rng: &mut dyn CryptoRng) -> Self {
        let commit = commit::Prepared::new(engine, statement.layout(), &largest_limits(statement), rng);
        Self { statement: statement.clone(), commit, proofs: Proofs::new(engine, statement, rng) }
    }

    pub fn prepare_for_any_values(statement: &Statement, rng: &mut dyn CryptoRng) -> Self {
        let (engine, limits) = (Engine::fastest(), largest_limits(statement));
        let commit = commit::Prepared::for_values_of(|_| 64, engine, statement.layout(), &limits, rng);
        Self { statement: statement.clone(), commit, proofs: Proofs::new(engine, statement, rng) }
    }

    /// Proves against the first part's limit less `share`. The caller must verify the result, with its own proof.
    pub fn prove_sharing(
        self,
        share: &OwnShare,
        seeds: &Seeds,
        class: Option<usize>,
        values: &dyn Rows,
        rng: &mut dyn CryptoRng,
    ) -> Result<Proven, ProveError> {
        self.run(seeds, class, values, None, Some(share), rng)
    }

    pub fn run(
        self,
        seeds: &Seeds,
        class: Option<usize>,
        values: &dyn Rows,
        noise: Option<&ProvenNoise>,
        share: Option<&OwnShare>,
        rng: &mut dyn CryptoRng,
    ) -> Result<Proven, ProveError> {
        let (statement, layout) = (&self.statement, self.statement.layout());
        let mut limits = own_limits(statement, class).ok_or(ProveError::OtherStatement)?;
        limits[0] =
            limits[0].checked_sub(share.map_or(0, |share| share.squares)).ok_or(ProveError::OverLimit)?;
        let blindings = blindings(statement, seeds, noise)?;
        let Committed { bytes: mut commitments, squares, bounds } = self.commit.commit(values, &blindings)?;
        let unused: Option<Vec<_>> =
            limits.iter().zip(squares).map(|(limit, squares)| limit.checked_sub(squares)).collect();
        let unused = unused.ok_or(ProveError::OverLimit)?;
        let report = class
            .zip(layout.report_row())
            .map(|(class, row)| report::commit(layout.classes(), class, &blindings[row]));
        commitments.extend(report.iter().flat_map(|report| report.1));
        if let Some(noise) = noise {
            commitments.extend(&noise.commitments);
            commitments.extend(offsets(statement, seeds, noise, &blindings));
        }

        let upload = Upload {
            statement,
            context: seeds.context,
            ring_index: seeds.ring_index,
            pledge: noise.map(|noise| noise.pledge),
            commitments: &commitments,
            proof: &[],
        };
        let report = report.map(|report| report.0).unwrap_or_default();
        let secrets =
            Secrets { values, bounds: &bounds, report: &report, blindings: &blindings, unused: &unused };
        let mut proof = noise.map(|noise| noise.proof.clone()).unwrap_or_default();
        proof.extend(self.proofs.write(share, &upload, &secrets, rng)?);
        if share.is_none() {
            Upload { proof: &proof, ..upload }.verify().map_err(|_| ProveError::Faulty)?;
        }
        Ok(Proven { commitments, proof })
    }
}

/// The randomness of the report's proof, and of each part's.
pub(crate) struct Proofs {
    report: Option<report::Prepared>,
    parts: Vec<norm::Prepared>,
}

/// What opens an upload's commitments.
pub(crate) struct Secrets<'a> {
    pub values: &'a dyn Rows,
    /// The public bound on each row's magnitudes, or nothing.
    pub bounds: &'a [u64],
    pub report: &'a [Scalar],
    pub blindings: &'a [Scalar],
    /// For each part, its limit less the sum of its weighted squares.
    pub unused: &'a [u128],
}

impl Proofs {
    pub fn new(engine: Engine, statement: &Statement, rng: &mut dyn CryptoRng) -> Self {
        let report = statement.class_limits().map(|limits| report::Prepared::new(engine, limits.len(), rng));
        let shapes = largest_limits(statement)
            .into_iter()
            .enumerate()
            .map(|(part, limit)| statement.shape(part, limit));
        Self { report, parts: shapes.map(|shape| norm::Prepared::new(engine, shape, rng)).collect() }
    }

    pub fn write(
        self,
        share: Option<&OwnShare>,
        upload: &Upload,
        secrets: &Secrets,
        rng: &mut dyn CryptoRng,
    ) -> Result<Vec<u8>, Stopped> {
        let layout = upload.statement.layout();
        let mut writer = Writer::new(upload.proof_hasher(share.map(|share| &share.public)));
        let mut share_blinding = share.map(|share| share.blinding);
        let mut report = self.report.zip(upload.statement.class_limits()).zip(layout.report_row());
        for ((prepared, rows), &unused) in self.parts.into_iter().zip(layout.parts()).zip(secrets.unused) {
            // Only the first part has a report or a share.
            let limit_blinding = match report.take() {
                Some(((report, limits), row)) => {
                    report.prove(&mut writer, limits, secrets.report, &secrets.blindings[row])
                }
                None => Scalar::ZERO,
            } - share_blinding.take().unwrap_or_default();
            let blindings = &secrets.blindings[rows.clone()];
            let bounds = secrets.bounds.get(rows.clone()).unwrap_or_default();
            let rows = &Vec::from_iter(rows.clone().map(|row| layout.row(row)));
            prepared.prove(
                &mut writer,
                &Witness { rows, values: secrets.values, bounds, blindings, unused, limit_blinding },
                rng,
            )?;
        }
        Ok(writer.finish())
    }
}

fn largest_limits(statement: &Statement) -> Vec<u128> {
    (0..statement.layout().parts().len()).map(|part| statement.largest_limit(part)).collect()
}

/// Each part's limit under the site's class, if the statement has such a class.
fn own_limits(statement: &Statement, class: Option<usize>) -> Option<Vec<u128>> {
    let mut limits = largest_limits(statement);
    if class.is_some() || statement.class_limits().is_some() {
        limits[0] = *statement.class_limits()?.get(class?)?;
    }
    Some(limits)
}

/// The blindings of the update's rows. Together with the noise's, they are those of the plus side's masks.
fn blindings(
    statement: &Statement,
    seeds: &Seeds,
    noise: Option<&ProvenNoise>,
) -> Result<Zeroizing<Vec<Scalar>>, ProveError> {
    let (layout, rows) = (statement.layout(), 0..statement.layout().row_count());
    if noise.map(|noise| &noise.statement) != statement.noise_limit().map(|_| statement) {
        return Err(ProveError::OtherStatement);
    }
    // Unmasking opens the other seeds, so only those with neighbours keep a commitment hidden.
    if !seeds.cover(layout, &rows) || !seeds.has_neighbours() {
        return Err(ProveError::MissingSeeds);
    }
    let mut blindings = Seeds::blindings(slice::from_ref(seeds), layout, rows);
    if let Some(noise) = noise {
        for (row, (blinding, &of_noise)) in blindings.iter_mut().zip(noise.blindings.iter()).enumerate() {
            *blinding -= NoiseSigns::of(seeds).apply(row, of_noise);
        }
    }
    Ok(blindings)
}

/// For each row, the blinding of the update minus the noise, less that of the minus side's masks. Each has the blindings of
/// both the self mask and the report mask in it, and one of those is never opened, so it reveals nothing.
fn offsets(statement: &Statement, seeds: &Seeds, noise: &ProvenNoise, of_update: &[Scalar]) -> Vec<u8> {
    let (signs, rows) = (NoiseSigns::of(seeds), 0..of_update.len());
    let of_masks = Seeds::blindings(&[seeds.clone().on(Some(Side::Minus))], statement.layout(), rows.clone());
    let offset = |row: usize| of_update[row] - signs.apply(row, noise.blindings[row]) - of_masks[row];
    rows.flat_map(|row| offset(row).to_bytes()).collect()
}
