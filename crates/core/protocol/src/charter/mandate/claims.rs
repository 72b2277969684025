//! The limits that a mandate sets on all its lead's studies together.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_identity::Digest;
use wardround_privacy::{Privacy, Rho, Unit};

use super::{BeyondMandate, Mandate};
use crate::Charter;

/// What one lead's studies may use, by their digests. The nodes, each hospital and `audit verify` keep their own.
///
/// A study claims all that its charters allow, and gives nothing back. One that was stopped can be started again, and a
/// hospital could not check a coordinator's word that it will not be.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Claims(BTreeMap<Digest, Claim>);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Claim {
    rounds: u64,
    privacy: Option<Privacy>,
}

impl Claims {
    /// These claims and that of one more charter or revision, if the mandate covers them all.
    pub fn with(&self, charter: &Charter, mandate: &Mandate) -> Result<Self, BeyondMandate> {
        let (mut all, mut broken) = (self.clone(), Vec::new());
        let claim = all.0.entry(charter.digest()).or_insert(Claim { rounds: 0, privacy: charter.privacy });
        claim.rounds = claim.rounds.max(charter.max_rounds);
        if all.rounds() > mandate.total_rounds {
            broken.push(format!(
                "it needs {} more round(s), and the lead's studies have taken {} of total_rounds = {}",
                all.rounds() - self.rounds(),
                self.rounds(),
                mandate.total_rounds
            ));
        }
        // The terms of one study that has the whole budget can exceed it in their last digits.
        const ROUNDING: f64 = 1.0 + 1e-9;
        if let Some(total) = mandate.privacy
            && all.privacy(total.unit).0 > Rho::within(total.epsilon, total.delta).0 * ROUNDING
        {
            let epsilon = |claims: &Self| claims.privacy(total.unit).epsilon(total.delta);
            broken.push(format!(
                "it would bring the lead's studies from epsilon {:.3} to {:.3}, and they may spend {} together",
                epsilon(self),
                epsilon(&all),
                total.epsilon
            ));
        }
        if broken.is_empty() { Ok(all) } else { Err(BeyondMandate(broken)) }
    }

    pub fn rounds(&self) -> u64 {
        self.0.values().map(|claim| claim.rounds).fold(0, u64::saturating_add)
    }

    /// It is infinite for the hospital if a study hides only patients.
    pub fn privacy(&self, unit: Unit) -> Rho {
        let cost = |terms: Privacy| terms.cost(unit).unwrap_or(Rho(f64::INFINITY)) * terms.uploads.into();
        self.0.values().filter_map(|claim| claim.privacy).map(cost).sum()
    }
}
