//! What goes into the state machine, and what comes out.

use std::fmt;

use bytes::Bytes;
use wardround_identity::{Digest, Name, Signed};
use wardround_model::{Model, Trained};
use wardround_protocol::privacy::Noised;
use wardround_protocol::{KeepUp, Refusal, SiteEvents, SiteMessage, Upload, WithdrawalCause};

use super::{MaskJob, Masked, Memory, Misbehaviour, ProofJob, TrainJob};

/// Something that happened. An input for a round that the site has left is ignored.
pub enum Input {
    /// The trainer's sample count changed. It takes effect with the next round.
    Samples(u64),
    /// The answer to the latest poll.
    SiteEvents(SiteEvents),
    /// The result of [`Effect::Train`]. `base` is the model that was trained on.
    Trained { round: u64, base: Model, trained: Trained },
    /// The same in a study with differential privacy, in which nothing else is masked.
    Noised { round: u64, base: Model, noised: Noised },
    /// The result of [`Effect::Mask`].
    Masked(Masked),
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
    /// Fetch the job's base version, check its hash, and train on it.
    Train(TrainJob),
    /// Fetch this step, if the site holds the version before. Nothing is trained on it, so nothing rests on its truth.
    KeepUp(KeepUp),
    /// Run this job, which takes a while. If it has a [`Charge`](crate::Charge), record that on the disk first.
    Mask(MaskJob),
    /// Offer this until it is accepted or refused, in place of any offer under way. Keep its bytes on disk first, for
    /// as long as [`Site::needs_upload`](crate::Site::needs_upload).
    Upload(Outgoing),
    /// Warn the hospital that this is upload number `uploads` on one model. Honest retries cause that too, but two
    /// sums on one model can expose an update, and a site cannot see which sums were opened.
    UploadedAgain { round: u64, version: u64, uploads: u32 },
    /// Run this job, which takes a while, and send what it makes until that is answered, whatever rounds end meanwhile.
    Prove(Box<ProofJob>),
    /// An inquest asks about a round of which the site has kept nothing. Only an operator can excuse it.
    CannotProve { round: u64 },
    /// Cancel the download, the training and the upload.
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
pub struct Outgoing {
    pub upload: Signed<Upload>,
    pub size: u64,
    /// `None` if a reboot has lost them. If a node then asks for any, report [`WithdrawalCause::UpdateLost`].
    pub bytes: Option<Bytes>,
    /// Whether it was signed before the last boot, so that a node may have accepted it already.
    pub predates_boot: bool,
}

impl Outgoing {
    /// The bytes from `offset` on, if the site has them. It always has none at all.
    pub fn rest(&self, offset: u64) -> Option<Bytes> {
        if offset >= self.size {
            return Some(Bytes::new());
        }
        self.bytes.as_ref().map(|bytes| bytes.slice(offset as usize..))
    }
}

impl fmt::Debug for Outgoing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Outgoing").field("upload", &self.upload).finish_non_exhaustive()
    }
}
