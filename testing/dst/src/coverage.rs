//! How often each rare path was reached. A checker says nothing about a path that no seed takes.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use wardround_protocol::Event;
use wardround_protocol::numbering::step_of;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage(BTreeMap<String, Reached>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Reached {
    times: u64,
    seeds: u64,
}

impl Coverage {
    /// In how many seeds the path of this name was taken.
    pub fn seeds_reaching(&self, path: &str) -> u64 {
        self.0.get(path).map_or(0, |reached| reached.seeds)
    }

    pub(crate) fn reach(&mut self, path: impl Into<String>) {
        self.0.entry(path.into()).or_insert(Reached { times: 0, seeds: 1 }).times += 1;
    }

    pub(crate) fn note(&mut self, event: &Event) {
        match event {
            Event::Aborted { reason, .. } => self.reach(format!("aborted: {reason:?}")),
            Event::Refused { reason, .. } => self.reach(format!("refused: {reason:?}")),
            Event::Withdrew { cause, .. } => self.reach(format!("withdrew: {cause:?}")),
            Event::CohortFormed { sites, neighbours, .. } if neighbours + 1 < *sites => {
                self.reach("round: sparse ring");
            }
            Event::Convicted { conviction, .. } => {
                let offence = serde_json::to_value(&conviction.offence).expect("evidence is text");
                let kind =
                    offence.as_object().and_then(|it| it.keys().next()).expect("an offence has a name");
                self.reach(format!("convicted: {kind}"));
            }
            Event::Invited { training: Some(_), .. } => self.reach("round: updates sent again"),
            // One that renews a restored study's teams exposes every site.
            Event::Revised { exposed, .. } if exposed.is_empty() => {
                self.reach("operator: a revision in force")
            }
            Event::InquestOpened { .. } => self.reach("round: inquest opened"),
            Event::AggregatorBarred { false_sum: true, .. } => {
                self.reach("aggregator: barred for a false sum")
            }
            Event::AggregatorBarred { .. } => self.reach("aggregator: barred for showing nothing"),
            Event::Suspended { .. } => self.reach("site: suspended"),
            Event::Measured { .. } => self.reach("round: measured"),
            Event::Recalibrated { cause, .. } => self.reach(format!("repeated: {cause:?}")),
            Event::Voided { .. } => self.reach("round: batch voided"),
            Event::RevisionProposed { charter, .. } if charter.body.lead().is_some() => {
                self.reach("lead: revised")
            }
            Event::Amended { .. } => self.reach("operator: amended"),
            Event::Stopped { .. } => self.reach("operator: stopped the study"),
            Event::Restored { from_version, .. } if step_of(*from_version) > 1 => {
                self.reach("operator: went back to a later version than the first");
            }
            Event::VersionsLost { .. } => self.reach("operator: restored the cluster"),
            Event::Archived { .. } => self.reach("operator: archived"),
            Event::LeftOut { .. } => self.reach("round: sites left out"),
            Event::Voted { against: Some(_), .. } => self.reach("round: voted"),
            Event::Scored { .. } => self.reach("round: scored"),
            Event::Saved { hash, parent, .. } if hash == parent => self.reach("round: saved a step of zeros"),
            Event::Saved { clipped_sites: 0, .. } => self.reach("round: saved"),
            Event::Saved { .. } => self.reach("round: saved with clipping"),
            _ => {}
        }
    }

    pub(crate) fn add(&mut self, other: Self) {
        for (path, Reached { times, seeds }) in other.0 {
            let total = self.0.entry(path).or_default();
            *total = Reached { times: total.times + times, seeds: total.seeds + seeds };
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{:<48}{:>10}{:>10}", "path", "times", "seeds")?;
        self.0
            .iter()
            .try_for_each(|(path, Reached { times, seeds })| writeln!(f, "{path:<48}{times:>10}{seeds:>10}"))
    }
}
