//! Replaying the events against the promises. It shares no logic with the ledger, so it can catch its bugs.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use wardround_identity::{Digest, Membership, Name, PublicKey, Signature, Signed, Time};
use wardround_protocol::{Charter, Conviction, Event, Line, Restoration, RetryWaiver, Settings, Upload};

use super::flaw::{Flaw, ensure};
use super::inquests::Inquests;
use super::retries::Retries;
use super::roster::Roster;
use super::round::Round;

/// What became of the rounds and the updates. `accepted` is the sum of the four counts that follow it.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Tally {
    pub saved: u64,
    pub aborted: u64,
    pub accepted: u64,
    pub counted: u64,
    pub in_aborted_rounds: u64,
    pub voided: u64,
    /// Accepted in a round that was still open at the end of the export.
    pub pending: u64,
    pub refused: u64,
    /// The number and the hash of the newest version.
    pub newest: Option<(u64, Digest)>,
}

#[derive(Default)]
pub(super) struct History {
    roster: Roster,
    charter: Option<Charter>,
    /// Set while a study is running.
    quorum: Option<u32>,
    /// The settings with which the study began.
    first_settings: Option<Settings>,
    /// The running study's versions.
    models: BTreeMap<u64, Digest>,
    /// The time of the line above.
    last_at: Time,
    last_round: Option<u64>,
    open: Option<Round>,
    inquests: Inquests,
    retries: Retries,
    tally: Tally,
}

impl History {
    pub fn record(&mut self, line: Line, root_key: &PublicKey) -> Result<(), Flaw> {
        // A deadline begins at the later of two lines' times, so that one backdated line cannot shorten it.
        let deadline_start = mem::replace(&mut self.last_at, line.at).max(line.at);
        match line.event {
            Event::Enrolled { site, membership, .. } => self.enrol(site, &membership, root_key)?,
            Event::Revoked { site, key, .. } => {
                self.excuse(&site);
                self.roster.revoke(&site, key, self.last_round);
            }
            Event::Convicted { site, conviction } => self.convict(site, &conviction, root_key)?,
            Event::Reinstated { site, .. } => {
                self.inquests.excuse(&site);
                self.roster.convicted.remove(&site);
            }
            Event::StudyStarted { charter, settings, .. } => {
                self.start_study(&charter, &settings, root_key)?
            }
            Event::Amended { settings, .. } => self.amend(&settings)?,
            Event::Restored { version, from_version, hash, signature, .. } => {
                self.restore(version, from_version, hash, signature, root_key)?
            }
            Event::Invited { round, base_version, quorum, sites } => {
                self.retries.invite(line.at)?;
                self.invite(round, base_version, quorum, sites)?
            }
            Event::CohortFormed { round, context, .. } => self.round(round)?.form(context)?,
            Event::Accepted { round, site, context, hash, signature, .. } => {
                self.accept(&Signed { body: Upload { round, site, context, hash }, signature }, line.at)?;
            }
            Event::Refused { count, .. } => self.tally.refused = self.tally.refused.saturating_add(count),
            Event::Voided { round, sites } => {
                self.round(round)?.void(&sites)?;
                self.tally.voided += sites.len() as u64;
            }
            Event::Sealed { round, sites } => {
                self.round(round)?.seal(&sites)?;
                self.retries.seal(round, &sites, &self.roster.convicted)?;
            }
            Event::Confirmed { round } => self.round(round)?.confirm()?,
            Event::Opened { round } => {
                self.round(round)?.open()?;
                self.retries.open(deadline_start);
            }
            Event::RetryDeadlineRestarted => self.retries.restart_deadline(deadline_start),
            Event::RetryAllowed { waiver, .. } => self.waive(&waiver, root_key)?,
            Event::RetryDeadlinePassed { sites } => {
                let deadline_s = self.charter.as_ref().ok_or(Flaw::NoStudy)?.answer_deadline_s;
                self.open.as_ref().map_or(Ok(()), |round| Err(Flaw::RoundAbandoned(round.number)))?;
                self.retries.exempt_overdue(&sites, Duration::from_secs(deadline_s), line.at)?;
                self.retries.start_deadline(deadline_start);
            }
            Event::Saved { round, version, hash, parent, sites, .. } => {
                self.round(round)?.save(&sites)?;
                self.extend_chain(version, hash, parent)?;
                self.tally.counted += self.close_round();
            }
            Event::Aborted { round, reason } => {
                self.round(round)?.abort(reason)?;
                self.tally.aborted += 1;
                self.tally.in_aborted_rounds += self.close_round();
            }
            Event::InquestOpened { round, cause } => {
                self.inquests.open(round, cause, &self.roster.convicted)?
            }
            Event::Excused { site } => self.inquests.let_off(site)?,
            Event::Answered { round, site } => self.inquests.answer(round, site)?,
            Event::Suspended { round, site } => self.inquests.suspend(round, site)?,
            Event::InquestClosed { round } => self.inquests.close(round)?,
            Event::StudyFinished { version } => {
                self.between_rounds(version)?;
                self.quorum = None;
                self.inquests = Inquests::default();
            }
            // A backup leaves the open inquests out.
            Event::ClusterRestored { .. } => {
                self.inquests = Inquests::default();
                self.retries.restored_at = Some(line.at);
            }
            Event::RestoredClusterFormed => self.retries.restored_at = Some(line.at),
            // These change neither who may be counted nor who was.
            Event::Paused { .. }
            | Event::Resumed { .. }
            | Event::Stopped { .. }
            | Event::Guarded { .. }
            | Event::SpotCheckRequested { .. }
            | Event::LeftOut { .. }
            | Event::Withdrew { .. }
            | Event::StaffRevoked { .. }
            | Event::NodeRevoked { .. }
            | Event::NodeChangeOrdered { .. }
            | Event::NodeChangeCancelled { .. }
            | Event::NodesChanged { .. }
            | Event::NodeMoveOrdered { .. }
            | Event::NodeMoved { .. }
            | Event::Archived { .. }
            | Event::KeyRotated { .. }
            | Event::BackedUp { .. }
            | Event::Checkpoint { .. } => {}
        }
        Ok(())
    }

    pub fn into_tally(mut self) -> Tally {
        Tally { pending: self.close_round(), ..self.tally }
    }

    fn enrol(
        &mut self,
        site: Name,
        membership: &Signed<Membership>,
        root_key: &PublicKey,
    ) -> Result<(), Flaw> {
        if self.roster.key_of(&site) != Some(membership.body.key) {
            self.excuse(&site);
        }
        self.roster.enrol(site, membership, root_key, self.last_round)
    }

    fn convict(&mut self, site: Name, conviction: &Conviction, root_key: &PublicKey) -> Result<(), Flaw> {
        let charter = self.charter.as_ref().ok_or(Flaw::NoStudy)?;
        let (accused, round) = (&conviction.membership.body, conviction.round);
        // Whoever stole a key that the site has given up can sign any offence with it. Such a key answers only for a
        // round in which it was still in use, and only while that round is being judged.
        let is_being_judged = self.last_round == Some(round) || self.inquests.is_open(round);
        let is_own_key = self.roster.key_of(&site) == Some(accused.key)
            || is_being_judged && self.roster.was_retired_since(&accused.key, round);
        let proved = accused.name == site && is_own_key && conviction.is_proved(root_key, charter);
        ensure(proved, Flaw::Framed(site.clone()))?;
        self.inquests.excuse(&site);
        self.roster.convicted.insert(site);
        Ok(())
    }

    fn start_study(
        &mut self,
        charter: &Signed<Charter>,
        settings: &Settings,
        root_key: &PublicKey,
    ) -> Result<(), Flaw> {
        ensure(self.quorum.is_none(), Flaw::SecondStudy)?;
        let charter = charter.verify(root_key).or(Err(Flaw::ForgedCharter))?;
        settings.check(charter).map_err(Flaw::InvalidStudy)?;
        let is_newer = self.charter.as_ref().is_none_or(|earlier| earlier.signed_at < charter.signed_at);
        ensure(is_newer, Flaw::CharterReused)?;
        (self.charter, self.first_settings) = (Some(charter.clone()), Some(settings.clone()));
        self.quorum = Some(settings.quorum);
        self.models.clear();
        self.retries = Retries::starting_at(self.add_version(charter.first_model));
        Ok(())
    }

    fn amend(&mut self, settings: &Settings) -> Result<(), Flaw> {
        let (charter, first) =
            self.charter.as_ref().zip(self.first_settings.as_ref()).ok_or(Flaw::NoStudy)?;
        settings.check_amendment(first, charter).map_err(Flaw::InvalidStudy)?;
        self.quorum = Some(settings.quorum);
        Ok(())
    }

    fn restore(
        &mut self,
        version: u64,
        from_version: u64,
        hash: Digest,
        signature: Signature,
        root_key: &PublicKey,
    ) -> Result<(), Flaw> {
        self.between_rounds(version.wrapping_sub(1))?;
        let study = self.charter.as_ref().ok_or(Flaw::NoStudy)?.digest();
        let signed = Signed { body: Restoration { study, from_version, version }, signature };
        signed.verify(root_key).or(Err(Flaw::ForgedRestoration))?;
        ensure(self.models.get(&from_version) == Some(&hash), Flaw::NeverSaved(hash))?;
        self.add_version(hash);
        self.retries.restore(version, from_version);
        Ok(())
    }

    fn waive(&mut self, waiver: &Signed<RetryWaiver>, root_key: &PublicKey) -> Result<(), Flaw> {
        let (charter, (newest, _)) = self.charter.as_ref().zip(self.tally.newest).ok_or(Flaw::NoStudy)?;
        let waiver = waiver.verify(root_key).or(Err(Flaw::ForgedWaiver))?;
        ensure((waiver.study, waiver.version) == (charter.digest(), newest), Flaw::ForgedWaiver)?;
        self.retries.exempt(&waiver.sites);
        self.retries.restored_at.take_if(|restored_at| waiver.after_backup == Some(*restored_at));
        Ok(())
    }

    /// Returns its number.
    fn add_version(&mut self, hash: Digest) -> u64 {
        let version = self.tally.newest.map_or(0, |(newest, _)| newest + 1);
        self.models.insert(version, hash);
        self.tally.newest = Some((version, hash));
        version
    }

    fn invite(&mut self, round: u64, base_version: u64, quorum: u32, sites: Vec<Name>) -> Result<(), Flaw> {
        let least = self.between_rounds(base_version)?;
        ensure(quorum >= least, Flaw::QuorumLowered { least, found: quorum })?;
        let max_rounds = self.charter.as_ref().ok_or(Flaw::NoStudy)?.max_rounds;
        // The charter's first model is among the models, and does not count.
        ensure(self.models.len() as u64 <= max_rounds, Flaw::TooManyVersions(max_rounds))?;
        ensure(self.retries.restored_at.is_none(), Flaw::WaiverMissing)?;
        // A number used twice would let the first round's signatures be replayed in the second.
        ensure(self.last_round < Some(round), Flaw::RoundReused(round))?;
        sites.iter().try_for_each(|site| self.roster.is_innocent(site))?;
        sites.iter().try_for_each(|site| self.inquests.may_invite(site))?;
        self.inquests.just_ended = None;
        self.last_round = Some(round);
        self.open = Some(Round::new(round, quorum, sites));
        Ok(())
    }

    fn accept(&mut self, upload: &Signed<Upload>, at: Time) -> Result<(), Flaw> {
        self.roster.authorize(upload, at)?;
        self.round(upload.body.round)?.accept(&upload.body)?;
        self.tally.accepted += 1;
        Ok(())
    }

    /// A site that has lost its key can answer neither for past rounds nor for the open one.
    fn excuse(&mut self, site: &Name) {
        self.inquests.excuse(site);
        self.open.iter_mut().for_each(|round| round.excuse(site));
    }

    fn extend_chain(&mut self, version: u64, hash: Digest, parent: Digest) -> Result<(), Flaw> {
        let (newest, newest_hash) = self.tally.newest.ok_or(Flaw::NoStudy)?;
        ensure(version == newest + 1, Flaw::WrongVersion { expected: newest + 1, found: version })?;
        ensure(parent == newest_hash, Flaw::WrongParent)?;
        self.add_version(hash);
        self.retries.save(version);
        self.tally.saved += 1;
        Ok(())
    }

    /// Checks that a study is running, at this version, with no round open. Returns its quorum.
    fn between_rounds(&self, version: u64) -> Result<u32, Flaw> {
        let (quorum, (newest, _)) = self.quorum.zip(self.tally.newest).ok_or(Flaw::NoStudy)?;
        if let Some(round) = &self.open {
            return Err(Flaw::RoundAbandoned(round.number));
        }
        ensure(version == newest, Flaw::WrongVersion { expected: newest, found: version })?;
        Ok(quorum)
    }

    fn round(&mut self, number: u64) -> Result<&mut Round, Flaw> {
        self.open.as_mut().filter(|round| round.number == number).ok_or(Flaw::RoundNotOpen(number))
    }

    /// Returns the number of acceptances that stood.
    fn close_round(&mut self) -> u64 {
        let Some(round) = self.open.take() else { return 0 };
        let standing = round.standing();
        self.inquests.just_ended = round.into_witnesses();
        standing
    }
}
