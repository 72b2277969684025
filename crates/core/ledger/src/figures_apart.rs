//! Keeps two evaluations of one model from showing one site's figures.
//!
//! The retry rule keeps the rounds of one step apart. But a model is also evaluated by the next study that starts from it, by
//! a study that validates it, and by every round of a study that trains nothing. If two such rounds differ in one or two
//! sites, the difference of their figures is those sites' own. No round need wait for that, so the later figure is hidden.

use std::collections::BTreeSet;

use wardround_identity::{Digest, Name};
use wardround_model::Metrics;
use wardround_protocol::{Charter, Risk};
use wardround_secagg::retry::SiteSet;

use crate::{Decision, Roster, Round, Studies, Study};

impl Studies {
    /// Hides those figures of a round's last decision from which an earlier round's could be subtracted.
    pub(crate) fn hide_figures_that_subtract(&self, study: Digest, decision: &mut Decision, roster: &Roster) {
        let metrics = match decision {
            Decision::Save(new) => new.metrics.as_mut(),
            Decision::Score(metrics) => metrics.as_mut(),
            _ => None,
        };
        let Some((metrics, study)) = metrics.zip(self.get(study)) else { return };
        let counted =
            BTreeSet::from_iter(study.round().and_then(Round::unmaskable_sites).into_iter().flatten());
        let names = Vec::from_iter(metrics.shown().cloned());
        for other in self.iter().filter(|other| must_differ(study, other)) {
            let earlier = Vec::from_iter(other.evaluations_of(study.newest().hash).filter(|it| {
                let is_same_step = other.digest == study.digest && it.is_of_newest_step;
                !is_same_step
                    && differ_in_few_sites(
                        (&study.charter.body, &counted),
                        (&other.charter.body, it.sites),
                        roster,
                    )
            }));
            for name in &names {
                if earlier.iter().any(|it| other.may_have_shown(name, it.version)) {
                    metrics.hide(name);
                }
            }
        }
    }
}

/// The root's signature for a shared model covers its figures too.
fn must_differ(study: &Study, other: &Study) -> bool {
    other.digest == study.digest || ![study, other].iter().any(|it| it.charter.body.accepts(Risk::SameModel))
}

/// A site whose own figures either round has shown hides nobody, and needs no hiding.
fn differ_in_few_sites(
    ours: (&Charter, &BTreeSet<Name>),
    theirs: (&Charter, &SiteSet),
    roster: &Roster,
) -> bool {
    let differing = roster.sites().filter(|&(name, site)| {
        let (in_ours, in_theirs) = (ours.1.contains(name), theirs.1.contains(site.number));
        let charter = if in_ours { ours.0 } else { theirs.0 };
        in_ours != in_theirs && !charter.shown_sites.contains(name)
    });
    (1..Metrics::LEAST_SITES as usize).contains(&differing.count())
}
