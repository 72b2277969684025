//! Makes a [`Revision`] from `study.toml` and the charter that it is to follow.

use std::collections::BTreeSet;

use wardround_identity::{Name, Time};

use super::{Definition, StudyFile, StudyFileError};
use crate::{BadRevision, Charter, Exposed, Revision, Series};

/// The keys whose terms a revision takes from its predecessor, since a later release may work them out otherwise.
const COPIED_KEYS: [&str; 6] = ["model", "trainable", "frozen", "local", "local_from", "[privacy]"];

/// What the root says of a revision beyond the study file.
#[derive(Clone, Debug, Default)]
pub struct RevisionOptions {
    /// The sites to name. By default they are all that the root cannot rule out, since it does not know the teams.
    pub exposes: Option<BTreeSet<Name>>,
    /// See [`Revision::renews_teams`]. It is implied by a higher `max_samples`, and by a file that changes no term.
    pub renews_teams: bool,
}

impl StudyFile {
    /// Reads the first model, and checks everything. For a series, this must be the file of one run.
    pub fn define_revision(
        &self,
        old: &Charter,
        options: RevisionOptions,
        now: Time,
    ) -> Result<Definition, StudyFileError> {
        self.check_no_key_is_misplaced()?;
        // Those defaults follow from the quorum and the rounds, and a change of either must not move them.
        let mut file = self.clone().as_read_for(old)?;
        file.colluders.get_or_insert(old.colluders);
        file.exact_metrics.get_or_insert(old.metrics.exact);
        let mut changed = file.changed_terms(old)?;
        changed.retain(|key| COPIED_KEYS.contains(key));
        if !changed.is_empty() {
            return Err(BadRevision::LastingTerms(changed.join(", ")).into());
        }
        let Definition { charter, settings, first_model } = file.define_study(now)?;
        let expected_training_ms = settings.expected_training_ms;
        let mut charter = Charter {
            outlier_factor: file.outlier_factor.unwrap_or(old.outlier_factor),
            tensors: old.tensors.clone(),
            local_from: old.local_from.clone(),
            privacy: old.privacy,
            series: old.series.clone().map(|series| Series { expected_training_ms, ..series }),
            ..charter
        };
        let is_unchanged = *old
            == Charter {
                signed_at: old.signed_at,
                revision: old.revision.clone(),
                delegation: old.delegation.clone(),
                read_from: old.read_from.clone(),
                ..charter.clone()
            };
        let renews_teams = options.renews_teams
            || is_unchanged
            || charter.has_teams() && charter.max_weight > old.max_weight;
        charter.revision = Some(Box::new(Revision {
            study: old.digest(),
            number: old.revision_number() + 1,
            predecessor: old.terms_digest(),
            settings: settings.clone(),
            exposes: options
                .exposes
                .map_or_else(|| most_exposed(old, &charter, renews_teams), Exposed::Sites),
            renews_teams,
            began_as_v1: old.is_v1(),
        }));
        charter.check_revision_of(old)?;
        let definition = Definition { charter, settings, first_model };
        definition.check_accuracy()?;
        // The first model's notes cannot change, so a study is asked for them only if it is revised to depend on them.
        let new = &definition.charter;
        if new.has_server_optimizer() && !old.has_server_optimizer() || new.blur != old.blur {
            file.check_declarations(&definition)?;
        }
        if new.needs_noted_ties() && !old.needs_noted_ties() {
            file.check_new_tensors(&definition)?;
        }
        Ok(definition)
    }
}

/// Every site that this change could expose, whatever the teams are.
fn most_exposed(old: &Charter, new: &Charter, renews_teams: bool) -> Exposed {
    let lists = old.members.sites.as_ref().zip(new.members.sites.as_ref());
    let everybody = || lists.map_or(Exposed::EverySite, |(old, new)| Exposed::Sites(old | new));
    if old.privacy.is_some() {
        return Exposed::NOBODY;
    }
    // A study of an earlier release may get its first teams by this revision, whatever else changes.
    let may_lack_teams = old.read_from.is_some() && old.has_teams();
    if renews_teams {
        // A site that gets a team may have had mates that this study does not list.
        return Exposed::EverySite;
    }
    if may_lack_teams || new.limits != old.limits {
        return everybody();
    }
    let changes_teams = new.max_weight != old.max_weight
        || new.has_teams() != old.has_teams()
        || new.forbids_lopsided_sums() != old.forbids_lopsided_sums();
    match lists {
        _ if !old.has_teams() => Exposed::NOBODY,
        _ if changes_teams => everybody(),
        Some((old, new)) if new.is_superset(old) => Exposed::Sites(new - old),
        _ if new.members.sites.is_none() => Exposed::NOBODY,
        _ => everybody(),
    }
}
