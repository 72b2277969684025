//! The parts of sums that this node has checked, which it keeps until their rounds end.

use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use wardround_ledger::{Cursors, Failure};
use wardround_model::Slice;

use super::part::CheckedPart;
use super::{RangeUnmasker, SealedSum, Setback};
use crate::peers::{Measured, Part, RangeOutcome, WantedSlices};

/// Any replica can do any part. One that is asked for the slices of a part that it lacks checks that part first.
pub struct Parts {
    pub node: RangeUnmasker,
    kept: Mutex<Vec<(Part, Arc<Checking>)>>,
}

type Checking = OnceCell<(Arc<CheckedPart>, Measured)>;

impl Parts {
    pub fn new(node: RangeUnmasker) -> Self {
        Self { node, kept: Mutex::default() }
    }

    /// Checks a part of this sum, unless that has been done.
    pub async fn check(&self, sum: &SealedSum, part: &Part) -> Result<RangeOutcome, Setback> {
        match self.checked(sum, part).await {
            Ok((_, measured)) => Ok(RangeOutcome::Checked(measured)),
            Err(Err(Setback::Sum(Failure::Node(fault)))) => Ok(RangeOutcome::Miscomputed(fault)),
            Err(other) => other,
        }
    }

    /// It waits for as long as shares or batches are missing, so drop it when the round is over.
    pub async fn slices(
        self: &Arc<Self>,
        wanted: WantedSlices,
    ) -> BoxStream<'static, Result<Slice, Setback>> {
        let WantedSlices { part, recipe, skipped } = wanted;
        let checking = async {
            if let Some((checked, _)) = self.checking(&part).get() {
                return Ok(checked.clone());
            }
            match self.checked(&self.node.sum_of(part.round).await?, &part).await {
                Ok((checked, _)) => Ok(checked),
                Err(outcome) => {
                    outcome.and(Err(Failure::Node("a part failed its second check".into()).into()))
                }
            }
        };
        let slices = match checking.await {
            Ok(checked) => checked.slices(recipe, skipped).err_into().boxed(),
            Err(setback) => stream::iter([Err(setback)]).boxed(),
        };
        let parts = self.clone();
        let begin_again = move |setback| {
            parts.kept.lock().retain(|(kept, _)| *kept != part);
            let Setback::Sum(Failure::Node(fault)) = setback else { return setback };
            parts.node.note_own_fault(part.round, &fault);
            Setback::Trouble(fault)
        };
        slices.map_err(begin_again).boxed()
    }

    /// Slices that are on their way to a node still get there.
    pub fn forget_ended(&self, cursors: &Cursors) {
        self.kept.lock().retain(|(part, _)| !cursors.has_ended(part.round));
    }

    async fn checked(
        &self,
        sum: &SealedSum,
        part: &Part,
    ) -> Result<(Arc<CheckedPart>, Measured), Result<RangeOutcome, Setback>> {
        let check = async || sum.check(part.strips.clone(), part.attempt).await.map_err(Err)?.map_err(Ok);
        self.checking(part).get_or_try_init(check).await.cloned()
    }

    /// A new part takes the place of those that it overlaps, so a node never keeps more than one sum of a round.
    fn checking(&self, part: &Part) -> Arc<Checking> {
        let mut kept = self.kept.lock();
        if let Some((_, known)) = kept.iter().find(|(known, _)| known == part) {
            return known.clone();
        }
        let is_apart =
            |old: &Part| old.strips.end <= part.strips.start || part.strips.end <= old.strips.start;
        kept.retain(|(old, _)| old.round != part.round || is_apart(old));
        kept.push_mut((part.clone(), Arc::default())).1.clone()
    }
}
