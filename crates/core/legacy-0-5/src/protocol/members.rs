//! Which of the alliance's members belong to a study.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

/// The sites that may train in a study and the readers that may fetch its models, as the root signs them.
///
/// `None` stands for all that the root has admitted in that role, now or later. A name need not be enrolled yet.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Members {
    pub sites: Option<BTreeSet<Name>>,
    pub readers: Option<BTreeSet<Name>>,
}

impl Members {
    pub fn has_site(&self, site: &Name) -> bool {
        self.sites.as_ref().is_none_or(|sites| sites.contains(site))
    }
}
