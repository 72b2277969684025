//! What each kind of fault cost the studies, in time and in training.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Serialize;
use wardround_disclosure::Team;
use wardround_identity::Name;
use wardround_protocol::{AbortReason, Event};

use super::timeline::{Timeline, proposed_us};
use super::trainings::{Fate, Trainings};
use crate::record::{Entry, Fact};

/// The costs of all faults of one kind.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct KindCost {
    pub faults: usize,
    pub median_s: f64,
    pub worst_s: f64,
    pub trainings_lost: usize,
}

/// What each fault cost, in the studies that have been added.
#[derive(Default)]
pub struct Costs {
    /// By the time at which the fault began, and its kind.
    faults: BTreeMap<(u64, String), Cost>,
    convicted: BTreeSet<Name>,
}

#[derive(Default)]
struct Cost {
    /// `None` for a fault of the nodes.
    site: Option<Name>,
    seconds: f64,
    trainings_lost: usize,
}

/// A coordinator fault, or a blow to one site.
struct Incident<'a> {
    kind: String,
    site: Option<&'a Name>,
    during_us: Range<u64>,
}

/// How a round went.
#[derive(Default)]
struct Round<'a> {
    during_us: Range<u64>,
    invited: &'a [Name],
    sealed: &'a [Name],
    teams: Vec<&'a Team>,
    /// `None` if it was aborted.
    counted: Option<&'a [Name]>,
    is_repeated: bool,
    /// It was aborted because one of its sealed sites was shut out.
    lost_a_site: bool,
}

impl Costs {
    /// Adds one study, whose versions had these overheads. A fault's time is the longest in any study.
    pub fn add(&mut self, record: &[Entry], timeline: &Timeline, overheads_s: &[f64]) {
        let incidents = incidents(record, timeline);
        incidents.iter().for_each(|incident| _ = self.of(incident));
        self.charge_time(&incidents, timeline, overheads_s);
        self.convicted.extend(timeline.lines.iter().filter_map(|(_, line)| match &line.event {
            Event::Convicted { site, .. } => Some(site.clone()),
            _ => None,
        }));
        self.charge_trainings(&incidents, record, &rounds(timeline));
    }

    pub fn by_kind(&self) -> BTreeMap<String, KindCost> {
        let summary = |kind: &String| {
            let costs = self.faults.iter().filter(|((_, of), _)| of == kind).map(|(_, cost)| cost);
            let seconds = costs.clone().map(|cost| cost.seconds);
            KindCost {
                faults: costs.clone().count(),
                median_s: median(seconds.clone()).unwrap_or(0.0),
                worst_s: seconds.fold(0.0, f64::max),
                trainings_lost: costs.map(|cost| cost.trainings_lost).sum(),
            }
        };
        let kinds = BTreeSet::from_iter(self.faults.keys().map(|(_, kind)| kind));
        kinds.into_iter().map(|kind| (kind.clone(), summary(kind))).collect()
    }

    pub fn trainings_lost_to_nodes(&self) -> usize {
        self.faults.values().filter(|cost| cost.site.is_none()).map(|cost| cost.trainings_lost).sum()
    }

    /// A version is charged to the first fault that began while it was made, or else to the last one before it. A fault
    /// costs what the slowest of its versions took beyond the study's median overhead.
    fn charge_time(&mut self, incidents: &[Incident], timeline: &Timeline, overheads_s: &[f64]) {
        let version_us = median_gap_us(timeline.saved.iter().map(|saved| saved.seen_us).collect());
        let fault_us = median_gap_us(timeline.faults.iter().map(|outage| outage.from_us).collect());
        // If most versions meet several faults, their times say nothing about any one of them.
        if version_us.zip(fault_us).is_some_and(|(version_us, fault_us)| version_us > fault_us) {
            return;
        }
        let (usual_s, mut began_us) = (median(overheads_s.iter().copied()).unwrap_or(0.0), 0);
        for (saved, overhead_s) in timeline.saved.iter().zip(overheads_s) {
            let (before, after) =
                incidents.split_at(incidents.partition_point(|it| it.during_us.start < began_us));
            let first = after.first().filter(|it| it.during_us.start < saved.seen_us);
            if let Some(cost) = first.or(before.last()).map(|incident| self.of(incident)) {
                cost.seconds = cost.seconds.max(overhead_s - usual_s);
            }
            began_us = saved.seen_us;
        }
    }

    /// A training that was repeated, or that finished and is in no version, is charged to a blow that its team suffered in that round, or any invited site
    /// if the round was aborted. Otherwise the nodes' last fault is blamed, unless the round was repeated for its encoding.
    /// The trainings of a site that was convicted are left out, since every study refuses them.
    fn charge_trainings(&mut self, incidents: &[Incident], record: &[Entry], rounds: &BTreeMap<u64, Round>) {
        for training in Trainings::of(record).iter() {
            let site = training.site;
            let is_lost = |round: &&Round| {
                let is_left_out = round.counted.is_none_or(|sites| !sites.contains(site));
                let is_wasted = training.fate != Fate::Kept || training.seconds.is_some() && is_left_out;
                is_wasted && !self.convicted.contains(site)
            };
            let Some(round) = rounds.get(&training.last_round).filter(is_lost) else { continue };
            if let Some(sabotage) = self.sabotage_that_ended(round) {
                sabotage.trainings_lost += 1;
                continue;
            }
            let mut earlier = incidents.iter().rev().filter(|it| it.during_us.start < round.during_us.end);
            let team = round.teams.iter().find(|team| team.0.contains_key(site));
            let is_in_its_team =
                |hit: &Name| hit == site || team.is_some_and(|team| team.0.contains_key(hit));
            let matters =
                |hit: &Name| is_in_its_team(hit) || round.counted.is_none() && round.invited.contains(hit);
            let blow = earlier
                .clone()
                .find(|it| it.during_us.end >= round.during_us.start && it.site.is_some_and(matters));
            if let Some(incident) = blow.or(earlier.find(|it| it.site.is_none() && !round.is_repeated)) {
                self.of(incident).trainings_lost += 1;
            }
        }
    }

    /// A conviction in one study aborts every other study's round that has sealed that site and is not yet opened.
    fn sabotage_that_ended(&mut self, round: &Round) -> Option<&mut Cost> {
        let is_why =
            |site: &Name| round.lost_a_site && round.sealed.contains(site) && self.convicted.contains(site);
        let earlier = self.faults.range_mut(..(round.during_us.end, String::new()));
        earlier.map(|(_, cost)| cost).rfind(|cost| cost.site.as_ref().is_some_and(is_why))
    }

    fn of(&mut self, incident: &Incident) -> &mut Cost {
        let key = (incident.during_us.start, incident.kind.clone());
        self.faults.entry(key).or_insert(Cost { site: incident.site.cloned(), ..Cost::default() })
    }
}

/// Of an even number of values, it is the higher of the two in the middle.
pub fn median(values: impl IntoIterator<Item = f64>) -> Option<f64> {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values.get(values.len() / 2).copied()
}

fn median_gap_us(times_us: Vec<u64>) -> Option<f64> {
    median(times_us.windows(2).map(|pair| pair[1].saturating_sub(pair[0]) as f64))
}

/// In the order in which they began.
fn incidents<'a>(record: &'a [Entry], timeline: &Timeline) -> Vec<Incident<'a>> {
    let mut all = Vec::<Incident>::new();
    for Entry { at_us, fact } in record {
        match fact {
            Fact::Struck { site, blow, .. } => {
                all.push(Incident { kind: blow.clone(), site: Some(site), during_us: *at_us..*at_us });
            }
            Fact::Recovered { site } => {
                let last = all.iter_mut().rfind(|incident| incident.site == Some(site));
                last.into_iter().for_each(|incident| incident.during_us.end = *at_us);
            }
            _ => {}
        }
    }
    all.extend(timeline.faults.iter().map(|outage| Incident {
        kind: serde_json::json!(outage.fault.action).as_str().unwrap_or_default().into(),
        site: None,
        during_us: outage.from_us..outage.until_us,
    }));
    all.sort_by_key(|incident| incident.during_us.start);
    all
}

/// The rounds that have ended, by number.
fn rounds<'a>(timeline: &'a Timeline) -> BTreeMap<u64, Round<'a>> {
    let (mut rounds, mut teams) = (BTreeMap::<u64, Round>::new(), Vec::new());
    for (seen_us, line) in &timeline.lines {
        match &line.event {
            Event::TeamsFormed { teams: more, .. } => teams.extend(more),
            Event::Revised { teams: Some(mended), .. } => teams = mended.iter().collect(),
            Event::Invited { round, sites, .. } => {
                let round = rounds.entry(*round).or_default();
                (round.during_us.start, round.invited, round.teams) =
                    (proposed_us(line), sites, teams.clone());
            }
            Event::Sealed { round, sites } => rounds.entry(*round).or_default().sealed = sites,
            Event::Saved { round, sites, .. } => {
                let round = rounds.entry(*round).or_default();
                (round.during_us.end, round.counted) = (*seen_us, Some(&sites[..]));
            }
            Event::Aborted { round, reason } => {
                let round = rounds.entry(*round).or_default();
                (round.during_us.end, round.lost_a_site) = (*seen_us, *reason == AbortReason::SiteShutOut);
            }
            Event::Measured { round } => {
                let round = rounds.entry(*round).or_default();
                (round.during_us.end, round.is_repeated) = (*seen_us, true);
            }
            Event::Recalibrated { round, .. } => rounds.entry(*round).or_default().is_repeated = true,
            _ => {}
        }
    }
    rounds.retain(|_, round| round.during_us.end > 0);
    rounds
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Fault;
    use crate::scenario::FaultAction;
    use crate::verdict::timeline::Saved;
    use crate::world::site_name;

    fn record(facts: impl IntoIterator<Item = (u64, Fact)>) -> Vec<Entry> {
        facts.into_iter().map(|(at_s, fact)| Entry { at_us: at_s * 1_000_000, fact }).collect()
    }

    fn kill() -> Fact {
        Fact::Fault(Fault::by_hand(FaultAction::Kill, vec![1]))
    }

    fn began() -> Fact {
        Fact::BeganTraining { site: site_name(0), round: 1, version: 0 }
    }

    fn reboot(site: usize) -> Fact {
        Fact::Struck { site: site_name(site), round: 0, event: String::new(), blow: "reboot".into() }
    }

    #[test]
    fn a_fault_costs_what_its_slowest_version_took_beyond_the_usual_in_any_study() {
        let (record, mut costs) = (record([(15, kill()), (35, reboot(0))]), Costs::default());
        for overheads_s in [[1.0, 4.0, 1.0, 1.5, 1.0], [2.0, 2.0, 7.0, 2.0, 2.0]] {
            let mut timeline = Timeline::of(&record);
            timeline.saved.extend((1..=5).map(|it| Saved { seen_us: it * 10_000_000, ..Saved::default() }));
            costs.add(&record, &timeline, &overheads_s);
        }
        assert_eq!(["kill", "reboot"].map(|kind| costs.by_kind()[kind].worst_s), [5.0, 0.5]);
    }

    #[test]
    fn an_aborted_round_is_blamed_on_the_nodes_unless_one_of_its_own_sites_was_struck() {
        let lost_to_nodes = |rebooted| {
            let trained = Fact::Trained { site: site_name(0), round: 1 };
            let record = record([(10, began()), (11, trained), (12, kill()), (13, reboot(rebooted))]);
            let timeline = Timeline::of(&record);
            let (invited, mut costs) = ([0, 1].map(site_name), Costs::default());
            let round = Round { during_us: 10_000_000..20_000_000, invited: &invited, ..Round::default() };
            costs.charge_trainings(&incidents(&record, &timeline), &record, &[(1, round)].into());
            costs.trainings_lost_to_nodes()
        };
        assert_eq!([lost_to_nodes(1), lost_to_nodes(2)], [0, 1]);
    }

    #[test]
    fn a_training_that_is_left_out_for_a_mates_sake_is_not_blamed_on_the_nodes() {
        let lost_to_nodes = |mate| {
            let trained = Fact::Trained { site: site_name(0), round: 1 };
            let record = record([(1, kill()), (10, began()), (11, trained), (13, reboot(1))]);
            let (timeline, mut costs) = (Timeline::of(&record), Costs::default());
            let team = Team([0, mate].map(|site| (site_name(site), 1)).into());
            let during_us = 10_000_000..20_000_000;
            let round = Round { during_us, teams: vec![&team], counted: Some(&[]), ..Round::default() };
            costs.charge_trainings(&incidents(&record, &timeline), &record, &[(1, round)].into());
            costs.trainings_lost_to_nodes()
        };
        assert_eq!([lost_to_nodes(1), lost_to_nodes(2)], [0, 1]);
    }

    #[test]
    fn a_conviction_excuses_only_a_round_that_had_sealed_its_site() {
        let lost_to_nodes = |sealed| {
            let trained = Fact::Trained { site: site_name(0), round: 1 };
            let record = record([(1, reboot(1)), (10, began()), (11, trained), (12, kill())]);
            let (timeline, invited) = (Timeline::of(&record), &[0, 1].map(site_name));
            let mut costs = Costs { convicted: [site_name(1)].into(), ..Costs::default() };
            let (during_us, sealed) = (10_000_000..20_000_000, &invited[..sealed]);
            let round = Round { during_us, invited, sealed, lost_a_site: true, ..Round::default() };
            costs.add(&record, &timeline, &[]);
            costs.charge_trainings(&incidents(&record, &timeline), &record, &[(1, round)].into());
            costs.trainings_lost_to_nodes()
        };
        assert_eq!([lost_to_nodes(2), lost_to_nodes(1)], [0, 1]);
    }
}
