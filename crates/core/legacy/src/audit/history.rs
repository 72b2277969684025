//! Replaying the events against the promises. It shares no logic with the ledger, so it can catch its bugs.

use std::collections::BTreeMap;
use std::mem;

use crate::protocol::numbering::version_after_restore;
use crate::protocol::release::{FORMAT_7, FORMATS};
use crate::protocol::{AllianceEvent, Charter, Event, Line, Settings, Subject};
use wardround_identity::{Digest, Name, PublicKey, Signed, Time};

use super::flaw::{Flaw, ensure};
use super::inquests::Inquests;
use super::roster::Roster;
use super::study::{Shared, Study, Tally};

#[derive(Default)]
pub struct History {
    pub roster: Roster,
    pub studies: BTreeMap<Name, Study>,
    /// The time of the line above.
    last_at: Time,
    pub tally: Tally,
    has_format_7: bool,
    /// When the cluster formed after its last restore. It is set only in format 7.
    pub restored_at: Option<Time>,
}

impl History {
    pub fn record(&mut self, line: Line, root_key: &PublicKey) -> Result<(), Flaw> {
        // A deadline begins at the later of two lines' times, so that one backdated line cannot shorten it.
        let deadline_start = mem::replace(&mut self.last_at, line.at).max(line.at);
        match (&line.event, &line.study) {
            (Event::StudyStarted { digest, charter, settings, .. }, Some(name)) => {
                self.start_study(name, *digest, charter, settings, root_key)
            }
            (Event::Refused { count, .. }, study) => {
                self.tally.refused = self.tally.refused.saturating_add(*count);
                ensure(study.iter().all(|name| self.studies.contains_key(name)), Flaw::NoStudy)
            }
            (Event::Alliance(event), None) => self.record_for_all(event, &line, root_key),
            (event, Some(name)) if event.subject() == Subject::Study => {
                // A conviction in one study shuts the site out of all.
                let convicted =
                    if let Event::Convicted { site, .. } = event { Some(site.clone()) } else { None };
                let study = self.studies.get_mut(name).ok_or(Flaw::NoStudy)?;
                study.record(
                    line,
                    Shared {
                        root_key,
                        roster: &mut self.roster,
                        tally: &mut self.tally,
                        has_format_7: self.has_format_7,
                        deadline_start,
                    },
                )?;
                if let Some(site) = &convicted {
                    self.excuse_from_inquests(site);
                    self.shut_out(site);
                }
                Ok(())
            }
            _ => Err(Flaw::WrongStudy),
        }
    }

    /// The format of the last line.
    pub fn format(&self) -> u32 {
        if self.has_format_7 { FORMAT_7 } else { *FORMATS.start() }
    }

    /// Does what raising the format did, unless the log is in format 7 already.
    pub fn begin_format_7(&mut self) {
        if !mem::replace(&mut self.has_format_7, true) {
            self.studies.values_mut().for_each(|study| study.retries.begin_format_7());
            self.restored_at = self.studies.values().filter_map(|it| it.retries.restored_at).max();
        }
    }

    pub fn into_tally(mut self) -> Tally {
        let pending = self.studies.values_mut().map(Study::close_round).sum();
        let newest = self.studies.into_iter().map(|(name, study)| (name, study.newest())).collect();
        Tally { pending, newest, ..self.tally }
    }

    /// Takes a line about the roster, the nodes or the log itself.
    #[deny(clippy::wildcard_enum_match_arm)]
    fn record_for_all(
        &mut self,
        event: &AllianceEvent,
        line: &Line,
        root_key: &PublicKey,
    ) -> Result<(), Flaw> {
        match event {
            AllianceEvent::Enrolled { site, membership, .. } => {
                if self.roster.key_of(site) != Some(membership.body.key) {
                    self.excuse(site);
                }
                self.roster.enrol(site.clone(), membership, root_key, line.seq)?;
            }
            AllianceEvent::Revoked { site, key, .. } => {
                self.excuse(site);
                self.roster.revoke(site, *key, line.seq);
            }
            AllianceEvent::Reinstated { site, .. } => {
                self.excuse_from_inquests(site);
                self.roster.convicted.remove(site);
            }
            // A backup leaves the open inquests out.
            AllianceEvent::ClusterRestored => {
                for study in self.studies.values_mut() {
                    (study.inquests, study.retries.restored_at) = (Inquests::default(), Some(line.at));
                }
            }
            AllianceEvent::RestoredClusterFormed => {
                self.restored_at = self.has_format_7.then_some(line.at);
                self.studies.values_mut().for_each(|study| study.retries.restored_at = Some(line.at));
            }
            AllianceEvent::Founded { format } | AllianceEvent::FormatRaised { format, .. } => {
                ensure(*format <= FORMAT_7, Flaw::UnknownFormat(*format))?;
                if *format == FORMAT_7 {
                    self.begin_format_7();
                }
            }
            // The verifier has checked these against the tree.
            AllianceEvent::Checkpoint { .. } | AllianceEvent::KeyRotated { .. } => {}
            // These change neither who may be counted nor who was.
            AllianceEvent::StaffRevoked { .. }
            | AllianceEvent::NodeRevoked { .. }
            | AllianceEvent::NodeChangeOrdered { .. }
            | AllianceEvent::NodeChangeCancelled { .. }
            | AllianceEvent::NodesChanged { .. }
            | AllianceEvent::NodeMoveOrdered { .. }
            | AllianceEvent::NodeMoved { .. }
            | AllianceEvent::NodeDestroyed { .. }
            | AllianceEvent::BackedUp { .. } => {}
        }
        Ok(())
    }

    fn start_study(
        &mut self,
        name: &Name,
        digest: Digest,
        charter: &Signed<Charter>,
        settings: &Settings,
        root_key: &PublicKey,
    ) -> Result<(), Flaw> {
        let charter = charter.verify(root_key).or(Err(Flaw::ForgedCharter))?;
        settings.check(charter).map_err(Flaw::InvalidStudy)?;
        ensure((name, digest) == (&charter.name, charter.digest()), Flaw::WrongStudy)?;
        ensure(!self.studies.contains_key(name), Flaw::NameReused(name.clone()))?;
        let mut study = Study::new(charter.clone(), settings);
        if self.has_format_7 {
            study.retries.begin_format_7();
        }
        if let Some(restored_at) = self.restored_at.filter(|&at| charter.signed_at < at) {
            study.due_number = version_after_restore(0, restored_at);
        }
        self.studies.insert(name.clone(), study);
        Ok(())
    }

    fn excuse(&mut self, site: &Name) {
        self.studies.values_mut().for_each(|study| study.excuse(site));
        self.shut_out(site);
    }

    fn shut_out(&mut self, site: &Name) {
        self.studies.values_mut().for_each(|study| study.shut_out(site));
    }

    pub fn excuse_from_inquests(&mut self, site: &Name) {
        self.studies.values_mut().for_each(|study| study.inquests.excuse(site));
    }
}
