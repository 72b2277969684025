//! The code that a charter names.

use serde::{Deserialize, Serialize};
use wardround_code::Package;
use wardround_identity::Digest;

use super::Charter;

/// What every site runs, and what it must have installed for that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TrainerTerms {
    /// The [digest](wardround_code::Code::digest) of the code's archive.
    pub code: Digest,
    /// A program and its arguments. It runs in the code's folder.
    pub command: Vec<String>,
    pub packages: Vec<Package>,
}

impl Charter {
    /// The digest of the signed code, if there is any.
    pub fn code(&self) -> Option<Digest> {
        self.trainer.as_ref().map(|trainer| trainer.code)
    }

    /// Whether a trainer that was started for one of these charters may work under the other. `None` stands for any charter
    /// that names no code.
    pub fn have_one_trainer(one: Option<&Self>, other: Option<&Self>) -> bool {
        let [one, other] = [one, other].map(|it| Some((it?.trainer.as_ref()?, &it?.data)));
        one == other
    }
}
