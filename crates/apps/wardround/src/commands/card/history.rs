//! What the lines of a verified audit log say about each version of one study.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::{Context, Result};
use serde::Serialize;
use serde_json::Value;
use wardround_audit::{Logged, RetiredEvent};
use wardround_disclosure::Teams;
use wardround_identity::{Digest, Name, Signed, Time};
use wardround_model::Metrics;
use wardround_protocol::numbering::step_of;
use wardround_protocol::{AllianceEvent, Charter, Event, Line, PrivacySpent};

pub struct History {
    pub study: Name,
    /// The first charter and each revision that took effect, with the time at which it did.
    pub charters: Vec<(Time, Signed<Charter>)>,
    pub versions: BTreeMap<u64, Version>,
    pub evaluations: Vec<Evaluation>,
    /// The versions that other studies saved before this one began.
    pub earlier: Vec<EarlierVersion>,
    pub convicted: BTreeSet<Name>,
    /// The kinds of the study's lines that only earlier releases wrote.
    pub retired_kinds: BTreeSet<String>,
    /// The study began under an earlier release.
    pub was_upgraded: bool,
    /// The cluster has been restored from a backup since the study began.
    pub was_restored: bool,
    proposed: Option<Signed<Charter>>,
    teams: Rc<Teams>,
    /// The weight of each site's latest accepted upload.
    weights: BTreeMap<Name, u32>,
    /// How many of each site's uploads were accepted and not voided.
    uploads: BTreeMap<Name, u64>,
}

pub struct Version {
    pub hash: Digest,
    pub at: Time,
    pub origin: Origin,
    /// The place in [`History::charters`] of the charter in force.
    pub charter: usize,
    /// The counted sites and their weights. Only a round counts any.
    pub sites: Vec<(Name, u32)>,
    pub teams: Rc<Teams>,
    pub epsilon_spent: Option<f64>,
}

#[derive(Clone, Copy, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Origin {
    FirstModel,
    Round {
        round: u64,
        parent: u64,
    },
    /// The root let the study go back to the model of `parent`.
    WentBack {
        parent: u64,
    },
    /// The model of `parent` got a new number after a restore from a backup.
    Renumbered {
        parent: u64,
    },
}

#[derive(Serialize)]
pub struct Evaluation {
    pub version: u64,
    pub round: u64,
    pub metrics: Metrics,
}

#[derive(Serialize)]
pub struct EarlierVersion {
    pub study: Name,
    pub version: u64,
    pub hash: Digest,
}

impl History {
    pub fn of(study: Name) -> Self {
        Self {
            study,
            charters: Vec::new(),
            versions: BTreeMap::new(),
            evaluations: Vec::new(),
            earlier: Vec::new(),
            convicted: BTreeSet::new(),
            retired_kinds: BTreeSet::new(),
            was_upgraded: false,
            was_restored: false,
            proposed: None,
            teams: Rc::default(),
            weights: BTreeMap::new(),
            uploads: BTreeMap::new(),
        }
    }

    pub fn read(&mut self, text: &str) -> Result<()> {
        match Logged::read(text.as_bytes())? {
            Logged::Line(line) if line.study.as_ref() == Some(&self.study) => {
                let seq = line.seq;
                self.learn(*line)
                    .with_context(|| format!("line {seq} does not follow from those above it"))?
            }
            Logged::Line(line) => self.learn_from_elsewhere(*line),
            Logged::Retired(line) if line.study.as_ref() == Some(&self.study) => {
                if let RetiredEvent::Convicted { site, .. } = line.event {
                    self.convicted.insert(site);
                } else {
                    self.retired_kinds
                        .extend(serde_json::from_str::<Value>(text)?["kind"].as_str().map(String::from));
                }
            }
            Logged::Retired(_) | Logged::Withheld => {}
        }
        Ok(())
    }

    /// What the site with the most uploads has spent when the newest version has this number.
    pub fn epsilon_spent(&self, newest: u64) -> Option<f64> {
        let terms = self.charters.last()?.1.body.privacy?;
        if self.was_restored || newest != step_of(newest) {
            // The log may lack uploads.
            return Some(terms.epsilon);
        }
        let most_uploads = self.uploads.values().copied().max().unwrap_or(0);
        Some(PrivacySpent::after(terms, most_uploads).epsilon_spent)
    }

    /// The version that first had this one's model, which is itself unless it is a copy.
    pub fn original_of(&self, mut version: u64) -> u64 {
        while let Some(Origin::WentBack { parent } | Origin::Renumbered { parent }) =
            self.versions.get(&version).map(|it| it.origin)
        {
            version = parent;
        }
        version
    }

    fn learn_from_elsewhere(&mut self, Line { study, event, .. }: Line) {
        let has_begun = !self.charters.is_empty();
        match (study, event) {
            (Some(study), Event::Saved { version, hash, parent, .. }) if !has_begun && hash != parent => {
                self.earlier.push(EarlierVersion { study, version, hash })
            }
            (_, Event::Alliance(AllianceEvent::ClusterRestored)) => self.was_restored |= has_begun,
            (_, Event::Alliance(AllianceEvent::Migrated { .. } | AllianceEvent::Upgraded { .. })) => {
                self.was_upgraded |= has_begun
            }
            _ => {}
        }
    }

    /// Returns `None` for a line that no verified log has.
    fn learn(&mut self, Line { at, event, .. }: Line) -> Option<()> {
        match event {
            Event::StudyStarted { charter, .. } => {
                let hash = charter.body.first_model;
                self.charters.push((at, charter));
                self.add(0, hash, at, Origin::FirstModel, Vec::new())?;
            }
            Event::RevisionProposed { charter, .. } => self.proposed = Some(*charter),
            Event::Revised { teams, .. } => {
                let charter = self.proposed.take()?;
                if let Some(teams) = if charter.body.has_teams() { teams } else { Some(Vec::new()) } {
                    self.teams = Teams::default().with(teams).into();
                }
                self.charters.push((at, charter));
            }
            Event::TeamsFormed { teams, .. } => self.teams = self.teams.with(teams).into(),
            Event::Accepted { site, weight, .. } => {
                *self.uploads.entry(site.clone()).or_default() += 1;
                self.weights.insert(site, weight);
            }
            Event::Voided { sites, .. } => {
                for site in sites {
                    let uploads = self.uploads.get_mut(&site)?;
                    *uploads = uploads.checked_sub(1)?;
                }
            }
            Event::Saved { round, version, hash, sites, metrics, .. } => {
                let parent = *self.versions.keys().next_back()?;
                let weighed = sites.into_iter().map(|site| self.weights.get(&site).map(|&it| (site, it)));
                let sites = weighed.collect::<Option<_>>()?;
                self.add(version, hash, at, Origin::Round { round, parent }, sites)?;
                // The sites evaluate the model that they are given, and not the one that the round makes.
                self.evaluations.extend(metrics.map(|metrics| Evaluation {
                    version: parent,
                    round,
                    metrics,
                }));
            }
            Event::Scored { round, version, metrics, .. } => {
                self.evaluations.extend(metrics.map(|metrics| Evaluation { version, round, metrics }))
            }
            Event::Restored { version, from_version: parent, hash, .. } => {
                self.add(version, hash, at, Origin::WentBack { parent }, Vec::new())?
            }
            Event::VersionsLost { after: parent, version } => {
                let hash = self.versions.get(&parent)?.hash;
                self.add(version, hash, at, Origin::Renumbered { parent }, Vec::new())?
            }
            Event::Convicted { site, .. } => _ = self.convicted.insert(site),
            _ => {}
        }
        Some(())
    }

    fn add(
        &mut self,
        number: u64,
        hash: Digest,
        at: Time,
        origin: Origin,
        sites: Vec<(Name, u32)>,
    ) -> Option<()> {
        let charter = self.charters.len().checked_sub(1)?;
        let (teams, epsilon_spent) = (self.teams.clone(), self.epsilon_spent(number));
        self.versions.insert(number, Version { hash, at, origin, charter, sites, teams, epsilon_spent });
        Some(())
    }
}

impl Origin {
    pub fn parent(self) -> Option<u64> {
        match self {
            Self::FirstModel => None,
            Self::Round { parent, .. } | Self::WentBack { parent } | Self::Renumbered { parent } => {
                Some(parent)
            }
        }
    }
}
