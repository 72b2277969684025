//! Keeps two studies from training on one model.
//!
//! The retry rule compares only the sums of one study. If two studies each open a sum of updates to the same model, the
//! difference of the two is the update of a site that is in only one of them.
//!
//! The ledger knows models by the hashes of their files. The node that takes an operator's request also compares their
//! values, and so does every site.

use wardround_identity::Digest;
use wardround_protocol::Charter;

use crate::{Rejection, Studies, Study};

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

    pub(crate) fn check_model_is_free(&self, charter: &Charter, model: Digest) -> Result<(), Rejection> {
        match self.kept_apart_from(charter).find(|other| other.trains_on(model)) {
            Some(other) => Err(Rejection::SameModel(other.name().clone())),
            None => Ok(()),
        }
    }
}
