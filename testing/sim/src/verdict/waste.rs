//! Counts the work that aborted rounds threw away, from what the sites did and not from what the coordinator says.

use std::collections::{BTreeMap, BTreeSet};

use wardround_protocol::Event;
use wardround_secagg::Secret;

use super::timeline::Timeline;
use crate::record::{Entry, Fact, Request};

/// How often a site began to train on a base version for which it had already finished.
pub fn trainings_repeated(record: &[Entry]) -> usize {
    let (mut bases, mut finished, mut repeated) = (BTreeMap::new(), BTreeSet::new(), 0);
    for entry in record {
        match &entry.fact {
            Fact::BeganTraining { site, round, version } => {
                bases.insert(round, version);
                repeated += usize::from(finished.contains(&(site, version)));
            }
            Fact::Trained { site, round, .. } => finished.extend(bases.get(round).map(|&base| (site, base))),
            _ => {}
        }
    }
    repeated
}

/// The rounds that were not saved, although a threshold of holders had sent their shares of the self seeds. A release
/// counts once it has left its site, whether or not the log took it.
pub fn sums_discarded(record: &[Entry], timeline: &Timeline) -> usize {
    let mut releasers = BTreeMap::<u64, BTreeSet<_>>::new();
    for entry in record {
        if let Fact::Sent {
            party, request: Request::Release { round, secret: Secret::SelfSeed, .. }, ..
        } = &entry.fact
        {
            releasers.entry(*round).or_default().insert(party);
        }
    }
    for saved in &timeline.saved {
        releasers.remove(&saved.round);
    }
    let could_be_unmasked = |event: &Event| match event {
        Event::CohortFormed { round, threshold, .. } => {
            releasers.get(round).is_some_and(|holders| holders.len() >= *threshold as usize)
        }
        _ => false,
    };
    timeline.lines.iter().filter(|(_, line)| could_be_unmasked(&line.event)).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_training_on_a_version_that_the_same_site_had_finished_is_a_repeat() {
        let began =
            |site: &str, round, version| Fact::BeganTraining { site: site.parse().unwrap(), round, version };
        let finished = |site: &str, round| Fact::Trained { site: site.parse().unwrap(), round };
        let first_round = [began("a", 1, 0), began("b", 1, 0), finished("a", 1)];
        let later =
            [began("a", 2, 0), began("b", 2, 0), finished("b", 2), began("a", 3, 1), began("b", 3, 1)];
        let record: Vec<_> =
            first_round.into_iter().chain(later).map(|fact| Entry { at_us: 0, fact }).collect();
        assert_eq!(trainings_repeated(&record), 1);
    }
}
