//! The limits that a mandate sets on each charter and revision by itself.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wardround_identity::{Name, Time};
use wardround_plan::ClipNorm;

use super::Mandate;
use crate::coverage::first_names;
use crate::{Charter, Exposed};

/// Every limit that a charter breaks.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[error(
    "the study is beyond its lead's mandate: {}. Change the study, or ask the alliance's root for another mandate",
    .0.join("; ")
)]
pub struct BeyondMandate(pub(super) Vec<String>);

impl Mandate {
    pub fn check(&self, charter: &Charter) -> Result<(), BeyondMandate> {
        // Listing every field makes the compiler ask whether a lead may choose a new term.
        let Charter {
            name,
            signed_at,
            model_bytes,
            least_quorum,
            colluders,
            least_training_ms,
            members,
            series,
            metrics,
            sums,
            disclosure,
            shown_sites,
            accepted_risks,
            local_from,
            data,
            revision,
            // `broken_in_sums` checks these.
            max_weight: _,
            limits: _,
            outlier_factor: _,
            privacy: _,
            // `Claims` adds these up.
            max_rounds: _,
            // Each hospital decides on the code.
            trainer: _,
            // The lead chooses these.
            first_model: _,
            tensors: _,
            blur: _,
            layout: _,
            fixed_part: _,
            precision: _,
            round_limits: _,
            hyperparameters: _,
            schedule: _,
            best: _,
            scores_last: _,
            purpose: _,
            delegation: _,
            read_from: _,
        } = charter;
        let (lead, mut broken) = (&self.lead, Vec::new());
        let mut require =
            |holds: bool, otherwise: &dyn Fn() -> String| broken.extend((!holds).then(otherwise));
        require(self.covers_name(name), &|| format!("its name must begin with `{lead}-`"));
        require(*signed_at < self.expires_at, &|| self.expiry());
        require(data.as_ref() == Some(&self.data), &|| format!("`data` must be \"{}\"", self.data));
        let strangers = outside(&members.sites, |site| self.sites.contains_key(site));
        require(strangers.is_none(), &|| format!("`sites` has {}", strangers.as_deref().unwrap_or_default()));
        let readers = outside(&members.readers, |reader| self.readers.contains(reader));
        require(readers.is_none(), &|| format!("`readers` has {}", readers.as_deref().unwrap_or_default()));
        let at_least = |key: &str, least: u32| format!("`{key}` must be at least {least}");
        require(*least_quorum >= self.least_quorum, &|| at_least("quorum", self.least_quorum));
        require(*colluders >= self.least_colluders, &|| at_least("colluders", self.least_colluders));
        require(disclosure.least_cell >= self.least_cell, &|| at_least("least_cell", self.least_cell));
        require(*least_training_ms >= self.least_training_ms, &|| {
            format!("`least_training_s` must be at least {}", self.least_training_ms as f64 / 1e3)
        });
        require(*model_bytes <= self.max_model_bytes, &|| {
            format!("its model has {model_bytes} bytes, and may have {}", self.max_model_bytes)
        });
        for risk in accepted_risks.difference(&self.accepted_risks) {
            require(false, &|| {
                format!("it accepts the risk {}, which the mandate does not list", serde_json::json!(risk))
            });
        }
        require(sums.is_empty() || self.allow_sums, &|| "it has [sums], and allow_sums is false".into());
        require(!metrics.exact || self.allow_exact_metrics, &|| {
            "it has exact_metrics, and allow_exact_metrics is false".into()
        });
        require(shown_sites.is_empty(), &|| "only the root can sign `shown_sites`".into());
        require(series.is_none(), &|| {
            "it has `runs`, where a lead starts each run as a study of its own".into()
        });
        require(local_from.iter().flat_map(|it| it.studies()).all(|study| self.covers_name(study)), &|| {
            "it takes the local tensors of a study that is not the lead's".into()
        });
        require(revision.iter().all(|it| it.exposes == Exposed::NOBODY && !it.renews_teams), &|| {
            "only the root can sign a revision that exposes a hospital or renews the teams".into()
        });
        broken.extend(self.broken_in_sums(charter));
        if broken.is_empty() { Ok(()) } else { Err(BeyondMandate(broken)) }
    }

    pub fn check_in_force(&self, now: Time) -> Result<(), BeyondMandate> {
        if now < self.expires_at { Ok(()) } else { Err(BeyondMandate(vec![self.expiry()])) }
    }

    fn expiry(&self) -> String {
        format!("the mandate expired at {}", self.expires_at)
    }

    /// The broken limits on what could make the sums of two studies differ by one site.
    fn broken_in_sums(&self, charter: &Charter) -> Vec<String> {
        match (self.privacy, charter.privacy) {
            (Some(total), Some(own)) if own.cost(total.unit).is_some() => return Vec::new(),
            (Some(total), _) => return vec![format!("it must have [privacy] that hides the {}", total.unit)],
            (None, Some(_)) => return vec!["it has [privacy], for which the mandate has no budget".into()],
            (None, None) => {}
        }
        let mut broken = Vec::new();
        if charter.max_weight != self.heaviest_weight() {
            broken.push("the mandate fixes the weights, so leave `max_samples` out".into());
        }
        let has_other_factor =
            self.clip_norm == ClipNorm::Outliers && charter.outlier_factor != self.outlier_factor;
        if charter.trains() && (charter.limits.clip_norm != self.clip_norm || has_other_factor) {
            broken
                .push("the mandate fixes the clipping, so leave `clip_norm` and `outlier_factor` out".into());
        }
        // A tensor with a limit of its own counts for more or less in the norm.
        let limits = &charter.limits;
        let rescales = limits.by_name.values().any(|&limit| limit != limits.max_abs_update);
        if rescales && matches!(self.clip_norm, ClipNorm::Fixed(_)) {
            broken.push(
                "the mandate fixes the norm that updates are clipped to, so `max_abs_update` must be one number"
                    .into(),
            );
        }
        let Some((rule, teams)) = charter.team_rule().zip(charter.teams_under(self)) else { return broken };
        let has_site = |site: &Name| charter.members.has_site(site);
        match self.teams.iter().find(|team| team.iter().any(has_site) && !team.iter().all(has_site)) {
            Some(split) => broken.push(format!(
                "`sites` must have all or none of the team {}",
                first_names(&Vec::from_iter(split.iter().cloned()))
            )),
            None => {
                broken.extend(rule.check(&teams).err().map(|why| format!("its teams are unsound, as {why}")))
            }
        }
        broken
    }
}

impl Charter {
    /// The keys in which this revision differs from the `old` charter, although its lead may not change them.
    pub(crate) fn changes_closed_to_a_lead(&self, old: &Self) -> Vec<&'static str> {
        let clipping = |it: &Self| (it.limits.clip_norm, it.factor_for_outliers());
        let has_other_teams = self.has_teams() == old.has_teams()
            && self.members.sites == old.members.sites
            && self.mandated_teams() != old.mandated_teams();
        let changes = [
            ("sites", self.members.sites != old.members.sites),
            ("the teams or weights", self.max_weight != old.max_weight || has_other_teams),
            ("the clipping", clipping(self) != clipping(old)),
            ("accepted_risks", self.accepted_risks != old.accepted_risks),
            ("data", self.data != old.data),
        ];
        changes.into_iter().filter_map(|(key, is_changed)| is_changed.then_some(key)).collect()
    }
}

/// Words for the names in a charter's list that the mandate lacks, if there are any. No list stands for everybody.
fn outside(list: &Option<BTreeSet<Name>>, is_listed: impl Fn(&Name) -> bool) -> Option<String> {
    let Some(list) = list else { return Some("no list".into()) };
    let others = Vec::from_iter(list.iter().filter(|name| !is_listed(name)).cloned());
    (!others.is_empty()).then(|| format!("{}, whom the mandate does not name", first_names(&others)))
}
