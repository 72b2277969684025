//! A coordinator of release 0.2.0 or 0.3.0 that will sign anything, and whose log a [`Story`] can go on from.

use serde::Serialize;
use serde_json::{Value, json};
use wardround_audit::Flaw;
use wardround_identity::{Root, Time};
use wardround_legacy::protocol as old;
use wardround_merkle::Tree;
use wardround_protocol::{AllianceEvent, Charter};

use crate::story::*;

pub const DEADLINE_MS: u64 = 2_000;

/// A log in format 6, which needs no orders.
#[derive(Clone)]
pub struct OldLog {
    pub root: Root,
    pub lines: Vec<String>,
    pub now: Time,
    pub charter: old::Charter,
}

impl OldLog {
    /// Sites a to e are enrolled, and the study has started with a quorum of 3.
    pub fn new() -> Self {
        Self::with_terms(|_| {})
    }

    pub fn with_terms(change: impl FnOnce(&mut old::Charter)) -> Self {
        let started =
            include_str!("stored.jsonl").lines().find(|line| line.contains("study_started")).unwrap();
        let started: old::Line = serde_json::from_str(started).unwrap();
        let old::Event::StudyStarted { charter, settings, .. } = started.event else { unreachable!() };
        let mut charter = charter.body;
        charter.answer_deadline_s = DEADLINE_MS / 1000;
        change(&mut charter);
        let mut log = Self { root: Root::generate(Vec::new()), lines: Vec::new(), now: Time(START), charter };
        for site in ["a", "b", "c", "d", "e"] {
            log.add("enrolled", json!({"site": site, "membership": log.root.sign(membership(site))}));
        }
        let (digest, charter) = (log.charter.digest(), log.root.sign(log.charter.clone()));
        log.push(old::Event::StudyStarted { digest, charter, settings, by: name("operator") });
        log
    }

    pub fn add(&mut self, kind: &str, mut fields: Value) -> &mut Self {
        (fields["kind"], fields["by"]) = (kind.into(), "operator".into());
        self.push(serde_json::from_value(fields).unwrap())
    }

    pub fn wait(&mut self, ms: u64) -> &mut Self {
        self.now.0 += ms;
        self
    }

    /// Plays a round until it has accepted these sites.
    pub fn accept(&mut self, round: u64, base_version: u64, sites: &str) -> &mut Self {
        let (study, context, hash) = (self.charter.digest(), context(round), model(0));
        self.add(
            "invited",
            json!({"round": round, "base_version": base_version, "quorum": 3, "sites": names(sites)}),
        );
        self.push(old::Event::CohortFormed {
            round,
            context,
            sites: 5,
            holders: 5,
            threshold: 4,
            neighbours: 4,
        });
        for site in names(sites) {
            let upload = old::Upload { study, round, site: site.clone(), context, hash };
            let signature = key(site.as_str()).sign(upload).signature;
            self.push(old::Event::Accepted { round, site, weight: 100, context, hash, signature });
        }
        self
    }

    /// Plays a round until it has opened the sum of these sites.
    pub fn open(&mut self, round: u64, base_version: u64, sites: &str) -> &mut Self {
        self.accept(round, base_version, sites).push(old::Event::Sealed { round, sites: names(sites) });
        self.push(old::Event::Confirmed { round }).push(old::Event::Opened { round })
    }

    pub fn abort(&mut self, round: u64) -> &mut Self {
        self.push(old::Event::Aborted { round, reason: old::AbortReason::TooFewShares })
    }

    pub fn save(&mut self, round: u64, version: u64, sites: &str) -> &mut Self {
        let (hash, parent) = (model(version), model(version - 1));
        self.open(round, version - 1, sites).push(old::Event::Saved {
            round,
            version,
            hash,
            parent,
            sites: names(sites),
            clipped_sites: 0,
            clip_norm: None,
            metrics: None,
            epsilon_spent: None,
        })
    }

    pub fn flaw(&self) -> Option<Flaw> {
        let checkpoint =
            old::Checkpoint { size: self.lines.len() as u64, root: Tree::new(&self.lines).root() };
        let (mut log, cluster) = (self.clone(), &self.root.cluster);
        log.add(
            "checkpoint",
            json!({"checkpoint": cluster.key.sign(checkpoint), "signer": cluster.membership}),
        );
        log.story().flaw()
    }

    /// A story that has these lines, and then those that take it to today's format. One is labelled "upgraded".
    pub fn migrate(&self, from_format: u32) -> Story {
        let mut story = self.story();
        story.add("migrated", AllianceEvent::Migrated { from_format, format: 8 }.into());
        story.add("upgraded", AllianceEvent::Upgraded { format: 9 }.into());
        story.add("upgraded again", AllianceEvent::Upgraded { format: 10 }.into());
        story
    }

    /// The charter in today's terms.
    pub fn terms(&self) -> Charter {
        same(&self.charter)
    }

    fn story(&self) -> Story {
        Story { root: self.root.clone(), old_lines: self.lines.clone(), events: Vec::new() }
    }

    fn push(&mut self, event: old::Event) -> &mut Self {
        let study = (event.subject() != old::Subject::Alliance).then(|| name("sepsis"));
        let line =
            old::Line { seq: self.lines.len() as u64, at: self.now, study, event, proof: None, salt: None };
        self.lines.push(line.to_json());
        self
    }
}

/// The value of another type that has the same JSON.
pub fn same<T: serde::de::DeserializeOwned>(value: &impl Serialize) -> T {
    serde_json::from_slice(&serde_json::to_vec(value).unwrap()).unwrap()
}
