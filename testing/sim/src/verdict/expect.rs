//! The parts of `[expect]` that are not about averages.

use std::collections::BTreeMap;
use std::ops::Range;

use super::growth::Growth;
use super::timeline::Timeline;
use crate::record::{Entry, Fact};
use crate::scenario::{Expect, Scenario, SiteEvent};

pub fn unmet(scenario: &Scenario, timeline: &Timeline, record: &[Entry]) -> Vec<String> {
    no_save_during_faults(&scenario.expect, &scenario.site_events, timeline, record)
}

/// `saved` counts the versions of all studies.
pub fn saved_versions(expect: &Expect, saved: u64) -> Option<String> {
    let expected = expect.saved_versions.filter(|expected| *expected != saved)?;
    Some(format!("{saved} versions were saved, not {expected}"))
}

pub fn trainings_lost(expect: &Expect, lost_to_nodes: usize) -> Option<String> {
    let limit = expect.max_trainings_lost_to_nodes.filter(|limit| lost_to_nodes > *limit)?;
    Some(format!("{lost_to_nodes} trainings were lost to the nodes' faults (limit {limit})"))
}

pub fn node_growth(expect: &Expect, growth: Option<Growth>) -> Option<String> {
    let limit = expect.max_node_growth?;
    let Some(growth) = growth else { return Some("too few versions were saved to show growth".into()) };
    (growth.factor() > limit).then(|| format!("{growth} (limit {limit} times)"))
}

/// A round's fault is its coordinator faults, or failing those, the events that take its sites away.
fn no_save_during_faults(
    expect: &Expect,
    events: &[SiteEvent],
    timeline: &Timeline,
    record: &[Entry],
) -> Vec<String> {
    let mut unmet = Vec::new();
    for &version in &expect.no_save_during_fault_in_rounds {
        let outages = timeline.faults.iter().filter(|outage| outage.fault.version == version);
        let mut spans: Vec<_> =
            outages.map(|outage| (&outage.fault.event[..], outage.from_us..outage.until_us)).collect();
        if spans.is_empty() {
            spans = events.iter().flat_map(|event| absences(&event.when.label, version, record)).collect();
        }
        if spans.is_empty() {
            unmet.push(format!(
                "round {version} should have had a fault during which nothing is saved, but had none"
            ));
        }
        for (event, span) in spans {
            // A version that was proposed before the fault may have been saved before it too, and only seen later.
            let during = timeline
                .saved
                .iter()
                .filter(|saved| saved.proposed_us > span.start && saved.seen_us < span.end);
            unmet.extend(during.map(|saved| format!("version {} was saved during {event}", saved.version)));
        }
    }
    unmet
}

/// For each attempt at `version`: from when the event took its first site away until the first of them came back.
fn absences<'a>(label: &'a str, version: u64, record: &[Entry]) -> Vec<(&'a str, Range<u64>)> {
    let (mut rounds, mut away, mut spans) = (Vec::new(), BTreeMap::new(), BTreeMap::<u64, Range<u64>>::new());
    for Entry { at_us, fact } in record {
        match fact {
            Fact::Attempt { round, version: making, .. } if *making == version => rounds.push(*round),
            Fact::Struck { site, round, event, blow }
                if event == label && rounds.contains(round) && blow != "delay_upload" =>
            {
                spans.entry(*round).or_insert(*at_us..u64::MAX);
                away.insert(site, *round);
            }
            Fact::Recovered { site } => {
                if let Some(span) = away.remove(site).and_then(|round| spans.get_mut(&round)) {
                    span.end = span.end.min(*at_us);
                }
            }
            _ => {}
        }
    }
    spans.into_values().map(|span| (label, span)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::tests::scenario;
    use crate::verdict::timeline::Saved;
    use crate::world::site_name;

    #[test]
    fn a_save_while_sites_are_away_is_unmet_and_one_after_their_return_is_not() {
        let scenario = scenario(
            "[[site_event]]\nround = 2\naction = 'offline'\n[expect]\nno_save_during_fault_in_rounds = [2]",
        );
        let record = [
            (
                10,
                Fact::Attempt {
                    round: 3,
                    version: 2,
                    attempt: 0,
                    ideal_s: 0.0,
                    training_s: vec![],
                    dropouts: vec![],
                },
            ),
            (
                20,
                Fact::Struck {
                    site: site_name(1),
                    round: 3,
                    event: "site_event[0]".into(),
                    blow: "silence".into(),
                },
            ),
            (40, Fact::Recovered { site: site_name(1) }),
        ];
        let record = record.map(|(at_us, fact)| Entry { at_us, fact });
        let unmet = |seen_us| {
            let mut timeline = Timeline::of(&record);
            timeline.saved.push(Saved { version: 2, proposed_us: seen_us - 1, seen_us, ..Saved::default() });
            no_save_during_faults(&scenario.expect, &scenario.site_events, &timeline, &record)
        };
        assert_eq!(unmet(30), ["version 2 was saved during site_event[0]"]);
        assert_eq!(unmet(50), [""; 0]);
    }
}
