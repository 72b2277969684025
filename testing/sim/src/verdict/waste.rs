//! Counts the work that aborted rounds threw away, from what the sites did and not from what the coordinator says.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::Name;
use wardround_protocol::{Event, Line};
use wardround_secagg::Secret;

use super::timeline::Timeline;
use crate::record::{Entry, Fact, Request};

/// A training that a site finished.
pub struct Finished<'a> {
    pub site: &'a Name,
    pub round: u64,
    pub base_version: u64,
}

/// The trainings that were finished in rounds that were then aborted.
pub fn trainings_lost<'a>(record: &'a [Entry], timeline: &Timeline) -> Vec<Finished<'a>> {
    let aborted = |(_, line): &(u64, Line)| match line.event {
        Event::Aborted { round, .. } => Some(round),
        _ => None,
    };
    let aborted: BTreeSet<_> = timeline.lines.iter().filter_map(aborted).collect();
    finished(record).into_iter().filter(|training| aborted.contains(&training.round)).collect()
}

/// How many finished trainings had to be done again, because a later round began to train on the same version or
/// their own site did so after a reboot. It does not matter whether the later round invites the same sites.
pub fn trainings_repeated(record: &[Entry]) -> usize {
    let (mut bases, mut standing, mut repeated) = (BTreeMap::new(), BTreeSet::new(), 0);
    for entry in record {
        match &entry.fact {
            Fact::BeganTraining { site, round, version } => {
                if bases.insert(*round, *version).is_none() {
                    let is_superseded =
                        |(earlier, _): &(u64, _)| earlier < round && bases[earlier] == *version;
                    repeated += standing.extract_if(.., is_superseded).count();
                }
                repeated += usize::from(standing.remove(&(*round, site)));
            }
            Fact::Trained { site, round } if bases.contains_key(round) => _ = standing.insert((*round, site)),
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

fn finished(record: &[Entry]) -> Vec<Finished<'_>> {
    let (mut bases, mut finished) = (BTreeMap::new(), Vec::new());
    for entry in record {
        match &entry.fact {
            Fact::BeganTraining { round, version, .. } => _ = bases.insert(round, *version),
            Fact::Trained { site, round } => finished
                .extend(bases.get(round).map(|&base_version| Finished { site, round: *round, base_version })),
            _ => {}
        }
    }
    finished
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_finished_training_is_repeated_also_when_the_retry_invites_other_sites() {
        let began =
            |site: &str, round, version| Fact::BeganTraining { site: site.parse().unwrap(), round, version };
        let finished = |site: &str, round| Fact::Trained { site: site.parse().unwrap(), round };
        let first_round = [began("a", 1, 0), began("b", 1, 0), finished("a", 1)];
        let later =
            [began("c", 2, 0), began("b", 2, 0), finished("b", 2), began("a", 3, 1), began("b", 3, 1)];
        let record: Vec<_> =
            first_round.into_iter().chain(later).map(|fact| Entry { at_us: 0, fact }).collect();
        assert_eq!(trainings_repeated(&record), 1);
    }
}
