//! What follows from a charter's named sums.

use std::collections::BTreeSet;

use crate::model::BadSums;

use wardround_identity::Name;

use super::Charter;
use crate::protocol::Risk;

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

    pub fn check_sums(&self) -> Result<(), BadSums> {
        if self.privacy.is_some() && !self.sums.is_empty() {
            Err(BadSums::WithPrivacy)
        } else {
            self.sums.check()
        }
    }
}
