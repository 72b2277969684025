//! Counts the work that was thrown away, from what the sites did and not from what the coordinator says.

use std::collections::{BTreeMap, BTreeSet};

use wardround_protocol::{Event, Line};
use wardround_secagg::Secret;

use super::timeline::Timeline;
use super::trainings::{Fate, Training, Trainings};
use crate::record::{Entry, Fact, Request};

/// The trainings that were thrown away with an aborted round, finished or not.
pub fn trainings_lost<'a>(trainings: &'a Trainings, timeline: &Timeline) -> Vec<&'a Training<'a>> {
    let aborted = |(_, line): &(u64, Line)| match line.event {
        Event::Measured { round } | Event::Aborted { round, .. } => Some(round),
        _ => None,
    };
    let aborted: BTreeSet<_> = timeline.lines.iter().filter_map(aborted).collect();
    trainings.iter().filter(|it| aborted.contains(&it.last_round)).collect()
}

/// How many trainings had to be done again, and how many of those because their own site restarted.
pub fn trainings_repeated(trainings: &Trainings) -> (usize, usize) {
    let count = |fate| trainings.iter().filter(|it| it.fate == fate).count();
    (count(Fate::Repeated) + count(Fate::Restarted), count(Fate::Restarted))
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
