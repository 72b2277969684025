//! Adds the sealed batches, removes their masks and checks the sum against the commitments, each replica a range of rows.
//!
//! Batches stay where they are, and each node fetches only its range of their words. So however many nodes there are, none
//! moves much more than one batch's bytes. `journal/scale-out.md` compares this with a leader that works alone.

mod gather;
mod share_out;

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use wardround_ledger::{Counted, Decision, Failure, Study, Unmasking};
use wardround_net::blocking;
use wardround_proofs::{CheckRecord, SumError};
use wardround_protocol::{RoundId, UploadFormat};
use wardround_secagg::{Opened, Pass};

pub use self::gather::Gathered;
pub use self::share_out::Done;
use crate::intake::Intake;
use crate::log::LogView;
use crate::peers::gossip::Gossip;
use crate::pieces::for_each_piece;
use crate::sum_tap::SumPlace;

/// Unmasks ranges of sums, for the leader or at its request.
#[derive(Clone)]
pub struct RangeUnmasker {
    pub log: Arc<LogView>,
    pub gossip: Arc<Gossip>,
    pub intake: Arc<Intake>,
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

/// What came of checking a range of rows.
#[derive(Clone, Serialize, Deserialize)]
pub enum RangeOutcome {
    Checked { record: CheckRecord, words: Bytes },
    Spoiled { row: usize },
    MayHaveWrapped { row: usize },
}

impl RangeUnmasker {
    /// Waits until this node's ledger has the round's seal.
    pub async fn sum_of(&self, round: RoundId) -> io::Result<SealedSum> {
        let counted = Arc::new(self.until(round, |study| study.round()?.counted()).await);
        let format = self.intake.formats.of_round(round).await?;
        Ok(SealedSum { format, node: self.clone(), round, counted, passes: Default::default() })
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
            let unmasking = self.node.until(self.round, |study| study.unmasking_after(pass)).await;
            blocking(move || Ok(Arc::new(Shares { masks: unmasking.masks(pass)?, unmasking }))).await
        };
        self.passes[pass as usize].get_or_init(rebuild).await.clone()
    }

    /// Unmasks and checks rows of values. All but the last pass's masks and the check is done while the holders answer.
    pub async fn unmask(&self, rows: Range<usize>) -> Result<RangeOutcome, Failure> {
        if rows.start > rows.end || rows.end > self.format.layout().value_rows().end {
            return Err(Failure::Node(format!("the sum has no rows {rows:?}")));
        }
        let first_pass = async { Ok(self.shares(Pass::Reports).await?) };
        let (gathered, first) = tokio::try_join!(self.gather(rows, 0), first_pass)?;
        let (gathered, second) = tokio::join!(self.take_off(&first, gathered), self.shares(Pass::Updates));
        let second = second?;
        let Gathered { rows, mut words, total } = self.take_off(&second, gathered).await;
        let (format, tap) = (self.format.clone(), self.node.intake.tap.clone());
        blocking(move || {
            tap.show(SumPlace::Unmasked, &mut words);
            let seeds = first.masks.clone().and(second.masks.clone()).seeds();
            let checked = total.check(rows.clone(), format.integers(rows, &words), &seeds, &mut rand::rng());
            match checked.map(|checked| checked.into_record()) {
                Ok(record) => {
                    tap.show(SumPlace::Range, &mut words);
                    Ok(RangeOutcome::Checked { record, words: words.into() })
                }
                Err(SumError::Spoiled { row }) => Ok(RangeOutcome::Spoiled { row }),
                Err(SumError::MayHaveWrapped { row }) => Ok(RangeOutcome::MayHaveWrapped { row }),
                Err(other) => Err(Failure::Node(other.to_string())),
            }
        })
        .await
    }

    /// Removes one pass's masks, on all cores.
    pub async fn take_off(&self, shares: &Arc<Shares>, mut sum: Gathered) -> Gathered {
        let (format, shares) = (self.format.clone(), shares.clone());
        blocking(move || {
            let masker = shares.masks.masker(format.layout());
            for_each_piece(&format, sum.rows.clone(), &mut sum.words, |rows, _, piece| {
                format.mask(&masker, rows, piece);
            });
            sum
        })
        .await
    }
}
