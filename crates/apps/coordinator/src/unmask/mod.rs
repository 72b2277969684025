//! The replicas' work from the sealed batches to the next version. The leader sees only its figures and hashes.
//!
//! 1. Each replica takes a [part] of the sum. It adds the batches, removes the masks, checks the rows against their
//!    commitments and measures them. The rows stay there, in a [scratch space](scratch).
//! 2. The leader judges the figures, and sends every replica the recipe for the step.
//! 3. Each replica [collects](collect) the step of every part, and [makes](make) the version from its own copy of the base.
//!
//! `journal/stepping-in-ranges.md` has the design.

mod base;
mod collect;
mod gather;
mod make;
mod part;
mod parts;
mod receiver;
mod scratch;
mod share_out;
mod twice;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tokio::sync::OnceCell;
use tracing::error;
use wardround_ledger::{Counted, Decision, Failure, Study, Unmasking};
use wardround_model::StepError;
use wardround_net::blocking;
use wardround_protocol::{AbortReason, RoundId, UploadFormat};
use wardround_secagg::{Opened, Pass};

pub use self::base::Base;
pub use self::gather::Gathered;
pub use self::make::Maker;
pub use self::parts::Parts;
pub use self::scratch::ScratchRoom;
pub use self::share_out::Done;
use crate::intake::Intake;
use crate::log::LogView;
use crate::peers::gossip::Gossip;
use crate::resources::pieces::for_each_piece;
use crate::store::files::Files;

/// Unmasks ranges of sums, for the leader or at its request.
#[derive(Clone)]
pub struct RangeUnmasker {
    pub log: Arc<LogView>,
    pub gossip: Arc<Gossip>,
    pub intake: Arc<Intake>,
    pub files: Files,
    pub room: ScratchRoom,
}

/// One node's work on the sum of a sealed round. It waits for as long as shares or batches are missing, so drop it when
/// the round is over.
pub struct SealedSum {
    pub format: Arc<UploadFormat>,
    node: RangeUnmasker,
    round: RoundId,
    counted: Arc<Counted>,
    /// Indexed by [`Pass`].
    passes: [OnceCell<Result<Arc<Shares>, Decision>>; 2],
}

/// The round once it has the shares of a pass, and the masks that this pass alone opens.
pub struct Shares {
    pub unmasking: Unmasking,
    pub masks: Opened,
}

/// Why some work on a sum gave no result.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Setback {
    #[error("{0:?}")]
    Sum(Failure),
    /// A file could not be read or written, or a peer did not answer. The work may be tried again.
    #[error("{0}")]
    Trouble(String),
}

impl RangeUnmasker {
    /// Waits until this node's ledger has the round's seal.
    pub async fn sum_of(&self, round: RoundId) -> io::Result<SealedSum> {
        let counted = Arc::new(self.until(round, |study| study.round()?.counted()).await);
        let format = self.intake.formats.of_round(round).await?;
        Ok(SealedSum { format, node: self.clone(), round, counted, passes: Default::default() })
    }

    pub fn note_own_fault(&self, round: RoundId, fault: &str) {
        self.intake.effort.own_faults.inc();
        error!("a node has miscomputed the sum of round {}; check the nodes' memory: {fault}", round.number);
    }

    /// Waits until this node, as the leader, is committing the last shares of the pass.
    async fn foreseen(&self, round: RoundId, pass: Pass) -> Unmasking {
        let mut ledgers = self.log.signals().of(round.study).await.foreseen.subscribe();
        loop {
            let ledger = ledgers.borrow_and_update().clone();
            let unmasking = ledger.and_then(|it| it.studies().get(round.study)?.unmasking_after(pass));
            if let Some(unmasking) = unmasking.filter(|it| it.round == round.number) {
                return unmasking;
            }
            _ = ledgers.changed().await;
        }
    }

    /// Waits until `look` finds something in the study while this round is under way.
    async fn until<T>(&self, round: RoundId, look: impl Fn(&Study) -> Option<T>) -> T {
        let mut changes = self.log.signals().of(round.study).await.changes();
        loop {
            let found = {
                let ledger = self.log.ledger();
                ledger.open_round(round).and(ledger.studies().get(round.study)).and_then(&look)
            };
            if let Some(found) = found {
                return found;
            }
            _ = changes.changed().await;
        }
    }
}

impl SealedSum {
    /// Waits for the shares of a pass, and rebuilds its masks.
    pub async fn shares(&self, pass: Pass) -> Result<Arc<Shares>, Decision> {
        let rebuild = async || {
            let unmasking = tokio::select! {
                biased;
                logged = self.node.until(self.round, |study| study.unmasking_after(pass)) => logged,
                foreseen = self.node.foreseen(self.round, pass) => foreseen,
            };
            blocking(move || Ok(Arc::new(Shares { masks: unmasking.masks(pass)?, unmasking }))).await
        };
        self.passes[pass as usize].get_or_init(rebuild).await.clone()
    }

    /// Removes one pass's masks from the words of these rows, on all cores.
    pub async fn take_off(&self, shares: &Arc<Shares>, rows: Range<usize>, mut words: Vec<u8>) -> Vec<u8> {
        let (format, shares) = (self.format.clone(), shares.clone());
        blocking(move || {
            let masker = shares.masks.masker(format.layout());
            for_each_piece(&format, rows, &mut words, |rows, _, piece| format.mask(&masker, rows, piece));
            words
        })
        .await
    }
}

impl From<Failure> for Setback {
    fn from(failure: Failure) -> Self {
        Self::Sum(failure)
    }
}

impl From<Decision> for Setback {
    fn from(decision: Decision) -> Self {
        Self::Sum(decision.into())
    }
}

impl From<io::Error> for Setback {
    fn from(error: io::Error) -> Self {
        Self::Trouble(error.to_string())
    }
}

impl From<StepError> for Setback {
    fn from(error: StepError) -> Self {
        match error {
            StepError::Unreadable => Self::Trouble(error.to_string()),
            StepError::Stopped(_) => Failure::Node("a row has changed since its check".into()).into(),
            StepError::Disagreement { tensor, held_back_by, .. } => {
                tracing::warn!("{error}");
                Decision::Disagree { tensor, held_back_by }.into()
            }
            StepError::Misfit => Failure::Node(error.to_string()).into(),
            StepError::UpdateLength { .. } | StepError::StateLength { .. } | StepError::NotFinite { .. } => {
                Decision::Abort(AbortReason::Garbage).into()
            }
        }
    }
}
