//! Opens a sealed round's sum in two passes: first its size histograms, and then, if they allow it, its updates.
//!
//! The leader spends most of that time waiting for holders, and does what it can meanwhile. It loads the base model,
//! and adds up the last words of the batches, which for a small model are all of them. Only the words before those wait
//! for the last share, and are then unmasked by all nodes together.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use wardround_ledger::{Command, Decision, Study, Unmasked, Unmasking};
use wardround_model::Model;
use wardround_net::blocking;
use wardround_planted::{Bug, is_planted};
use wardround_protocol::RoundId;
use wardround_secagg::encoding::UploadFormat;
use wardround_secagg::{Masks, Pass};

use crate::files::Files;
use crate::log::Log;
use crate::peers::Part;
use crate::unmask_range::{self, RangeUnmasker};

/// How many of an upload's last words the leader unmasks alone, unless the size histograms are more. With 300 sites, a tenth of
/// them absent, that is about the least work that is worth handing to another node.
const LAST_WORDS: usize = 1 << 17;

/// Turns a sealed round's sum into the next model.
pub struct Unmasker {
    pub log: Arc<Log>,
    pub files: Files,
    pub range_unmasker: RangeUnmasker,
}

/// What a round's next version is made from, besides its sum.
struct Base {
    model: Model,
    optimizer_state: Option<Bytes>,
    encoding: UploadFormat,
}

impl Unmasker {
    /// The inner error is the decision that ends the round without a version. It waits for as long as shares or batches
    /// are missing, so drop it when the round is over.
    pub async fn run(&self, term: u64, round: RoundId) -> io::Result<Result<Unmasked, Decision>> {
        let base = Arc::new(self.load_base(round).await?);
        Ok(self.open(term, round, base).await)
    }

    async fn load_base(&self, round: RoundId) -> io::Result<Base> {
        let over = || io::Error::other("the round is over");
        let files = self
            .log
            .ledger()
            .studies()
            .get(round.study)
            .map(|study| (study.newest().hash, study.optimizer_state));
        let (mut model, state) = files.ok_or_else(over)?;
        if is_planted(Bug::StaleBase) {
            model = self.log.ledger().studies().get(round.study).ok_or_else(over)?.charter.body.first_model;
        }
        let model = Model::parse(self.files.load(round.study, model).await?).map_err(io::Error::other)?;
        let optimizer_state = match state {
            Some(hash) => Some(self.files.load(round.study, hash).await?),
            None => None,
        };
        let encoding = self.log.ledger().open_round(round).and_then(|round| round.encoding(model.layout()));
        Ok(Base { encoding: encoding.ok_or_else(over)?, model, optimizer_state })
    }

    async fn open(&self, term: u64, round: RoundId, base: Arc<Base>) -> Result<Unmasked, Decision> {
        let histograms = base.encoding.histogram_words();
        let split = histograms.end.saturating_sub(LAST_WORDS).min(histograms.start);
        let (first_words, last_words) = (0..split, split..histograms.end);
        let batches =
            self.until(round, |study| Some(study.round()?.batches().map(|(id, _)| *id).collect())).await;
        let part = |words: Range<usize>, masks: Masks| Part {
            round,
            batches: Vec::clone(&batches),
            masks: masks.within(words.clone()),
            words,
        };

        let adding_up =
            async { Ok(self.range_unmasker.unmask_range(part(last_words, Masks::default())).await) };
        let (last, (unmasking, first_pass)) =
            tokio::try_join!(adding_up, self.masks_of(round, Pass::Histograms, &base))?;
        // A new leader may find that its predecessor has reviewed the size histograms already.
        let needs_review =
            self.log.ledger().studies().get(round.study).is_some_and(Study::can_review_histograms);
        let opening = match needs_review {
            true => {
                Some(review(unmasking, &first_pass, last[histograms.start - split..].to_vec(), &base).await?)
            }
            false => None,
        };

        let second_pass = async {
            if let Some(decision) = opening {
                // The ledger takes this unless a later leader has spoken, and this task is then about to be dropped.
                self.log
                    .insist(Command::Decide { term, study: round.study, round: round.number, decision })
                    .await;
            }
            self.masks_of(round, Pass::Updates, &base).await
        };
        let (last, second_pass) =
            tokio::join!(unmask_range::apply(first_pass.clone(), split, last), second_pass);
        let (unmasking, second_pass) = second_pass?;
        let first = self.range_unmasker.share_out(part(first_words, first_pass.and(second_pass.clone())));
        let (mut sum, last) = tokio::join!(first, unmask_range::apply(second_pass, split, last));
        blocking(move || {
            sum.reserve_exact(last.len());
            sum.extend(last);
            unmasking.finish(sum, &base.model, base.optimizer_state.as_deref())
        })
        .await
    }

    /// Waits for the shares of a pass, and rebuilds its masks.
    async fn masks_of(
        &self,
        round: RoundId,
        pass: Pass,
        base: &Arc<Base>,
    ) -> Result<(Unmasking, Masks), Decision> {
        let (unmasking, base) = (self.until(round, |study| study.unmasking_after(pass)).await, base.clone());
        blocking(move || unmasking.masks(pass, &base.encoding).map(|masks| (unmasking, masks))).await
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

/// Removes the first pass's masks from the sum of the size histograms, and returns the decision to go on, if it may.
async fn review(
    unmasking: Unmasking,
    masks: &Masks,
    mut histograms: Vec<u32>,
    base: &Arc<Base>,
) -> Result<Decision, Decision> {
    let (masks, base) = (masks.clone(), base.clone());
    let decision = blocking(move || {
        masks.apply(base.encoding.histogram_words().start, &mut histograms);
        unmasking.review_histograms(&histograms, &base.encoding)
    });
    match decision.await {
        opening @ Decision::Open(_) => Ok(opening),
        ending => Err(ending),
    }
}
