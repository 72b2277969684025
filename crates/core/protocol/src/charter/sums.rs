//! What follows from a charter's named sums.

use std::collections::BTreeSet;

use wardround_identity::Name;
use wardround_model::{BadSums, Base, Copies, Layout, Optimizer, Trained};
use wardround_plan::ClipNorm;

use super::Charter;
use crate::Risk;

#[derive(Debug, thiserror::Error)]
#[error(
    "the runs of this series could count different hospitals, and the difference of their named sums would then be one \
     hospital's own numbers. Sign a series that names its hospitals in `sites` and has their number as its `quorum`, or \
     accept the risk with accepted_risks = [\"changing_sites\"]"
)]
pub struct RunsMayDiffer;

impl Charter {
    /// Whether every version must count the sites that the one before it did. Sums change little from round to round, so
    /// the difference of two would be the part of a site that is in only one.
    pub fn keeps_its_sites(&self) -> bool {
        !self.sums.is_empty() && !self.accepts(Risk::ChangingSites)
    }

    /// The sites that every version counts, if the charter names them and needs them all.
    pub fn fixed_sites(&self) -> Option<&BTreeSet<Name>> {
        self.members.sites.as_ref().filter(|sites| sites.len() <= self.least_quorum as usize)
    }

    /// A study keeps to the sites of its own first version. So the runs of a series keep to each other's only if the charter
    /// leaves them no choice.
    pub fn check_runs_count_the_same_sites(&self) -> Result<(), RunsMayDiffer> {
        let has_several_runs = self.series.as_ref().is_some_and(|series| series.first_models.len() > 1);
        let needs_all = self.fixed_sites().is_some();
        if has_several_runs && self.keeps_its_sites() && !needs_all { Err(RunsMayDiffer) } else { Ok(()) }
    }

    /// The tensors that come back exactly if all sites submit the same values. There are none if the charter asks for
    /// anything but the plain mean of equal updates.
    pub fn copies(&self, layout: &Layout) -> Copies {
        let is_unclipped = matches!(self.limits.clip_norm, ClipNorm::Outliers | ClipNorm::None);
        if !self.sums.is_empty() && is_unclipped && self.steps_by_the_plain_mean() {
            Copies::new(&self.tensors.averaged_layout(layout), &self.limits, self.keeps_its_sites())
        } else {
            Copies::default()
        }
    }

    /// Completes a site's sums with its [copies](Copies::add_to), if the study has named sums.
    pub fn add_copies(&self, trained: &mut Trained, base: &Base, contested: Option<u32>, secret: &[u8; 32]) {
        if !self.sums.is_empty() {
            self.copies(base.layout()).contesting(contested).add_to(
                trained,
                base,
                self.blur(),
                self.accepts(Risk::FewValues),
                secret,
            );
        }
    }

    /// Whether neither the server's optimizer nor noise can change the mean of the updates.
    pub(crate) fn steps_by_the_plain_mean(&self) -> bool {
        !self.has_server_optimizer() && self.privacy.is_none()
    }

    /// Whether a trained tensor's step is, or may become, anything but the mean itself.
    pub(crate) fn has_server_optimizer(&self) -> bool {
        self.hyperparameters.optimizer != Optimizer::default()
            || self.hyperparameters.amendable.contains_key("optimizer.learning_rate")
            || self.schedule.is_some()
    }

    pub(crate) fn check_sums(&self) -> Result<(), BadSums> {
        if self.privacy.is_some() && !self.sums.is_empty() {
            Err(BadSums::WithPrivacy)
        } else {
            self.sums.check()
        }
    }
}
