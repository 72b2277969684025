//! One study's rounds, as the site's own records and then the audit log tell of them.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use serde::Serialize;
use wardround_audit::Evidence;
use wardround_audit::{Logged, Retired, RetiredEvent};
use wardround_identity::{Digest, Kit, Name, Time};
use wardround_protocol::{Event, Line, Receipt, Refusal, WithdrawalCause};
use wardround_site::activity::{Act, Activity, Entry};
use wardround_site::{RECEIPTS_FILE, is_state_folder, receipts_before_restores};

const CONVICTED: &str = "the site was convicted of breaking the protocol";

#[derive(Default, Serialize)]
pub struct Study {
    /// `None` if the approval was withdrawn.
    pub approved_charter: Option<Digest>,
    pub state_folders: Vec<PathBuf>,
    pub missing_state_folders: Vec<PathBuf>,
    pub bytes_sent: BytesSent,
    pub receipts_verified: u64,
    pub receipts_false: u64,
    pub inquests_answered: u64,
    /// What the audit log holds against the site, or says may have exposed it.
    pub warnings: Vec<String>,
    pub rounds: BTreeMap<u64, Round>,
}

/// The bodies of requests, with every repeat. Polls, and the framing of HTTP and TLS, are not counted.
#[derive(Default, Serialize)]
pub struct BytesSent {
    pub masked_updates: u64,
    pub keys_shares_and_proofs: u64,
    pub speed_tests: u64,
}

#[derive(Default, Serialize)]
pub struct Round {
    pub began: Time,
    pub bytes_sent: u64,
    #[serde(flatten)]
    pub outcome: Outcome,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize)]
#[serde(tag = "outcome", rename_all = "snake_case")]
pub enum Outcome {
    #[default]
    NotJoined,
    NotAccepted,
    Withdrew {
        cause: WithdrawalCause,
    },
    Refused {
        reason: Refusal,
    },
    Accepted,
    /// The cluster was then restored from an earlier backup, so its log cannot say what became of the update.
    AcceptedBeforeRestore,
    Voided,
    Aborted,
    /// The site sent only samples of its large tensors, whose sum was opened.
    Measured,
    Counted {
        version: u64,
    },
    /// The site sent only its evaluation of this version.
    Scored {
        version: u64,
    },
}

impl Study {
    /// Adds what a state folder holds. Its genuine receipts go into `evidence`.
    pub fn read(&mut self, folder: &Path, kit: &Kit, evidence: &mut Evidence) -> io::Result<()> {
        // Accepting a restore removes the file that marks a state folder, until the agent starts again.
        if !is_state_folder(folder) && receipts_before_restores(folder).unwrap_or_default().is_empty() {
            self.missing_state_folders.push(folder.into());
            return Ok(());
        }
        self.state_folders.push(folder.into());
        unless_missing(Activity::read(folder))?.into_iter().flatten().for_each(|entry| self.note(&entry));
        for file in receipts_before_restores(folder)? {
            let receipts = fs::read(file)?;
            let lines = receipts.split(|&byte| byte == b'\n');
            for (round, at) in lines.filter_map(|text| acceptance(text, &kit.name())) {
                self.round(round, at).outcome = Outcome::AcceptedBeforeRestore;
            }
        }
        let receipts = unless_missing(fs::read(folder.join(RECEIPTS_FILE)))?.unwrap_or_default();
        // A running agent may be in the middle of the last line.
        for text in receipts.split_inclusive(|&byte| byte == b'\n').filter(|text| text.ends_with(b"\n")) {
            match acceptance(text, &kit.name()).filter(|_| evidence.add(text, &kit.root).is_ok()) {
                Some((round, at)) => {
                    self.receipts_verified += 1;
                    self.round(round, at).outcome = Outcome::Accepted;
                }
                None => self.receipts_false += 1,
            }
        }
        Ok(())
    }

    /// Takes a `cluster_restored` line. The next line aborts the round that was under way, but the lost cluster may have
    /// saved it. An acceptance that comes later in the log has a line of its own, which [`Self::learn`] then takes.
    pub fn note_restore(&mut self) {
        for round in self.rounds.values_mut().filter(|round| round.outcome == Outcome::Accepted) {
            round.outcome = Outcome::AcceptedBeforeRestore;
        }
    }

    /// Like [`Self::learn`], for a line that only an earlier release could write.
    pub fn learn_retired(&mut self, Retired { at, event, .. }: &Retired, me: &Name) {
        let what = match event {
            RetiredEvent::RetryDeadlinePassed { sites } if sites.contains(me) => {
                "an aborted round was repeated without this site, which may expose its update to the nodes"
            }
            RetiredEvent::RetryAllowed { sites } if sites.contains(me) => {
                "the root allowed a repeated round that may expose this site's update"
            }
            RetiredEvent::AbortedByRetryRule { round } => return self.note_unsaved(*round, Outcome::Aborted),
            RetiredEvent::Convicted { site, .. } if site == me => CONVICTED,
            _ => return,
        };
        self.warnings.push(format!("{at}: {what}"));
    }

    /// Takes a line about this study from an audit log that has been verified.
    pub fn learn(&mut self, Line { at, event, .. }: &Line, me: &Name) {
        let mut warn = |what: &str| self.warnings.push(format!("{at}: {what}"));
        match event {
            Event::Suspended { round, site } if site == me => {
                warn(&format!("the site was suspended until it answered the inquest into round {round}"));
            }
            Event::Convicted { site, .. } if site == me => warn(CONVICTED),
            Event::Answered { site, .. } if site == me => self.inquests_answered += 1,
            Event::Accepted { round, site, .. } if site == me => {
                self.round(*round, *at).outcome = Outcome::Accepted
            }
            Event::Voided { round, sites } if sites.contains(me) => {
                self.round(*round, *at).outcome = Outcome::Voided
            }
            Event::Saved { round, version, sites, .. } if sites.contains(me) => {
                self.round(*round, *at).outcome = Outcome::Counted { version: *version };
            }
            Event::Scored { round, version, sites, .. } if sites.contains(me) => {
                self.round(*round, *at).outcome = Outcome::Scored { version: *version };
            }
            Event::Aborted { round, .. } => self.note_unsaved(*round, Outcome::Aborted),
            Event::Measured { round } => self.note_unsaved(*round, Outcome::Measured),
            _ => {}
        }
    }

    fn note_unsaved(&mut self, round: u64, outcome: Outcome) {
        if let Some(round) = self.rounds.get_mut(&round).filter(|round| round.outcome == Outcome::Accepted) {
            round.outcome = outcome;
        }
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    fn note(&mut self, &Entry { at, round, act, bytes }: &Entry) {
        *match act {
            Act::Upload => &mut self.bytes_sent.masked_updates,
            Act::SpeedTest => &mut self.bytes_sent.speed_tests,
            Act::Invited
            | Act::Keys
            | Act::Shares
            | Act::Proof
            | Act::Withdrew { .. }
            | Act::Offer
            | Act::Refused { .. } => &mut self.bytes_sent.keys_shares_and_proofs,
        } += bytes;
        let Some(round) = round.map(|number| self.round(number, at)) else { return };
        round.bytes_sent += bytes;
        round.outcome = match (act, round.outcome) {
            (Act::Keys, Outcome::NotJoined) => Outcome::NotAccepted,
            (Act::Withdrew { cause }, _) => Outcome::Withdrew { cause },
            (Act::Refused { reason }, _) => Outcome::Refused { reason },
            (_, outcome) => outcome,
        };
    }

    fn round(&mut self, number: u64, began: Time) -> &mut Round {
        self.rounds.entry(number).or_insert(Round { began, ..Round::default() })
    }
}

/// The round and the time at which a receipt says that this site's update was accepted.
fn acceptance(receipt: &[u8], me: &Name) -> Option<(u64, Time)> {
    match Logged::line(serde_json::from_slice::<Receipt>(receipt).ok()?.line.as_bytes())? {
        Line { at, event: Event::Accepted { round, site, .. }, .. } if site == *me => Some((round, at)),
        _ => None,
    }
}

fn unless_missing<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    match read {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}
