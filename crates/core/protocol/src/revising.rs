//! Which [`Revision`] may follow a charter, and what nodes, sites and operators tell each other about it.

use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_identity::{Digest, Name, Signed, Statement, Time};

use crate::coverage::first_names;
use crate::{Charter, InvalidStudy, MAX_REVISIONS, Revision};

/// A site's word that its hospital has approved a revision.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Consent {
    pub study: Digest,
    /// The revision's [`Charter::terms_digest`].
    pub terms: Digest,
    pub site: Name,
    /// The weight that the site's samples give it under those terms, if it has any.
    pub weight: Option<u32>,
}

/// A study's charters, as one member is told them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Charters {
    /// The first charter, and each revision that has taken effect. The last is in force.
    pub history: Vec<Signed<Charter>>,
    /// A revision that has not taken effect yet.
    pub proposed: Option<Signed<Charter>>,
    pub mark: CharterMark,
    pub finished: bool,
}

/// It changes whenever a site has something new to learn from the [`Charters`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CharterMark {
    /// The number of the revision in force.
    pub revision: u32,
    /// When the root signed the proposed one.
    pub proposed: Option<Time>,
    /// Whether the log lacks this site's [`Consent`] to the revision in force, and to the proposed one.
    pub lacks_consent: [bool; 2],
}

/// How far a study's latest revision has got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RevisionStatus {
    pub number: u32,
    /// What `wardround approve --digest` takes.
    pub digest: Digest,
    pub in_force: bool,
    /// The sites that must approve it before it takes effect, or that sit out until they do. Only operators and auditors
    /// are told others than themselves.
    pub awaited: Vec<Name>,
    /// How many those are.
    pub awaited_sites: u32,
    /// What else keeps it from taking effect. It may name sites, so only they are told it too.
    pub obstacle: Option<String>,
}

/// Why a charter cannot follow another.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
pub enum BadRevision {
    #[error(
        "that is no revision of this study; sign one with `wardround study sign --revises` and the study's charter"
    )]
    OtherStudy,
    #[error(
        "that revision does not follow the charter in force, which is revision {0}; sign it again with --revises and that \
         charter"
    )]
    OtherPredecessor(u32),
    #[error("a study takes at most {MAX_REVISIONS} revisions; start another from its last version")]
    TooMany,
    #[error("a revision cannot change {0}; undo that change, or sign a new study")]
    LastingTerms(String),
    #[error(transparent)]
    Invalid(#[from] InvalidStudy),
    #[error("the root has signed or revised this study, so only the root can revise it")]
    NotTheLeads,
    #[error(
        "a lead's revision cannot change {0}; undo that change, start a new study, or have the root sign it"
    )]
    ClosedToALead(String),
}

impl Charter {
    /// Checks that this charter may take the place of the one `in_force`. It may pass over revisions in between, as it
    /// must in a cluster that was restored from an older backup.
    pub fn check_revision_of(&self, in_force: &Self) -> Result<&Revision, BadRevision> {
        let revision = self.revision.as_deref().filter(|it| it.study == in_force.digest());
        let (revision, before) = (revision.ok_or(BadRevision::OtherStudy)?, in_force.revision_number());
        let is_next = revision.number == before + 1;
        if revision.number <= before || is_next && revision.predecessor != in_force.terms_digest() {
            return Err(BadRevision::OtherPredecessor(before));
        }
        if revision.number > MAX_REVISIONS {
            return Err(BadRevision::TooMany);
        }
        let changed = self.lasting_terms_changed_from(in_force);
        if !changed.is_empty() {
            return Err(BadRevision::LastingTerms(changed.join(", ")));
        }
        if self.lead().is_some() {
            if self.lead() != in_force.lead() {
                return Err(BadRevision::NotTheLeads);
            }
            let changed = self.changes_closed_to_a_lead(in_force);
            if !changed.is_empty() {
                return Err(BadRevision::ClosedToALead(changed.join(", ")));
            }
        }
        revision.settings.check(self)?;
        revision.settings.check_first_time_box(self)?;
        Ok(revision)
    }

    /// By their names in the study file.
    fn lasting_terms_changed_from(&self, old: &Self) -> Vec<&'static str> {
        let model = |it: &Self| (it.first_model, it.model_bytes, it.layout, it.fixed_part, it.is_v1());
        let best = |it: &Self| it.best.clone().map(|rule| (rule.metric, rule.site, rule.mode));
        let optimizer = |it: &Self| it.hyperparameters.optimizer.name();
        let changes = [
            ("name", self.name != old.name),
            ("model", model(self) != model(old)),
            ("trainable, frozen or local", self.tensors != old.tensors || self.local_from != old.local_from),
            ("train", self.trains() != old.trains()),
            ("[sums]", self.sums != old.sums),
            ("the name in [optimizer]", optimizer(self) != optimizer(old)),
            ("the figure that [best] compares", best(self) != best(old)),
            ("[privacy]", self.privacy != old.privacy),
            ("max_samples beside [privacy]", self.privacy.is_some() && self.max_weight != old.max_weight),
            ("[disclosure]", self.disclosure != old.disclosure || self.shown_sites != old.shown_sites),
            ("exact_metrics", self.metrics.exact != old.metrics.exact),
        ];
        changes.into_iter().filter_map(|(key, is_changed)| is_changed.then_some(key)).collect()
    }
}

impl Statement for Consent {
    const DOMAIN: &'static str = "wardround consent v1";
}

impl Charters {
    pub fn in_force(&self) -> Option<&Signed<Charter>> {
        self.history.last()
    }

    /// The charter in force and the proposed one.
    pub fn current(&self) -> impl Iterator<Item = &Signed<Charter>> {
        self.in_force().into_iter().chain(&self.proposed)
    }

    /// Whether a hospital that has approved the charters with these digests has thereby approved this one.
    pub fn is_approved(&self, charter: &Charter, approved: &[Digest]) -> bool {
        let has = |charter: &Charter| approved.contains(&charter.terms_digest());
        has(charter) || self.history.iter().any(|it| charter.only_tightens(&it.body) && has(&it.body))
    }
}

impl fmt::Display for RevisionStatus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { number, in_force, awaited, awaited_sites, obstacle, .. } = self;
        let whom = match awaited.len() == *awaited_sites as usize {
            true => first_names(awaited),
            false => format!("{awaited_sites} site(s)"),
        };
        let how = "Each hospital runs `wardround approve` on it, and keeps its agent running";
        match (in_force, awaited_sites, obstacle) {
            (true, 0, _) => write!(f, "Revision {number} is in force."),
            (true, ..) => {
                write!(f, "Revision {number} is in force. Sitting out until they approve it: {whom}. {how}.")
            }
            (false, 1.., _) => write!(
                f,
                "Revision {number} may expose updates, so it takes effect only with the approval of {whom}. {how}."
            ),
            (false, _, Some(why)) => write!(f, "Revision {number} cannot take effect yet, because {why}."),
            (false, _, None) => write!(f, "Revision {number} takes effect after the round under way."),
        }
    }
}
