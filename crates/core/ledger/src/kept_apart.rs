//! Keeps two studies from training on one model.
//!
//! The retry rule compares only the sums of one study. If two studies each open a sum of updates to the same model, the
//! difference of the two is the update of a site that is in only one of them.
//!
//! The ledger knows models by the hashes of their files. The node that takes an operator's request also compares their
//! values, and so does every site.

use wardround_identity::Digest;
use wardround_protocol::{Charter, Operation};

use crate::{Command, Rejection, Studies, Study};

impl Studies {
    /// The other studies with which the study of this charter may share no model. It need not have been started.
    pub fn kept_apart_from<'a>(&'a self, charter: &'a Charter) -> impl Iterator<Item = &'a Study> {
        let (own, is_new) = (charter.model_use(), self.named(&charter.name).is_none());
        self.iter().filter(move |study| {
            let other = study.charter.body.model_use();
            let may_share = if is_new { own.may_follow(other) } else { own.may_share_with(other) };
            *study.name() != charter.name && !may_share
        })
    }

    /// How often a study has started, or gone on from a model which it had not trained on.
    pub fn take_ups(&self) -> u64 {
        self.comparisons.take_ups()
    }

    /// Whether this command would have a study take up a model whose [comparison](crate::comparisons) is out of date.
    pub(crate) fn has_outdated_comparison(&self, command: &Command) -> bool {
        let study = match command {
            Command::StartStudy { charter, .. } => {
                self.named(&charter.body.name).is_none().then(|| charter.body.digest())
            }
            Command::Operate { operation: Operation::Steer { study, act }, .. } => {
                self.named(study).filter(|it| it.model_taken_up_by(act).is_some()).map(|it| it.digest)
            }
            _ => None,
        };
        study.is_some_and(|study| self.comparisons.is_outdated(study))
    }

    pub(crate) fn check_model_is_free(&self, charter: &Charter, model: Digest) -> Result<(), Rejection> {
        match self.kept_apart_from(charter).find(|other| other.trains_on(model)) {
            Some(other) => Err(Rejection::SameModel(other.name().clone())),
            None => Ok(()),
        }
    }
}
