//! Encodes, masks and hashes an update, a row at a time.
//!
//! All words are masked before the first leaves, so the pace at which they are sent says nothing of their values.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use wardround_encoding::{Clipped, Contribution, Encoding, Measured, UpdateError, Upload};
use wardround_identity::{Digest, Name};
use wardround_model::{Base, Reporter, Trained, Update};
use wardround_proofs::{CommittedNoise, Noised, Row, Rows, Stopped};
use wardround_protocol::privacy::{Noise, Privacy};
use wardround_protocol::{Encoder, UploadFormat, WithdrawalCause, metric_row};
use zeroize::Zeroizing;

use crate::Body;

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
    result: Result<(MaskedWords, Clipped), UpdateError>,
}

pub(super) struct MaskedWords {
    pub hash: Digest,
    pub words: Bytes,
    pub witness: Witness,
}

/// The integers under an upload's masks, and those masks. The prover needs both.
pub(super) struct Witness {
    pub body: Body,
    pub integers: Integers,
}

pub(super) enum Work {
    Planned { update: PlannedUpdate, reporter: Reporter, mark_key: Zeroizing<[u8; 32]> },
    Unrounded { update: Update, noise: CommittedNoise<Noise>, key: Zeroizing<[u8; 32]> },
    Rounded(Noised<Noise, Rounded>),
}

pub(super) enum Integers {
    Planned(PlannedUpdate, Box<Measured>),
    Noised(Noised<Noise, Rounded>),
}

/// An update whose integers are worked out whenever a row is read. They are the same each time.
pub(super) struct PlannedUpdate {
    pub base: Base,
    pub trained: Trained,
    pub weight: u32,
    pub seed: u32,
}

/// A clipped, rotated and rounded update.
pub(super) struct Rounded(Zeroizing<Vec<i64>>);

impl MaskJob {
    /// How many integers it works on.
    pub fn values(&self) -> u64 {
        self.body.format.layout().values()
    }

    /// What the hospital's budget must record before this job is run, if its study has differential privacy.
    pub fn charge(&self) -> Option<Charge> {
        self.charge
    }

    /// With differential privacy, how long [`Self::round_update`] must seem to take.
    pub fn fixed_delay(&self) -> Option<Duration> {
        self.fixed_delay
    }

    /// Clips, rotates and rounds a noised study's update. It is the only step whose time may depend on that update.
    pub fn round_update(self) -> Self {
        let work = match (self.work, self.body.format.encoder()) {
            (Work::Unrounded { update, noise, key }, Encoder::Noised(encoding, rotation)) => {
                let rounded = Rounded(encoding.encode(&update, rotation, &key).into());
                Work::Rounded(noise.with_update(rounded, &self.body.seeds()))
            }
            (work, _) => work,
        };
        Self { work, ..self }
    }

    pub(crate) fn mask(self) -> Masked {
        let Self { round, body, work, .. } = self.round_update();
        let masked = match work {
            Work::Planned { update, reporter, mark_key } => {
                let metrics = metric_row(&reporter.words(update.trained.evaluation.as_ref()));
                let (encoding, contribution) = update.under(&body.format);
                let masked = encoding.encode(contribution).and_then(Upload::if_wanted).map(|upload| {
                    let words = body.words(&upload, &upload.marks(&mark_key), &metrics);
                    (words, upload.clipped(), upload.into_measured())
                });
                masked.map(|(words, clipped, measured)| {
                    (words, clipped, Integers::Planned(update, measured.into()))
                })
            }
            Work::Rounded(noised) => {
                let words = body.noised_words(&noised);
                Ok((words, Clipped { factor: 1.0, is_outlier: false }, Integers::Noised(noised)))
            }
            Work::Unrounded { .. } => unreachable!("only a noised format is given noise"),
        };
        let result = masked.map(|(words, clipped, integers)| {
            (MaskedWords { hash: Digest::of(&words), words, witness: Witness { body, integers } }, clipped)
        });
        Masked { round, result }
    }
}

impl PlannedUpdate {
    pub fn under<'a>(&'a self, format: &'a UploadFormat) -> (&'a Encoding, Contribution<'a>) {
        let encoding = format.planned().expect("an update without noise has a plan");
        let trained = wardround_encoding::Trained { update: &self.trained.update, base: &self.base };
        (encoding, Contribution { trained, sums: &[], weight: self.weight, seed: self.seed })
    }
}

impl Rows for Rounded {
    fn read(&self, row: &Row, values: &mut [i64]) -> Result<(), Stopped> {
        self.0.read(row, values)
    }
}

/// Depends on nothing that chance or a failure can change, such as the round's number or the place on the
/// ring, so the same updates from the same sites always make the same version, bit for bit.
pub(super) fn rounding_seed(site: &Name, base_version: u64) -> u32 {
    let [a, b, c, d, ..] = *Digest::of_value("wardround rounding seed v1", &(site, base_version)).as_bytes();
    u32::from_le_bytes([a, b, c, d])
}

impl Masked {
    /// How the update was clipped, or why it could not be encoded. For the site's own log only.
    pub fn report(&self) -> Result<Clipped, &UpdateError> {
        self.result.as_ref().map(|(_, clipped)| *clipped)
    }

    pub(super) fn round(&self) -> u64 {
        self.round
    }

    pub(super) fn into_result(self) -> Result<MaskedWords, WithdrawalCause> {
        match self.result {
            Ok((masked, _)) => Ok(masked),
            Err(UpdateError::NotFinite { .. } | UpdateError::BeyondLimit { .. }) => {
                Err(WithdrawalCause::OutOfRange)
            }
            Err(UpdateError::NoChange) => Err(WithdrawalCause::NoChange),
            Err(_) => Err(WithdrawalCause::WrongShape),
        }
    }
}

impl fmt::Debug for MaskJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "MaskJob(round {}, redacted)", self.round)
    }
}
