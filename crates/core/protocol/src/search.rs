//! What people see of a search for a site that sends garbage, once the search can go no further.

use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_identity::Name;

/// The study waits for an operator, because its sums are garbage, no inquest convicts anybody, and no set of sites is
/// left to try, or none without sites that keep failing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SearchWait {
    /// At least one of these sites sent garbage. Only operators and auditors are told, so others get an empty list.
    pub suspects: Vec<Name>,
}

impl fmt::Display for SearchWait {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(
            "A site sends garbage that no inquest can prove, and the search for it can go no further with \
             the sites that deliver.",
        )?;
        if self.suspects.is_empty() {
            return f.write_str(" An operator can see the suspects, and end the wait.");
        }
        let suspects = Vec::from_iter(self.suspects.iter().map(Name::as_str)).join(", ");
        write!(
            f,
            " The suspects are {suspects}. Shut the culprit out with `wardround roster revoke`, or try again with \
             `wardround study resume`. GarbageUnexplained in docs/runbook.md has the other ways."
        )
    }
}
