//! Turns a scenario's events into cues for each attempt, and keeps track of which of them have happened.

use std::collections::{BTreeMap, BTreeSet};

use super::attempt::Attempt;
use crate::record::{Fact, Recorder};
use crate::runner::inject::senders::{Litter, Senders};
use crate::runner::inject::strikes::{Blow, DROPOUT, Strike};
use crate::scenario::{Among, Moment, Rounds, Scenario, SiteAction, SiteEvent, Target, When};
use crate::world::{Cast, World, seconds, site_name};

/// What a cue sets off.
pub enum Act {
    /// By its index in the scenario.
    Fault(usize),
    /// The first step of a fault on `all_but_laggards`.
    CutOffLaggards(usize),
    Upkeep(usize),
    /// A site event, by its index, whose sites cannot be picked before its moment.
    PickSites(usize),
    Strike(Strike),
    Litter(Litter),
    DeliverUpload {
        site: usize,
    },
}

#[derive(Default)]
pub struct Script {
    /// By event and version.
    happened: BTreeSet<(String, u64)>,
    /// Those that had their sites, but changed nothing, as the sites were not invited.
    idle: BTreeSet<(String, u64)>,
    pub senders: Senders,
    /// The sites of each value event, by its index and the version.
    changed: BTreeMap<(usize, u64), Vec<usize>>,
}

impl Script {
    pub fn write(&mut self, world: &World, cast: &mut Cast) -> Attempt<Act> {
        let scenario = &world.scenario;
        let mut attempt = Attempt::new(cast.parts.len(), scenario.study.quorum);
        self.cue_garbage(world, cast, &mut attempt);
        for (&site, &moment) in &cast.dropouts {
            let duration = scenario.dropouts.duration_s.map(seconds);
            let strike = Strike { site, event: DROPOUT.into(), blow: Blow::Silence, duration };
            attempt.cue(moment, Some(site), Act::Strike(strike));
        }
        for (index, fault) in scenario.coordinator_faults.iter().enumerate() {
            if self.is_due(&fault.when, cast) {
                if fault.target == Target::AllButLaggards {
                    attempt.cue(Moment::Invited, None, Act::CutOffLaggards(index));
                }
                attempt.cue(fault.when.at, None, Act::Fault(index));
            }
        }
        for (index, event) in scenario.upkeep.iter().enumerate() {
            if self.is_due(&event.when, cast) {
                attempt.cue(event.when.at, None, Act::Upkeep(index));
            }
        }
        // Events take different sites, so those with the least choice go first.
        let mut events: Vec<_> = scenario.site_events.iter().enumerate().collect();
        events.sort_by_key(|(_, event)| {
            (event.pick.among != Among::Giants, event.pick.region.is_none(), event.pick.count.is_none())
        });
        for (index, event) in events {
            if !self.is_due(&event.when, cast) {
                continue;
            }
            if event.pick.among == Among::Uploaded && !event.when.at.is_of_a_site() {
                attempt.cue(event.when.at, None, Act::PickSites(index));
                continue;
            }
            for strike in self.strikes(world, event, cast, &BTreeSet::new()) {
                // A site that will not reach the moment itself is struck when the first site does.
                let own = event.when.at.is_of_a_site() && cast.reaches(strike.site, event.when.at);
                attempt.cue(event.when.at, own.then_some(strike.site), Act::Strike(strike));
            }
        }
        attempt
    }

    /// A retry trains on the same records, so a value event lasts for all attempts at its version, on the same sites.
    pub fn change_values(&mut self, world: &World, cast: &mut Cast, round: u64, recorder: &Recorder) {
        let events = world.scenario.value_events.iter().enumerate();
        for (index, event) in events.filter(|(_, event)| event.when.rounds.include(cast.version, 0)) {
            let pick = || cast.pick_values(world, &event.when, &event.pick);
            let picked = self.changed.entry((index, cast.version)).or_insert_with(pick);
            let mut sites = Vec::new();
            for (site, part) in &mut cast.parts {
                if event.pick.is_everyone() || picked.contains(site) {
                    part.changes.push(index);
                    sites.push(site_name(*site));
                }
            }
            if !sites.is_empty() {
                self.happened.insert((event.when.label.clone(), cast.version));
                recorder.note(Fact::Changed { round, event: index, sites });
            } else if !picked.is_empty() {
                self.idle.insert((event.when.label.clone(), cast.version));
            }
        }
    }

    /// Picks an event's sites. Slow training needs no cue, since it is written into their parts.
    pub fn strikes(
        &mut self,
        world: &World,
        event: &SiteEvent,
        cast: &mut Cast,
        uploaded: &BTreeSet<usize>,
    ) -> Vec<Strike> {
        let SiteEvent { when, pick, action } = event;
        // Whenever a delay is decided, it needs sites that will get as far as uploading.
        let is_delay = matches!(action, SiteAction::DelayUpload(_));
        let at = if is_delay { when.at.max(Moment::MidUpload) } else { when.at };
        let sites = cast.pick(world, &When { at, ..when.clone() }, pick, uploaded);
        let blow = match *action {
            SiteAction::Offline => Blow::Silence,
            SiteAction::Reboot(disk) => Blow::Reboot(disk),
            SiteAction::DelayUpload(until) => Blow::DelayUpload(until),
            SiteAction::Credential(action) => Blow::Credential(action),
            SiteAction::SlowTraining { factor } => {
                if !sites.is_empty() {
                    self.idle.insert((when.label.clone(), cast.version));
                }
                for (_, part) in cast.parts.iter_mut().filter(|(site, _)| sites.contains(site)) {
                    part.training_s *= factor;
                    self.happened.insert((when.label.clone(), cast.version));
                }
                return Vec::new();
            }
        };
        sites
            .into_iter()
            .map(|site| Strike { site, event: when.label.clone(), blow, duration: when.duration })
            .collect()
    }

    /// An event for a first attempt that was aborted before its moment carries over to the next.
    pub fn is_due(&self, when: &When, cast: &Cast) -> bool {
        when.rounds.include(cast.version, cast.attempt) || self.is_owed(when, cast.version)
    }

    /// An event that happens once is meant for the uploads that carry the update. So if this attempt has only samples, the
    /// event is still owed in the next. Senders of forged uploads send honest ones in this attempt.
    pub fn wait_for_words(&mut self, scenario: &Scenario, version: u64, attempt: &mut Attempt<Act>) {
        let is_once = |when: &When| matches!(when.rounds, Rounds::FirstAttempt { .. });
        attempt.put_off(|act| match act {
            Act::Fault(index) => is_once(&scenario.coordinator_faults[*index].when),
            Act::Upkeep(index) => is_once(&scenario.upkeep[*index].when),
            Act::PickSites(index) => is_once(&scenario.site_events[*index].when),
            Act::Strike(strike) => scenario.whens().any(|when| when.label == strike.event && is_once(when)),
            Act::CutOffLaggards(_) | Act::Litter(_) | Act::DeliverUpload { .. } => false,
        });
        for event in scenario.garbage.iter().filter(|event| event.kinds.iter().any(|kind| kind.is_forged())) {
            self.happened.remove(&(event.when.label.clone(), version));
        }
    }

    pub fn mark_happened(&mut self, event: &str, version: u64) {
        self.happened.insert((event.into(), version));
    }

    /// For the report's `notes`.
    pub fn notes(&self) -> impl Iterator<Item = String> {
        self.idle
            .difference(&self.happened)
            .map(|(event, version)| format!("{event}: in round {version} its sites were not invited"))
    }

    /// For `not_run`.
    pub fn missed<'a>(&self, whens: impl Iterator<Item = &'a When>, versions: u64) -> Vec<String> {
        let missed = |when: &When| {
            let was_idle = |version| self.idle.contains(&(when.label.clone(), version));
            let is_missed = |version: &u64| self.is_owed(when, *version) && !was_idle(*version);
            let owed: Vec<_> = (1..=versions).filter(is_missed).collect();
            let never = !self.happened.iter().chain(&self.idle).any(|(event, _)| *event == when.label);
            let skipped = matches!(when.rounds, Rounds::FirstAttempt { .. }) && !owed.is_empty();
            let rounds = if never { String::new() } else { format!(" in rounds {owed:?}") };
            (never || skipped).then(|| format!("{}: its moment or its target never came{rounds}", when.label))
        };
        whens.filter_map(missed).collect()
    }

    fn cue_garbage(&mut self, world: &World, cast: &mut Cast, attempt: &mut Attempt<Act>) {
        for event in &world.scenario.garbage {
            if self.is_due(&event.when, cast) {
                let litter = self.senders.cast(world, event, cast);
                // Senders act only when they are invited, so an attempt without them misses nothing.
                if litter.is_empty() {
                    self.mark_happened(&event.when.label, cast.version);
                }
                for litter in litter {
                    let at = if litter.is_in_the_agents_work() { Moment::Invited } else { event.when.at };
                    attempt.cue(at, None, Act::Litter(litter));
                }
            }
        }
    }

    fn is_owed(&self, when: &When, version: u64) -> bool {
        when.rounds.include(version, 0) && !self.happened.contains(&(when.label.clone(), version))
    }
}

impl Act {
    /// Whether it should still hit a site that the close has left behind. A dropout happens only at its moment.
    pub fn hits_stragglers(&self) -> bool {
        matches!(self, Self::Strike(strike) if strike.event != DROPOUT)
    }
}
