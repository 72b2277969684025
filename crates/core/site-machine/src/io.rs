//! What goes into the state machine, and what comes out.

use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use rand::CryptoRng;
use wardround_identity::{Digest, Name, Signed};
use wardround_model::{Base, Trained, Update};
use wardround_protocol::{KeepUp, Refusal, SiteEvents, SiteMessage, Upload, WithdrawalCause};

use super::{
    Committed, Drawn, Keeping, MaskJob, Masked, MaskedWords, Memory, Misbehaviour, NoiseJob, PrepareJob,
    Prepared, ProveJob, Proven, ReplyJob, TrainJob,
};

/// Something that happened. An input for a round that the site has left is ignored, unless it ends a training that goes on.
pub enum Input {
    /// The trainer's sample count changed. It takes effect with the next round.
    Samples(u64),
    /// The answer to the latest poll.
    SiteEvents(SiteEvents),
    /// The result of [`Effect::Train`]. `round` is the job's, and `base` is the model that was trained on.
    Trained { round: u64, base: Base, trained: Trained },
    /// The same in a study with differential privacy. There is no `update` if the site sends noise alone, and `delay`
    /// becomes the mask job's [fixed delay](MaskJob::fixed_delay).
    Noised { round: u64, base: Base, update: Option<Update>, delay: Duration },
    /// The result of [`Effect::DrawNoise`].
    Noise(Committed),
    /// The result of [`Effect::Prepare`].
    Prepared(Prepared),
    /// The result of [`Effect::Mask`].
    Masked(Masked),
    /// The result of [`Effect::Prove`].
    Proven(Proven),
    /// Training gave no update, or a node asked for bytes that the site no longer has.
    Failed { round: u64, cause: WithdrawalCause },
    /// The coordinator refused a message.
    Refused { round: u64, reason: Refusal },
}

/// Something for the shell to do.
#[derive(Debug)]
pub enum Effect {
    /// Replace the stored memory, and fsync it before any later effect. It is always first in its list.
    Persist(Memory),
    /// Send this after the messages before it, and again until it is answered or the round is over.
    Send(SiteMessage),
    /// Fetch the job's base version, check its hash, and train on it, whatever rounds end meanwhile. A site that has
    /// withdrawn after a reboot trains too, for the next attempt.
    Train(TrainJob),
    /// The site has joined a further attempt with the update that it has, or that its trainer is still at work on.
    KeepTraining { job: TrainJob, is_finished: bool },
    /// Cancel the download and the training.
    StopTraining,
    /// Fetch this step, if the site holds the version before. Nothing is trained on it, so nothing rests on its truth.
    KeepUp(KeepUp),
    /// Run this job to its end, whatever rounds end meanwhile. A site with noise deals only once it has the result.
    DrawNoise(NoiseJob),
    /// Run this job. The site proves only once it has the result.
    Prepare(PrepareJob),
    /// Run this job, which takes a while. If it has a [`Charge`](crate::Charge), record that on the disk first.
    Mask(MaskJob),
    /// Offer this until it is accepted or refused, in place of any offer under way. Keep the spool of its words for as long
    /// as [`Site::needs_upload`](crate::Site::needs_upload).
    Upload(Outgoing),
    /// Run this job, which takes a while, as the words are sent.
    Prove(ProveJob),
    /// Put `record` on disk after the words of this round's upload, and then send `bytes` after them.
    Trailer { round: u64, bytes: Bytes, record: Bytes },
    /// Warn the hospital that this is upload number `uploads` on one model. Honest retries cause that too, but two
    /// sums on one model can expose an update, and a site cannot see which sums were opened.
    UploadedAgain { round: u64, version: u64, uploads: u32 },
    /// Run this job, which takes a while, and send what it makes until that is answered, whatever rounds end meanwhile.
    Reply(Box<ReplyJob>),
    /// An inquest asks about a round of which the site has kept nothing, so it is suspended for a while.
    CannotAnswer { round: u64 },
    /// Cancel the upload.
    StopWork,
    /// Stop work as well, and drop the messages not yet answered.
    RoundOver,
    /// The coordinator lied. The site's answer to that is among the other effects.
    Caught { round: u64, lie: Misbehaviour },
    /// The site was invited under a charter that the root signed and its hospital did not approve, and has ignored that.
    /// An honest node sends a site only the site events of the study that it polls for.
    NotApproved { study: Name, charter: Digest },
    /// The study has saved its last version.
    Finished,
}

/// A signed upload and its masked bytes.
#[derive(Clone)]
pub struct Outgoing<Words = MaskedWords> {
    pub upload: Signed<Upload>,
    /// The bytes of the words and the trailer together.
    pub size: u64,
    /// `None` if a reboot has lost them or the trailer. If a node then asks for any bytes, report
    /// [`WithdrawalCause::UpdateLost`].
    pub words: Option<Words>,
    /// `None` until the proof is made. It then comes as [`Effect::Trailer`].
    pub trailer: Option<Bytes>,
    /// Whether it was signed before the last boot, so that a node may have accepted it already.
    pub predates_boot: bool,
}

impl NoiseJob {
    /// Draws the noise, and commits to it.
    pub fn run(self, sample: fn(u32) -> i64, rng: &mut impl CryptoRng) -> Input {
        self.draw(sample).commit(rng)
    }
}

impl Drawn {
    pub fn commit(self, rng: &mut impl CryptoRng) -> Input {
        Input::Noise(self.committed(rng))
    }
}

impl PrepareJob {
    pub fn run(self, rng: &mut impl CryptoRng) -> Input {
        Input::Prepared(self.prepare(rng))
    }
}

impl MaskJob {
    /// Runs without a spool.
    pub fn run(self) -> Input {
        self.run_with(Keeping::default())
    }

    /// Runs on the current `rayon` pool.
    pub fn run_with(self, keeping: Keeping) -> Input {
        Input::Masked(self.mask(keeping))
    }
}

impl ProveJob {
    /// Runs on the current `rayon` pool. Without noise, it ends early once the site has left the round.
    pub fn run(self, rng: &mut impl CryptoRng) -> Input {
        Input::Proven(self.prove(rng))
    }
}

impl Outgoing {
    /// The same with all its words at once, for a caller that knows them to be few.
    pub fn in_memory(self) -> Outgoing<Bytes> {
        let Self { upload, size, words, trailer, predates_boot } = self;
        let words = words.and_then(|words| words.piece_at(0, size).ok());
        Outgoing { upload, size, words, trailer, predates_boot }
    }
}

impl<Words> fmt::Debug for Outgoing<Words> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Outgoing").field("upload", &self.upload).finish_non_exhaustive()
    }
}
