//! The one heavy computation of a round: encode, mask and hash the update, all in the trainer's buffer.

use std::{fmt, thread};

use bytes::Bytes;
use wardround_identity::{Digest, Name};
use wardround_model::{Model, Reporter, Trained};
use wardround_planted::{Bug, is_planted};
use wardround_protocol::WithdrawalCause;
use wardround_protocol::privacy::{Noised, Privacy};
use wardround_secagg::encoding::{Clipped, EncodeError, Encoded, Encoding, NoisedEncoding, Rounding};
use wardround_secagg::inquest::{Bounds, Shape};

use super::placement::CheckedMasks;

/// An unmasked update with all that it takes to mask it, so that it can be run on any thread.
pub struct MaskJob {
    pub(super) round: u64,
    pub(super) masks: CheckedMasks,
    pub(super) work: Work,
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

/// What a site's training has made.
pub(super) enum Contents {
    Plain(Trained),
    Noised(Noised),
}

pub(super) enum Work {
    Learned {
        encoding: Encoding,
        weight: u32,
        rounding: Rounding,
        base: Model,
        trained: Trained,
        reporter: Reporter,
    },
    Noised {
        encoding: NoisedEncoding,
        noised: Noised,
        charge: Charge,
    },
}

/// What [`MaskJob::run`] made. Its bytes are out of reach until the state machine has recorded them.
pub struct Masked {
    round: u64,
    pub(super) shape: Shape,
    pub(super) bounds: Bounds,
    result: Result<Body, EncodeError>,
}

struct Body {
    hash: Digest,
    bytes: Bytes,
    clipped: Clipped,
}

/// The most threads that apply masks. Beyond this, encoding and hashing take most of the time anyway.
const MOST_THREADS: usize = 4;
/// The fewest words that are worth a thread.
const LEAST_PART_WORDS: usize = 1 << 16;

impl MaskJob {
    /// What the hospital's budget must record before this job is run, if its study has differential privacy.
    pub fn charge(&self) -> Option<Charge> {
        match self.work {
            Work::Learned { .. } => None,
            Work::Noised { charge, .. } => Some(charge),
        }
    }

    pub fn run(self) -> Masked {
        let (shape, bounds, encoded) = match self.work {
            Work::Learned { encoding, weight, rounding, base, trained, reporter } => {
                let metrics = reporter.words(trained.evaluation.as_ref());
                let base = base.with_remainders(&trained.remainders);
                let encoded = encoding.encode(trained.update, &base, weight, &metrics, &rounding);
                (encoding.shape(), encoding.bounds(weight), encoded)
            }
            Work::Noised { encoding, noised, .. } => {
                let encoded = Encoded { words: encoding.encode(noised), clipped: Clipped::NOTHING };
                (encoding.shape(), encoding.bounds(), Ok(encoded))
            }
        };
        Masked { round: self.round, shape, bounds, result: encoded.map(|encoded| mask(encoded, &self.masks)) }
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
    pub fn report(&self) -> Result<&Clipped, &EncodeError> {
        self.result.as_ref().map(|masked| &masked.clipped)
    }

    pub(super) fn round(&self) -> u64 {
        self.round
    }

    pub(super) fn into_result(self) -> Result<(Digest, Bytes), WithdrawalCause> {
        match self.result {
            Ok(masked) => Ok((masked.hash, masked.bytes)),
            Err(EncodeError::NotFinite { .. } | EncodeError::BeyondLimit { .. }) => {
                Err(WithdrawalCause::OutOfRange)
            }
            Err(_) => Err(WithdrawalCause::WrongShape),
        }
    }
}

impl fmt::Debug for MaskJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "MaskJob(round {}, redacted)", self.round)
    }
}

/// The last site's masking is time that the whole round waits for, so a large update is masked in parts, side by side.
fn mask(Encoded { mut words, clipped }: Encoded, masks: &CheckedMasks) -> Body {
    let threads = thread::available_parallelism().map_or(1, usize::from).min(MOST_THREADS);
    let part_words = words.len().div_ceil(threads).next_multiple_of(LEAST_PART_WORDS);
    let mut hasher = blake3::Hasher::new();
    thread::scope(|scope| {
        let mut parts = (0..).step_by(part_words).zip(words.chunks_mut(part_words));
        let first = parts.next();
        let others: Vec<_> = parts.map(|part| scope.spawn(move || mask_part(masks, part))).collect();
        let others = others.into_iter().map(|other| other.join().expect("masking does not panic"));
        for bytes in first.map(|part| mask_part(masks, part)).into_iter().chain(others) {
            hasher.update(bytes);
        }
    });
    Body { hash: hasher.finalize().into(), bytes: Bytes::from_owner(Words(words)), clipped }
}

fn mask_part<'a>(masks: &CheckedMasks, (first_word, words): (usize, &'a mut [u32])) -> &'a [u8] {
    if !is_planted(Bug::UploadNotMasked) {
        masks.apply(first_word, words);
    }
    words.iter_mut().for_each(|word| *word = word.to_le());
    bytemuck::cast_slice(words)
}

/// Lends words to [`Bytes`] without copying them.
struct Words(Vec<u32>);

impl AsRef<[u8]> for Words {
    fn as_ref(&self) -> &[u8] {
        bytemuck::cast_slice(&self.0)
    }
}
