//! A *mandate* lets a *study lead* sign charters with her own key, within limits that the root has signed.
//!
//! A lead's charter carries the mandate and her membership. So whoever verifies it under the root's key follows that chain,
//! and holds the charter to the mandate. [`Claims`] has the limits that cover all her studies together.
//!
//! The mandate fixes the teams, their weights and the clipping. A lead who could vary one of those between two studies on
//! nearly the same model could subtract their steps, and be left with one hospital's update.

mod claims;
mod limits;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_disclosure::{SiteWeights, Team, Teams};
use wardround_identity::{BadSignature, Digest, Membership, Name, PublicKey, Role, Signed, Statement, Time};
use wardround_plan::ClipNorm;
use wardround_privacy::Unit;

pub use self::claims::Claims;
pub use self::limits::BeyondMandate;
use crate::{Charter, Risk};

/// The limits within which one lead may sign charters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mandate {
    /// The name in the lead's kit. Her studies' names begin with it and a hyphen.
    pub lead: Name,
    pub signed_at: Time,
    /// Her studies end at this time.
    pub expires_at: Time,
    pub purpose: String,
    /// The name of the only records that her studies may use.
    pub data: Name,
    /// The sites that her studies may have, each with its weight in all of them.
    pub sites: SiteWeights,
    /// The teams of those sites. There are none if the mandate has `privacy`.
    pub teams: Vec<BTreeSet<Name>>,
    /// The readers that she may name.
    pub readers: BTreeSet<Name>,
    /// The most that the `max_rounds` of all her studies may add up to, under this mandate and earlier ones.
    pub total_rounds: u64,
    /// If this is set, each study must add noise. Otherwise none may, since slight noise would only rid it of its teams.
    pub privacy: Option<TotalPrivacy>,
    pub least_quorum: u32,
    pub least_colluders: u32,
    pub least_cell: u32,
    pub least_training_ms: u64,
    pub max_model_bytes: u64,
    /// How every study that trains without noise clips its updates.
    pub clip_norm: ClipNorm,
    pub outlier_factor: u32,
    pub allow_sums: bool,
    pub allow_exact_metrics: bool,
    /// The risks that her charters may accept.
    pub accepted_risks: BTreeSet<Risk>,
}

/// The most that all of a lead's studies together may spend at one hospital.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TotalPrivacy {
    pub unit: Unit,
    pub epsilon: f64,
    pub delta: f64,
}

/// The chain from the root to the key that signs a lead's charter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Delegation {
    pub mandate: Signed<Mandate>,
    pub lead: Signed<Membership>,
}

/// Why a lead's study may not go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MandateEnd {
    Expired,
    /// An operator has revoked the lead.
    Revoked,
}

impl Mandate {
    /// Names these very limits, which is what a hospital approves.
    pub fn digest(&self) -> Digest {
        self.signed_digest()
    }

    /// Whether the lead may give a study this name. So she can neither take nor guess the name of another's study.
    pub fn covers_name(&self, study: &Name) -> bool {
        study.as_str().strip_prefix(self.lead.as_str()).is_some_and(|rest| rest.starts_with('-'))
    }

    /// The `max_samples` of every study without noise.
    pub fn heaviest_weight(&self) -> u32 {
        self.sites.values().copied().max().unwrap_or(1)
    }

    pub fn weighed_teams(&self) -> impl Iterator<Item = Team> {
        let weigh = |site: &Name| (site.clone(), self.sites.get(site).copied().unwrap_or(0));
        self.teams.iter().map(move |team| Team(team.iter().map(weigh).collect()))
    }

    /// Whether each of these teams is made of whole teams of the mandate, with their weights.
    pub fn is_kept_by(&self, others: &Teams) -> bool {
        self.weighed_teams().all(|team| {
            let mut hosts = team.sites().filter_map(|site| others.team_of(site));
            hosts.all(|host| team.0.iter().all(|(site, weight)| host.0.get(site) == Some(weight)))
        })
    }
}

impl Statement for Mandate {
    const DOMAIN: &'static str = "wardround mandate v1";
}

impl Delegation {
    /// The key that may sign this charter. There is none if a link is forged, or if the charter is beyond the mandate.
    pub(crate) fn signer_of(&self, charter: &Charter, root: &PublicKey) -> Result<PublicKey, BadSignature> {
        let (mandate, lead) = (self.mandate.verify(root)?, self.lead.verify(root)?);
        let is_its_lead = lead.role == Role::Lead && lead.name == mandate.lead;
        (is_its_lead && mandate.check(charter).is_ok()).then_some(lead.key).ok_or(BadSignature)
    }
}

impl Charter {
    /// The mandate under which a lead has signed this charter. It is `None` if the root has signed it.
    pub fn mandate(&self) -> Option<&Mandate> {
        self.delegation.as_ref().map(|it| &it.mandate.body)
    }

    pub fn lead(&self) -> Option<&Name> {
        self.mandate().map(|mandate| &mandate.lead)
    }

    /// The teams of a lead's study, unless it has teams of one. They are the mandate's, and with named sums their union.
    pub fn mandated_teams(&self) -> Option<Teams> {
        self.teams_under(self.mandate()?)
    }

    fn teams_under(&self, mandate: &Mandate) -> Option<Teams> {
        let own = mandate.weighed_teams().filter(|team| team.sites().all(|site| self.members.has_site(site)));
        self.has_teams().then(|| match self.sums.is_empty() {
            true => own.collect(),
            false => Teams::from_iter([Team(own.flat_map(|team| team.0).collect())]),
        })
    }
}
