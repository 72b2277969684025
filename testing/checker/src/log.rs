//! An audit export, read as `spec/audit.md` describes it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::Deserialize;

use crate::record::Upload;
use crate::signatures::{Charter, Checkpoint, Membership, Signed};
use crate::tree::Tree;

pub struct Log {
    pub lines: Vec<Line>,
    pub tree: Tree,
}

#[derive(Deserialize)]
pub struct Line {
    #[serde(skip)]
    pub text: String,
    pub seq: usize,
    /// Milliseconds, by the cluster's time.
    pub at: u64,
    /// How far ahead the cluster's time was, because most of its clocks were wrong.
    #[serde(skip)]
    pub clock_error_ms: i64,
    pub study: Option<String>,
    #[serde(skip)]
    pub is_of_another_study: bool,
    #[serde(flatten)]
    pub event: Event,
}

#[derive(Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Event {
    Enrolled {
        site: String,
        membership: Signed<Membership>,
    },
    Revoked {
        site: String,
    },
    Convicted {
        site: String,
        round: u64,
    },
    Suspended {
        site: String,
        round: u64,
    },
    InquestOpened {
        round: u64,
    },
    InquestClosed {
        round: u64,
    },
    Recalibrated {
        round: u64,
        cause: String,
    },
    Reinstated {
        site: String,
    },
    StudyStarted {
        digest: String,
        charter: Signed<Charter>,
    },
    TeamsFormed {
        teams: Vec<Team>,
    },
    Revised {
        teams: Option<Vec<Team>>,
    },
    Invited {
        round: u64,
        base_version: u64,
        /// The earlier round whose training this one goes on with.
        training: Option<u64>,
        sites: Vec<String>,
    },
    CohortFormed(Cohort),
    Accepted(Acceptance),
    Refused {
        round: u64,
        site: Option<String>,
        reason: String,
        count: usize,
    },
    Withdrew {
        round: u64,
        site: String,
    },
    Voided {
        round: u64,
        sites: Vec<String>,
    },
    Sealed {
        round: u64,
        sites: Vec<String>,
    },
    Confirmed {
        round: u64,
    },
    Opened {
        round: u64,
    },
    Saved(Saved),
    Measured {
        round: u64,
    },
    Aborted {
        round: u64,
        reason: String,
    },
    LeftOut {
        round: u64,
        sites: Vec<String>,
    },
    StudyFinished,
    Checkpoint {
        checkpoint: Signed<Checkpoint>,
        signer: Signed<Membership>,
    },
    /// Not a line of the audit log at all, or one that lacks a field.
    #[serde(skip)]
    Unreadable,
    /// A kind that no promise speaks of.
    #[serde(other)]
    Other,
}

/// Each site with its weight.
pub type Team = BTreeMap<String, u64>;

#[derive(Deserialize)]
pub struct Cohort {
    pub round: u64,
    pub context: String,
    pub holders: usize,
    pub threshold: usize,
    pub neighbours: usize,
}

#[derive(Deserialize)]
pub struct Acceptance {
    #[serde(flatten)]
    pub upload: Upload,
    pub weight: u64,
    pub signature: String,
}

#[derive(Deserialize)]
pub struct Saved {
    pub round: u64,
    pub version: u64,
    pub hash: String,
    pub parent: String,
    pub sites: Vec<String>,
}

impl Log {
    pub fn parse(export: &str) -> Self {
        let lines = export.lines().enumerate().map(|(seq, text)| {
            let unreadable = Line {
                text: String::new(),
                seq,
                at: 0,
                clock_error_ms: 0,
                study: None,
                is_of_another_study: false,
                event: Event::Unreadable,
            };
            Line { text: text.into(), ..serde_json::from_str(text).unwrap_or(unreadable) }
        });
        Self { lines: lines.collect(), tree: Tree::of(export.lines()) }
    }

    /// Blanks the events of the other studies that the log starts. The lines stay, so that each keeps its `seq`.
    ///
    /// A conviction holds in all studies, and a refusal may be filed under any.
    pub fn set_other_studies_aside(&mut self, own: &str) {
        let mut others = BTreeSet::new();
        for line in &mut self.lines {
            if let Event::StudyStarted { charter, .. } = &line.event
                && charter.body.name != own
            {
                others.insert(charter.body.name.clone());
            }
            line.is_of_another_study = line.study.as_ref().is_some_and(|study| others.contains(study));
            if line.is_of_another_study
                && !matches!(line.event, Event::Convicted { .. } | Event::Refused { .. })
            {
                line.event = Event::Other;
            }
        }
    }

    pub fn charter(&self) -> Option<&Signed<Charter>> {
        self.lines.iter().find_map(|line| match &line.event {
            Event::StudyStarted { charter, .. } => Some(charter),
            _ => None,
        })
    }

    /// The digest of the charter, by which sites name the study in what they sign.
    pub fn study_digest(&self) -> Option<&str> {
        self.lines.iter().find_map(|line| match &line.event {
            Event::StudyStarted { digest, .. } => Some(digest.as_str()),
            _ => None,
        })
    }

    /// Every site that has been in a team with this one, by the line `seq`.
    pub fn mates_of<'a>(&'a self, site: &'a str, seq: usize) -> impl Iterator<Item = &'a String> {
        let teams = self.lines[..seq].iter().filter_map(|line| match &line.event {
            Event::TeamsFormed { teams } | Event::Revised { teams: Some(teams) } => Some(teams),
            _ => None,
        });
        teams.flatten().filter(move |team| team.contains_key(site)).flat_map(Team::keys)
    }

    pub fn acceptances(&self) -> impl Iterator<Item = (&Line, &Acceptance)> {
        self.lines.iter().filter_map(|line| match &line.event {
            Event::Accepted(acceptance) => Some((line, acceptance)),
            _ => None,
        })
    }

    pub fn saves(&self) -> impl Iterator<Item = (&Line, &Saved)> {
        self.lines.iter().filter_map(|line| match &line.event {
            Event::Saved(saved) => Some((line, saved)),
            _ => None,
        })
    }
}

impl Line {
    /// Of the `errors_ms` that the cluster's time may have had, takes the one that puts this line nearest to the run.
    pub fn allow_for(&mut self, errors_ms: &BTreeSet<i64>, run_us: &Range<u64>) {
        let distance = |error_ms: &i64| {
            let at_us = self.at.saturating_add_signed(-error_ms).saturating_mul(1000);
            at_us.abs_diff(at_us.clamp(run_us.start, run_us.end))
        };
        self.clock_error_ms =
            [0].into_iter().chain(errors_ms.iter().copied()).min_by_key(distance).unwrap_or(0);
    }

    /// No later than the line was proposed, on the record's clock.
    pub fn proposed_us(&self) -> u64 {
        self.at.saturating_add_signed(-self.clock_error_ms).saturating_mul(1000)
    }
}
