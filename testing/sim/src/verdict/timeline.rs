//! What happened when, read out of the record.

use std::collections::BTreeMap;

use wardround_identity::{Digest, Name};
use wardround_protocol::{Event, Line, Sickness};

use crate::record::{Entry, Exchange, Fact, Fault, Reply};

#[derive(Default)]
pub struct Timeline<'a> {
    /// The audit log without the lines of other studies, with the time at which the operator first saw each line.
    pub lines: Vec<(u64, Line)>,
    pub saved: Vec<Saved>,
    pub faults: Vec<Outage<'a>>,
    /// With the time at which each ended.
    pub exchanges: Vec<(u64, &'a Exchange)>,
    /// By round.
    pub ideal_s: BTreeMap<u64, f64>,
    pub failures: Vec<String>,
    pub stepped_aside: Vec<Sickness>,
    /// By version: when the simulator stopped holding it back, and when any client first knew of it.
    started_us: BTreeMap<u64, u64>,
    seen_us: BTreeMap<u64, u64>,
    /// The `max_samples` of the last revision that was proposed, and of the last that took effect.
    proposed_cap: Option<u32>,
    weight_cap: Option<u32>,
    study: Option<Name>,
    next_seq: u64,
}

#[derive(Default)]
pub struct Saved {
    pub version: u64,
    pub round: u64,
    pub hash: Digest,
    pub sites: Vec<Name>,
    /// The `max_samples` of the revision in force, if there is one.
    pub weight_cap: Option<u32>,
    pub clipped_sites: u32,
    pub clip_norm: Option<f32>,
    pub zeroed_variances: u64,
    /// By its audit line.
    pub proposed_us: u64,
    pub seen_us: u64,
}

pub struct Outage<'a> {
    pub fault: &'a Fault,
    pub from_us: u64,
    pub until_us: u64,
}

impl<'a> Timeline<'a> {
    #[cfg(test)]
    pub fn of(record: &'a [Entry]) -> Self {
        Self::of_study(crate::world::study_name(0), record)
    }

    pub fn of_study(study: Name, record: &'a [Entry]) -> Self {
        let mut timeline = Self { study: Some(study), ..Self::default() };
        record.iter().for_each(|entry| timeline.add(entry));
        timeline
    }

    pub fn measuring_rounds(&self) -> usize {
        self.lines.iter().filter(|(_, line)| matches!(line.event, Event::Measured { .. })).count()
    }

    pub fn aborted_rounds(&self) -> usize {
        self.lines.iter().filter(|(_, line)| matches!(line.event, Event::Aborted { .. })).count()
    }

    /// Whether the simulator has let the first round begin.
    pub fn has_started(&self) -> bool {
        !self.started_us.is_empty()
    }

    /// The seconds between two times, less those for which the simulator held the study back.
    pub fn charged_s(&self, from_us: u64, until_us: u64) -> f64 {
        let held = self.started_us.iter().map(|(version, started_us)| {
            let since_us = self
                .saved
                .iter()
                .find(|saved| saved.version + 1 == *version)
                .map_or(0, |saved| saved.seen_us);
            until_us.min(*started_us).saturating_sub(from_us.max(since_us))
        });
        until_us.saturating_sub(from_us).saturating_sub(held.sum()) as f64 / 1e6
    }

    fn add(&mut self, Entry { at_us, fact }: &'a Entry) {
        match fact {
            Fact::Exchange(exchange) => self.add_exchange(*at_us, exchange),
            Fact::Started { version } => _ = self.started_us.insert(*version, *at_us),
            Fact::Attempt { round, ideal_s, .. } => _ = self.ideal_s.insert(*round, *ideal_s),
            Fact::Fault(fault) => self.faults.push(Outage { fault, from_us: *at_us, until_us: u64::MAX }),
            Fact::Healed { fault } => {
                let healed = self.faults.iter_mut().filter(|outage| outage.fault.fault == *fault);
                healed.for_each(|outage| outage.until_us = *at_us);
            }
            Fact::SteppedAside(sickness) => self.stepped_aside.push(sickness.clone()),
            Fact::Failed { party, detail } => self.failures.push(format!("{party} stopped: {detail}")),
            _ => {}
        }
    }

    fn add_exchange(&mut self, at_us: u64, exchange: &'a Exchange) {
        self.exchanges.push((at_us, exchange));
        match &exchange.reply {
            Reply::SiteEvents { base: Some(version), .. } | Reply::Version { version: Some(version) } => {
                self.seen_us.entry(version.number).or_insert(at_us);
            }
            Reply::Lines { lines } => {
                lines
                    .iter()
                    .filter_map(|line| serde_json::from_str(line).ok())
                    .for_each(|line| self.add_line(at_us, line));
            }
            _ => {}
        }
    }

    fn add_line(&mut self, at_us: u64, line: Line) {
        if line.seq != self.next_seq {
            return;
        }
        self.next_seq += 1;
        if line.study.is_some() && line.study != self.study {
            return;
        }
        match &line.event {
            Event::RevisionProposed { charter, .. } => self.proposed_cap = Some(charter.body.max_weight),
            Event::Revised { .. } => self.weight_cap = self.proposed_cap,
            _ => {}
        }
        if let Event::Saved {
            round, version, hash, sites, clipped_sites, clip_norm, zeroed_variances, ..
        } = line.event.clone()
        {
            let seen_us = *self.seen_us.entry(version).or_insert(at_us);
            self.saved.push(Saved {
                version,
                round,
                hash,
                sites,
                weight_cap: self.weight_cap,
                clipped_sites,
                clip_norm,
                zeroed_variances: zeroed_variances.unwrap_or(0),
                proposed_us: proposed_us(&line),
                seen_us,
            });
        }
        self.lines.push((at_us, line));
    }
}

/// Rounded down to the millisecond.
pub fn proposed_us(line: &Line) -> u64 {
    line.at.0.saturating_mul(1000)
}
