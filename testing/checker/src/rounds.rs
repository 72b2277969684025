//! The log's lines gathered by round. This only sorts them; judging is for the promises.

use std::collections::{BTreeMap, BTreeSet};

use crate::log::{Cohort, Event, Line, Log};
use crate::record::Upload;

/// A `usize` beside a fact is the `seq` of its line.
#[derive(Default)]
pub struct Round<'a> {
    pub base_version: u64,
    pub invited: BTreeSet<&'a str>,
    pub cohort: Option<(usize, &'a Cohort)>,
    pub accepted: Vec<(usize, &'a Upload)>,
    pub voided: Vec<(usize, &'a str)>,
    pub withdrawn: BTreeMap<&'a str, usize>,
    pub seals: Vec<(usize, &'a [String])>,
    pub confirmed: Option<usize>,
    pub opened: Option<usize>,
    /// Its `saved` and `aborted` lines.
    pub ends: Vec<usize>,
}

pub type Rounds<'a> = BTreeMap<u64, Round<'a>>;

pub fn of(log: &Log) -> Rounds<'_> {
    let mut rounds = Rounds::new();
    for line in &log.lines {
        if let Some(number) = round_of(&line.event) {
            rounds.entry(number).or_default().add(line);
        }
    }
    rounds
}

impl<'a> Round<'a> {
    /// The line that ended the taking of uploads.
    pub fn closed(&self) -> Option<usize> {
        self.seals.iter().map(|(seq, _)| *seq).chain(self.ends.iter().copied()).min()
    }

    pub fn was_voided(&self, site: &str, between: std::ops::Range<usize>) -> bool {
        self.voided.iter().any(|(seq, voided)| *voided == site && between.contains(seq))
    }

    /// The sites that a line above `seq` revoked, convicted or gave a new key, after the round had accepted them.
    pub fn shut_out<'l>(&self, log: &'l Log, seq: usize) -> BTreeSet<&'l str> {
        let (mut keys, mut sites) = (BTreeMap::new(), BTreeSet::new());
        for line in log.lines.iter().take(seq) {
            let site = match &line.event {
                Event::Revoked { site } | Event::Convicted { site, .. } => site,
                Event::Enrolled { site, membership }
                    if keys.insert(site, &membership.body.key) != Some(&membership.body.key) =>
                {
                    site
                }
                _ => continue,
            };
            if self.standing(line.seq).any(|upload| upload.site == *site) {
                sites.insert(site.as_str());
            }
        }
        sites
    }

    /// The acceptances above line `seq` that had not been voided by then.
    pub fn standing(&self, seq: usize) -> impl Iterator<Item = &'a Upload> {
        let stands =
            move |(at, upload): &&(usize, &Upload)| *at < seq && !self.was_voided(&upload.site, *at..seq);
        self.accepted.iter().filter(stands).map(|(_, upload)| *upload)
    }

    fn add(&mut self, line: &'a Line) {
        let seq = line.seq;
        match &line.event {
            Event::Invited { base_version, sites, .. } => {
                self.base_version = *base_version;
                self.invited = sites.iter().map(String::as_str).collect();
            }
            Event::CohortFormed(cohort) => self.cohort = Some((seq, cohort)),
            Event::Accepted(acceptance) => self.accepted.push((seq, &acceptance.upload)),
            Event::Voided { sites, .. } => self.voided.extend(sites.iter().map(|site| (seq, site.as_str()))),
            Event::Withdrew { site, .. } => _ = self.withdrawn.entry(site).or_insert(seq),
            Event::Sealed { sites, .. } => self.seals.push((seq, sites)),
            Event::Confirmed { .. } => self.confirmed = Some(seq),
            Event::Opened { .. } => self.opened = Some(seq),
            Event::Saved(_) | Event::Measured { .. } | Event::Aborted { .. } => self.ends.push(seq),
            _ => {}
        }
    }
}

/// A refusal may name any round, real or not, so it belongs to none.
pub fn round_of(event: &Event) -> Option<u64> {
    match event {
        Event::Invited { round, .. }
        | Event::Withdrew { round, .. }
        | Event::Voided { round, .. }
        | Event::Sealed { round, .. }
        | Event::Confirmed { round }
        | Event::Opened { round, .. }
        | Event::Measured { round }
        | Event::Aborted { round, .. } => Some(*round),
        Event::CohortFormed(cohort) => Some(cohort.round),
        Event::Accepted(acceptance) => Some(acceptance.upload.round),
        Event::Saved(saved) => Some(saved.round),
        _ => None,
    }
}
