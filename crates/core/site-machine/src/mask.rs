//! Encodes, masks and hashes an update, a row at a time.
//!
//! No step's work depends on the update's values, so neither the time of the offer nor the pace of the words tells on them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::{fmt, io};

use wardround_encoding::{Clipped, Contribution, Encoding, Measured, UpdateError, Upload};
use wardround_identity::{Digest, Name};
use wardround_model::{Base, Layout, Reporter, Update};
use wardround_proofs::{CommittedNoise, Noised, Row, Rows, Stopped};
use wardround_protocol::privacy::{Noise, Privacy};
use wardround_protocol::{Encoder, MetricSlot, UploadFormat, WithdrawalCause, metric_row};
use wardround_words::Words;
use zeroize::Zeroizing;

use crate::plain::{Plain, Trouble};
use crate::words::Source;
use crate::{Body, Keeping, MaskedWords};

/// An unmasked update with all that it takes to mask it, so that it can be run on any thread.
pub struct MaskJob {
    pub(super) round: u64,
    pub(super) body: Body,
    pub(super) work: Work,
    pub(super) charge: Option<Charge>,
    pub(super) fixed_delay: Option<Duration>,
}

/// What an upload costs in a study with differential privacy.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Charge {
    /// The digest of the study's charter.
    pub charter: Digest,
    pub terms: Privacy,
    pub round: u64,
    /// Names the secrets that mask it, which must never mask another.
    pub masks: Digest,
    /// An upload of noise alone costs nothing.
    pub holds_update: bool,
}

/// What [`MaskJob::run`] made. Its bytes are out of reach until the state machine has recorded them.
pub struct Masked {
    round: u64,
    result: Result<(Made, Clipped), MaskError>,
}

/// Why an update was not masked.
#[derive(Debug, thiserror::Error)]
pub enum MaskError {
    #[error(transparent)]
    Update(#[from] UpdateError),
    #[error("`{}` cannot be sent: {error}", name.escape_debug())]
    Tensor { name: String, error: UpdateError },
    #[error(
        "the trainer did not change the model, while other sites did. Its zeros would hide none of the sites in its team, so \
         the round goes without them all. With named sums, a change of only a few distinct values counts as none"
    )]
    Idle,
    #[error("the model that was trained on cannot be read: {0}")]
    Unreadable(#[from] io::Error),
}

pub(super) struct Made {
    pub hash: Digest,
    pub words: MaskedWords,
    pub witness: Arc<Witness>,
}

/// The integers under an upload's masks, and those masks. The prover needs both.
pub(super) struct Witness {
    pub body: Body,
    pub integers: Integers,
}

pub(super) enum Work {
    Planned {
        update: PlannedUpdate,
        reporter: Reporter,
        slot: MetricSlot,
        ballot: [i64; 2],
        mark_key: Zeroizing<[u8; 32]>,
        must_move: bool,
    },
    Unrounded {
        /// `None` for noise alone.
        update: Option<Arc<Update>>,
        layout: Layout,
        noise: CommittedNoise<Noise>,
        key: Zeroizing<[u8; 32]>,
    },
    Rounded(Noised<Noise, Rounded>),
}

pub(super) enum Integers {
    Planned(Box<Planned>),
    Noised(Box<Noised<Noise, Rounded>>),
}

/// An update that has been encoded under a plan, with its ballot and the two rows that nothing commits to.
pub(super) struct Planned {
    update: PlannedUpdate,
    measured: Arc<Measured>,
    ballot: [i64; 2],
    samples: Words,
    metrics: Words,
}

/// An update whose integers are worked out whenever a row is read. They are the same each time.
pub(super) struct PlannedUpdate {
    pub base: Base,
    pub plain: Arc<Plain>,
    pub weight: u32,
    pub seed: u32,
}

/// A clipped, rotated and rounded update.
pub(super) struct Rounded(Zeroizing<Vec<i64>>);

impl MaskJob {
    /// How many values it works on. Even an upload of samples takes a pass over the whole update.
    pub fn values(&self) -> u64 {
        self.body.format.layout().values().max(self.body.format.size().parameters)
    }

    pub fn round(&self) -> u64 {
        self.round
    }

    /// The length of the words that it will make.
    pub fn word_bytes(&self) -> u64 {
        self.body.format.word_bytes()
    }

    /// What the hospital's budget must record before this job is run, if its study has differential privacy.
    pub fn charge(&self) -> Option<Charge> {
        self.charge
    }

    /// Has a study with differential privacy send noise alone. The budget may have run out since the update was trained.
    pub fn without_update(mut self) -> Self {
        if let (Work::Unrounded { update, .. }, Some(charge)) = (&mut self.work, &mut self.charge) {
            (*update, charge.holds_update) = (None, false);
        }
        self
    }

    /// With differential privacy, how long [`Self::round_update`] must seem to take.
    pub fn fixed_delay(&self) -> Option<Duration> {
        self.fixed_delay
    }

    /// Clips, rotates and rounds a noised study's update. It is the only step whose time may depend on that update.
    pub fn round_update(self) -> Self {
        let work = match (self.work, self.body.format.encoder()) {
            (Work::Unrounded { update, layout, noise, key }, Encoder::Noised(encoding, rotation)) => {
                let update = update.unwrap_or_else(|| Update::zeros(&layout).into());
                let rounded = Rounded(encoding.encode(&*update, rotation, &key).into());
                Work::Rounded(noise.with_update(rounded, &self.body.seeds()))
            }
            (work, _) => work,
        };
        Self { work, ..self }
    }

    pub(crate) fn mask(self, keeping: Keeping) -> Masked {
        let Self { round, body, work, .. } = self.round_update();
        let result = work.encode(&body.format).and_then(|(integers, clipped)| {
            let witness = Arc::new(Witness { body, integers });
            let (words, hash) = MaskedWords::make(witness.clone(), keeping)?;
            Ok((Made { hash, words, witness }, clipped))
        });
        Masked { round, result }
    }
}

impl Work {
    fn encode(self, format: &UploadFormat) -> Result<(Integers, Clipped), MaskError> {
        match self {
            Self::Planned { update, reporter, slot, ballot, mark_key, must_move } => {
                let PlannedUpdate { base, plain, seed, .. } = &update;
                let words = reporter.words(plain.trained.evaluation.as_ref());
                let metrics = metric_row(&slot.fill(&words, plain.trained.is_blurred));
                let prepared = plain
                    .prepare(planned(format), base, *seed)
                    .map_err(|it| MaskError::of(it, base))?
                    .prepared
                    .clone();
                let upload = planned(format).upload(update.contribution(), prepared)?;
                // The nodes count the two lowest classes of size as idle.
                if must_move && upload.class() <= 1 {
                    return Err(MaskError::Idle);
                }
                let (samples, clipped, measured) =
                    (upload.samples(&mark_key), upload.clipped(), upload.into_measured());
                Ok((
                    Integers::Planned(Planned { update, measured, ballot, samples, metrics }.into()),
                    clipped,
                ))
            }
            Self::Rounded(noised) => {
                Ok((Integers::Noised(noised.into()), Clipped { factor: 1.0, is_outlier: false }))
            }
            Self::Unrounded { .. } => unreachable!("only a noised format is given noise"),
        }
    }
}

impl MaskError {
    fn of(trouble: &Trouble, base: &Base) -> Self {
        match trouble {
            Trouble::Update(error @ UpdateError::WholeNumbers { tensor }) => {
                Self::Tensor { name: base.layout().tensors()[*tensor].name.clone(), error: error.clone() }
            }
            Trouble::Update(error) => error.clone().into(),
            Trouble::Unreadable(error) => io::Error::new(error.kind(), error.to_string()).into(),
        }
    }
}

impl Source for Witness {
    fn format(&self) -> &UploadFormat {
        &self.body.format
    }

    fn mask(&self, rows: Range<usize>, bytes: &mut [u8]) -> io::Result<()> {
        match &self.integers {
            Integers::Planned(it) => {
                self.body.mask(&it.rows(&self.body.format), [&it.samples, &it.metrics], rows, bytes);
            }
            Integers::Noised(noised) => self.body.mask_noised(noised, rows, bytes),
        }
        self.check_reads()
    }
}

impl Witness {
    /// Says whether the model has been read without a fault so far. Integers that were worked out after one are wrong.
    pub fn check_reads(&self) -> io::Result<()> {
        if let Integers::Planned(planned) = &self.integers {
            planned.update.base.check_reads()
        } else {
            Ok(())
        }
    }
}

impl Planned {
    /// All the integers that are committed to.
    pub fn rows<'a>(&'a self, format: &'a UploadFormat) -> impl Rows + 'a {
        WithBallot { upload: self.upload(format), ballot_row: format.ballot_row(), ballot: self.ballot }
    }

    pub fn upload<'a>(&'a self, format: &'a UploadFormat) -> Upload<'a> {
        planned(format).resume(self.update.contribution(), self.measured.clone())
    }
}

struct WithBallot<'a> {
    upload: Upload<'a>,
    ballot_row: Option<usize>,
    ballot: [i64; 2],
}

impl Rows for WithBallot<'_> {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        if Some(row.index) != self.ballot_row {
            return self.upload.read(row, values);
        }
        values.copy_from_slice(&self.ballot);
        Ok(())
    }

    fn read_narrow(&self, row: &Row, values: &mut [i32]) -> Result<(), Stopped> {
        self.upload.read_narrow(row, values)
    }
}

impl PlannedUpdate {
    fn contribution(&self) -> Contribution<'_> {
        let trained = wardround_encoding::Trained { update: &self.plain.ready().update, base: &self.base };
        Contribution { trained, sums: &self.plain.trained.sums, weight: self.weight, seed: self.seed }
    }
}

fn planned(format: &UploadFormat) -> &Encoding {
    format.planned().expect("an update without noise has a plan")
}

impl Rows for Rounded {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        self.0.read(row, values)
    }
}

/// Depends on nothing that chance or a failure can change, such as the round's number or the place on the
/// ring, so the same updates from the same sites always make the same version, bit for bit.
pub(super) fn rounding_seed(site: &Name, era: u64) -> u32 {
    let [a, b, c, d, ..] = *Digest::of_value("wardround rounding seed v1", &(site, era)).as_bytes();
    u32::from_le_bytes([a, b, c, d])
}

impl Masked {
    /// How the update was clipped, or why it could not be encoded. For the site's own log only.
    pub fn report(&self) -> Result<Clipped, &MaskError> {
        self.result.as_ref().map(|(_, clipped)| *clipped)
    }

    pub(super) fn round(&self) -> u64 {
        self.round
    }

    pub(super) fn has_only_samples(&self) -> bool {
        let format = self.result.as_ref().ok().map(|(made, _)| &made.witness.body.format);
        format.and_then(UploadFormat::planned).is_some_and(Encoding::only_measures)
    }

    pub(super) fn into_result(self) -> Result<Made, WithdrawalCause> {
        self.result.map(|(made, _)| made).map_err(|error| match error {
            MaskError::Update(UpdateError::NotFinite { .. } | UpdateError::BeyondLimit { .. }) => {
                WithdrawalCause::OutOfRange
            }
            MaskError::Update(_) | MaskError::Tensor { .. } => WithdrawalCause::WrongShape,
            MaskError::Idle => WithdrawalCause::Idle,
            MaskError::Unreadable(_) => WithdrawalCause::TrainerFailed,
        })
    }
}

impl fmt::Debug for MaskJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "MaskJob(round {}, redacted)", self.round)
    }
}
