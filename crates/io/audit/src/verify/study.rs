//! One study's lines, replayed against the promises.

use std::collections::{BTreeMap, BTreeSet};

use wardround_disclosure::Teams;
use wardround_identity::{Digest, Name, PublicKey, Signature, Signed, Time};
use wardround_legacy_0_5::audit::study as old;
use wardround_model::Vote;
use wardround_protocol::numbering::{step_of, version_after_restore};
use wardround_protocol::{
    AbortReason, Charter, Consent, Conviction, Event, Line, Mandate, MandateEnd, Patience, PrivacySpent,
    Restoration, RestoreWaiver, Retention, Settings, Upload,
};

use super::eras::Eras;
use super::flaw::{Flaw, ensure};
use super::inquests::Inquests;
use super::revisions::{Revisions, mended};
use super::roster::Roster;
use super::round::Round;
use super::teams::TeamRecord;
use super::training::Training;

/// What became of the rounds and the updates of all studies. `accepted` is the sum of the four counts that follow it.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct Tally {
    pub saved: u64,
    pub aborted: u64,
    /// The rounds that only measured the large tensors' steps.
    pub measured: u64,
    pub accepted: u64,
    /// Accepted in a round that was saved, or that scored or measured.
    pub counted: u64,
    pub in_aborted_rounds: u64,
    pub voided: u64,
    /// Accepted in a round that was still open at the end of the export.
    pub pending: u64,
    pub refused: u64,
    /// The number and the hash of each study's newest version.
    pub newest: BTreeMap<Name, (u64, Digest)>,
}

pub(super) struct Study {
    charter: Charter,
    digest: Digest,
    /// The settings with which the study began, or with which its latest revision did.
    first_settings: Settings,
    /// Set while the study is running.
    quorum: Option<u32>,
    /// The versions' hashes, by number.
    models: BTreeMap<u64, Digest>,
    /// The number that the next line must give to the newest model, because the cluster was restored.
    pub due_number: Option<u64>,
    /// For each round, the `seq` of the line that began it.
    rounds: BTreeMap<u64, u64>,
    open: Option<Round>,
    /// For each site, the rounds that ended with its upload accepted.
    uploads: BTreeMap<Name, u64>,
    /// The root's latest rule for deleting versions.
    retention: Option<Retention>,
    /// The cluster has been restored since that rule was given.
    pub is_retention_suspended: bool,
    /// The versions that have reached a target .
    at_target: BTreeSet<u64>,
    patience: Patience,
    /// The versions that have won a vote.
    winners: BTreeSet<u64>,
    /// The version that the last round has evaluated, until its vote is logged or another round begins.
    awaits_vote: Option<u64>,

    /// The quorum of the latest settings, with which a finished study would go on.
    last_quorum: u32,
    pub inquests: Inquests,
    pub teams: TeamRecord,
    eras: Eras,
    training: Training,
    revisions: Revisions,
    /// When the cluster was restored from a backup, if the root has not yet let the study go on.
    pub restored_at: Option<Time>,
}

/// What all studies share, as of the line being read.
pub(super) struct Shared<'a> {
    /// Says by which rules the line is judged.
    pub root_key: &'a PublicKey,
    pub roster: &'a mut Roster,
    pub tally: &'a mut Tally,
}

impl Study {
    pub fn new(charter: Charter, settings: &Settings) -> Self {
        Self {
            digest: charter.digest(),
            first_settings: settings.clone(),
            quorum: Some(settings.quorum),
            models: [(0, charter.first_model)].into(),
            due_number: None,
            charter,
            rounds: BTreeMap::new(),
            open: None,
            uploads: BTreeMap::new(),
            retention: None,
            is_retention_suspended: false,
            at_target: BTreeSet::new(),
            patience: Patience::default(),
            winners: BTreeSet::new(),
            awaits_vote: None,

            last_quorum: settings.quorum,
            inquests: Inquests::default(),
            teams: TeamRecord::default(),
            eras: Eras::default(),
            training: Training::default(),
            revisions: Revisions::default(),
            restored_at: None,
        }
    }

    /// The teams that a study of this charter must take, if this study has made its first model.
    pub fn teams_for(&self, next: &Charter) -> Option<Teams> {
        let has_made_it = next.first_model != self.charter.first_model
            && self.charter.trains()
            && self.models.values().any(|&hash| hash == next.first_model);
        Some(next.teams_to_take(&self.teams.teams)).filter(|teams| has_made_it && !teams.is_empty())
    }

    /// The number and the hash of the newest version.
    pub fn newest(&self) -> (u64, Digest) {
        let (&number, &hash) = self.models.last_key_value().expect("a study starts with version 0");
        (number, hash)
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn record(&mut self, line: Line, shared: Shared) -> Result<(), Flaw> {
        let Shared { root_key, roster, tally } = shared;
        if let Event::Sealed { round, .. } | Event::Opened { round, .. } = line.event {
            self.round(round)?.check_none_is_shut_out()?;
        }
        if matches!(
            line.event,
            Event::Saved { .. }
                | Event::Scored { .. }
                | Event::Restored { .. }
                | Event::RestoreWaived { .. }
                | Event::Revised { .. }
                | Event::Aborted { reason: AbortReason::RejectedByValidation, .. }
        ) {
            self.training.end();
        }
        let due_number = self.due_number.take();
        ensure(due_number.is_some() == matches!(line.event, Event::VersionsLost { .. }), Flaw::WrongGap)?;
        match line.event {
            Event::VersionsLost { after, version } => {
                let (newest, hash) = self.newest();
                ensure((after, Some(version)) == (newest, due_number), Flaw::WrongGap)?;
                self.models.insert(version, hash);
                self.eras.copy(version, newest);
            }
            Event::Convicted { site, conviction } => self.convict(site, &conviction, roster, root_key)?,
            Event::Amended { settings, .. } => self.amend(&settings)?,
            Event::Restored { version, from_version, hash, signature, .. } => {
                if self.patience.has_run_out(&self.charter) {
                    self.quorum = Some(self.last_quorum);
                }
                self.restore(version, from_version, hash, signature, root_key)?
            }
            Event::Invited { round, base_version, quorum, sites, training } => {
                self.training.invite(round, training)?;
                self.charter.mandate().map_or(Ok(()), |mandate| mandate.check_in_force(line.at))?;
                self.awaits_vote = None;
                self.invite(round, base_version, quorum, sites.clone(), line.seq, roster)?;
                self.teams.check_whole(&sites, quorum, &self.charter)?;
                let now = Some(line.at).filter(|_| self.charter.privacy.is_none());
                sites.iter().try_for_each(|site| self.inquests.may_invite(site, now))?
            }
            Event::TeamsFormed { teams, from_study } => {
                // The upgrade gives a finished study its team too, since it may yet go on.
                if self.quorum.is_some() {
                    self.between_rounds(self.newest().0)?;
                }
                self.teams.add(teams, from_study, &self.charter)?
            }
            Event::CohortFormed { round, context, .. } => self.round(round)?.form(context)?,
            Event::Accepted { round, site, weight, context, hash, signature, update } => {
                let upload =
                    Signed { body: Upload { study: self.digest, round, site, context, hash }, signature };
                roster.authorize(&upload, line.at)?;
                self.round(round)?.accept(&upload.body)?;
                self.round(round)?.weigh(&upload.body.site, weight)?;
                self.teams.check_weight(&upload.body.site, weight)?;
                self.training.accept(&upload.body.site, update)?;
                tally.accepted += 1;
            }
            Event::Voided { round, sites } => {
                self.round(round)?.void(&sites)?;
                tally.voided += sites.len() as u64;
            }
            Event::Sealed { round, sites } => {
                self.round(round)?.seal(&sites)?;
                self.training.seal(&sites);
                let quorum = self.round(round)?.quorum;
                self.teams.check_whole(&sites, quorum, &self.charter)?
            }
            Event::Confirmed { round } => self.round(round)?.confirm()?,
            Event::Opened { round, is_zero } => {
                self.round(round)?.open()?;
                let weights = self.round(round)?.standing_weights();
                ensure(!self.charter.is_lopsided(weights.into_values()), Flaw::LopsidedSum(round))?;
                self.eras.open(is_zero);
            }
            Event::DeletionAllowed { rule, .. } => {
                let follows = |rule: &Retention, present: &Retention| {
                    // A forced start suspends a rule too, and that leaves no line.
                    present.signed_at < rule.signed_at || present == rule
                };
                let rule = rule.verify(root_key).ok().filter(|rule| rule.study == self.digest);
                let rule = rule.filter(|rule| self.retention.iter().all(|present| follows(rule, present)));
                self.retention = Some(rule.ok_or(Flaw::UnsignedDeletion)?.clone());
                self.is_retention_suspended = false;
            }
            Event::Deleted { from, before } => {
                ensure(self.may_delete(from, before), Flaw::UnsignedDeletion)?;
            }
            Event::RevisionProposed { charter, .. } => {
                self.revisions.propose(&charter, &self.charter, root_key)?;
                if self.quorum.replace(self.last_quorum).is_none() {
                    self.patience = Patience::default();
                }
            }
            Event::Approved { site, terms, weight, signature } => {
                let consent = Signed { body: Consent { study: self.digest, terms, site, weight }, signature };
                self.revisions.approve(consent, &self.charter, roster)?
            }
            Event::Revised { terms, teams, exposed, frees_clipping, .. } => {
                self.between_rounds(self.newest().0)?;
                let is_shut_out = |site: &Name| !roster.is_in_good_standing(site, line.at);
                let charter = self.revisions.adopt(terms, &exposed, &self.charter, is_shut_out)?;
                let inherited = teams.is_some().then(|| std::mem::take(&mut self.teams.inherited));
                let inherited = inherited.filter(|it| it.len() == 1).and_then(|it| it.into_values().next());
                let old =
                    inherited.as_ref().filter(|_| self.charter.has_teams()).unwrap_or(&self.teams.teams);
                self.teams.teams = mended(old, teams, &exposed, &charter)?;
                if frees_clipping {
                    self.eras.free_clipping(charter.limits != self.charter.limits);
                }
                let settings =
                    charter.revision.as_ref().map_or(&self.first_settings, |it| &it.settings).clone();
                (self.quorum, self.last_quorum) = (Some(settings.quorum), settings.quorum);
                (self.first_settings, self.charter) = (settings, charter);
            }
            Event::RestoreWaived { waiver, .. } => self.waive(&waiver, root_key)?,
            Event::Saved { round, version, hash, parent, code, sites, clip_norm, epsilon_spent, .. } => {
                ensure(code == self.charter.code(), Flaw::OtherCode(version))?;
                ensure(!self.patience.has_run_out(&self.charter), Flaw::WrongPatience)?;
                self.awaits_vote = Some(self.newest().0);
                self.round(round)?.save(&sites)?;
                ensure(self.eras.save(version, clip_norm), Flaw::ClippedOtherwise(round))?;
                self.extend_chain(version, hash, parent)?;
                tally.saved += 1;
                tally.counted += self.close_round();
                ensure(epsilon_spent == self.epsilon_spent(), Flaw::WrongEpsilon)?;
            }
            Event::Scored { round, version, sites, .. } => {
                self.awaits_vote = Some(version);
                ensure(self.charter.scores_last && version == self.newest().0, Flaw::WrongScoring)?;
                self.round(round)?.save(&sites)?;
                tally.counted += self.close_round();
            }
            Event::Voted { version, against, result } => self.vote(version, against, result)?,
            Event::PatienceRanOut { version } => {
                self.between_rounds(version)?;
                ensure(self.patience.has_run_out(&self.charter), Flaw::WrongPatience)?;
            }
            Event::Measured { round } => {
                self.round(round)?.measure()?;
                tally.measured += 1;
                tally.counted += self.close_round();
            }
            Event::Recalibrated { round, .. } => self.round(round)?.abort(AbortReason::Recalibrate)?,
            Event::Aborted { round, reason } => {
                self.round(round)?.abort(reason)?;
                if reason == AbortReason::Garbage {
                    self.inquests.just_spoiled = Some((round, self.round(round)?.respondents()));
                }
                tally.aborted += 1;
                tally.in_aborted_rounds += self.close_round();
            }
            Event::InquestOpened { round, .. } => self.inquests.open(round, line.at, &roster.convicted)?,
            Event::Excused { round, site } => self.inquests.lapse(round, site, step_of(self.newest().0))?,
            Event::Answered { round, site } => self.inquests.answer(round, site)?,
            Event::Suspended { round, site } => {
                self.inquests.suspend(round, site, step_of(self.newest().0))?
            }
            Event::AggregatorBarred { round, .. } => _ = self.round(round)?,
            Event::InquestClosed { round, node_at_fault } => self.inquests.close(round, node_at_fault)?,
            Event::TargetReached { version } => {
                self.between_rounds(self.newest().0)?;
                ensure(self.awaits_vote == Some(version), Flaw::WrongScoring)?;
                self.at_target.extend(Some(version));
            }
            Event::StudyFinished { version } => {
                self.between_rounds(version)?;
                self.quorum = None;
                self.inquests = Inquests::default();
            }
            Event::MandateEnded { cause } => {
                // A site's export withholds the revocations of staff.
                let has_ended = |it: &Mandate| cause == MandateEnd::Revoked || it.expires_at <= line.at;
                ensure(self.charter.mandate().is_some_and(has_ended), Flaw::MandateGoesOn)?
            }
            // These change neither who may be counted nor who was.
            Event::Paused { .. }
            | Event::Resumed { .. }
            | Event::Stopped { .. }
            | Event::LeftOut { .. }
            | Event::Withdrew { .. }
            | Event::Archived { .. }
            | Event::TeamsOrdered { .. }
            | Event::KeptOnNodes { .. } => {}
            // `History` takes these itself, so they come here only if they name a study wrongly.
            Event::StudyStarted { .. } | Event::Refused { .. } | Event::Alliance(_) => {
                return Err(Flaw::WrongStudy);
            }
        }
        Ok(())
    }

    /// The tally is secret, so this checks only that the round had a vote to hold, and against a version that had won one.
    fn vote(&mut self, version: u64, against: Option<u64>, result: Vote) -> Result<(), Flaw> {
        let is_due = self.awaits_vote.take() == Some(version) && self.charter.best.is_some();
        let was_best = |best| self.winners.contains(&best);
        ensure(is_due && against.is_none_or(was_best), Flaw::WrongVote)?;
        self.winners.extend((result == Vote::Won).then_some(version));
        if version < self.newest().0 {
            self.patience.note(result);
        }
        Ok(())
    }

    fn may_delete(&self, from: u64, before: u64) -> bool {
        let Some(rule) = self.retention.as_ref().filter(|_| from < before) else { return false };
        let later = self.models.range(before..).take(rule.last as usize).count();
        rule.finished_at.is_none_or(|last| self.quorum.is_none() && last == self.newest().0)
            && later as u64 == rule.last
            && !self.models.range(from..before).any(|(&version, _)| rule.keeps_for_good(version))
            && (rule.last == 0 || self.at_target.range(from..before).next().is_none())
            && (rule.finished_at.is_some() || !self.is_retention_suspended)
    }

    fn convict(
        &mut self,
        site: Name,
        conviction: &Conviction,
        roster: &mut Roster,
        root_key: &PublicKey,
    ) -> Result<(), Flaw> {
        let charter = &self.charter;
        let (accused, round) = (&conviction.membership.body, conviction.round);
        // Whoever stole a key that the site has given up can sign any offence with it. Such a key answers only for a
        // round in which it was still in use, and only while that round is being judged.
        let is_being_judged = self.last_round() == Some(round) || self.inquests.is_open(round);
        let is_own_key = roster.key_of(&site) == Some(accused.key)
            || is_being_judged
                && self
                    .rounds
                    .get(&round)
                    .is_some_and(|&began| roster.was_retired_since(&accused.key, began));
        let proved = accused.name == site && is_own_key && conviction.is_proved(root_key, charter);
        ensure(proved, Flaw::Framed(site.clone()))?;
        roster.convicted.insert(site);
        Ok(())
    }

    fn amend(&mut self, settings: &Settings) -> Result<(), Flaw> {
        settings.check_amendment(&self.first_settings, &self.charter).map_err(Flaw::InvalidStudy)?;
        let was_finished = self.quorum.replace(settings.quorum).is_none();
        let has_run_out = self.patience.has_run_out(&self.charter);
        if was_finished || (has_run_out) {
            self.patience = Patience::default();
        }

        self.last_quorum = settings.quorum;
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
        let study = self.digest;
        let signed = Signed { body: Restoration { study, from_version, version }, signature };
        signed.verify(root_key).or(Err(Flaw::ForgedRestoration))?;
        ensure(self.models.get(&from_version) == Some(&hash), Flaw::NeverSaved(hash))?;
        self.models.insert(version, hash);
        self.eras.copy(version, from_version);

        self.patience = Patience::default();
        Ok(())
    }

    fn waive(&mut self, waiver: &Signed<RestoreWaiver>, root_key: &PublicKey) -> Result<(), Flaw> {
        let (newest, _) = self.newest();
        let waiver = waiver.verify(root_key).or(Err(Flaw::ForgedWaiver))?;
        let wanted = (self.digest, newest, self.restored_at);
        ensure((waiver.study, waiver.version, Some(waiver.after_backup)) == wanted, Flaw::ForgedWaiver)?;
        self.due_number = version_after_restore(newest, waiver.after_backup);
        self.restored_at.take_if(|_| self.due_number.is_some());
        Ok(())
    }

    fn invite(
        &mut self,
        round: u64,
        base_version: u64,
        quorum: u32,
        sites: Vec<Name>,
        seq: u64,
        roster: &Roster,
    ) -> Result<(), Flaw> {
        let least = self.between_rounds(base_version)?;
        ensure(quorum >= least, Flaw::QuorumLowered { least, found: quorum })?;
        let max_rounds = self.charter.max_rounds;
        let may_score = self.charter.scores_last && step_of(base_version) == max_rounds;
        ensure(step_of(base_version) < max_rounds || may_score, Flaw::TooManyVersions(max_rounds))?;
        ensure(self.restored_at.is_none(), Flaw::WaiverMissing)?;
        // A number used twice would let the first round's signatures be replayed in the second.
        ensure(self.last_round() < Some(round), Flaw::RoundReused(round))?;
        if let Some(outsider) = sites.iter().find(|site| !self.charter.members.has_site(site)) {
            return Err(Flaw::NotInStudy(outsider.clone()));
        }
        sites.iter().try_for_each(|site| roster.is_innocent(site))?;
        sites.iter().try_for_each(|site| self.revisions.check_approved(site))?;
        self.inquests.just_spoiled = None;
        self.rounds.insert(round, seq);
        self.open = Some(Round::new(round, quorum, sites));
        Ok(())
    }

    /// A site that has lost its key can answer neither for past rounds nor for the open one.
    pub fn excuse(&mut self, site: &Name) {
        self.inquests.excuse(site);
        self.open.iter_mut().for_each(|round| round.excuse(site));
    }

    /// The site has been revoked, convicted or given a new key.
    pub fn shut_out(&mut self, site: &Name) {
        self.open.iter_mut().for_each(|round| round.shut_out(site));
    }

    fn extend_chain(&mut self, version: u64, hash: Digest, parent: Digest) -> Result<(), Flaw> {
        let (newest, newest_hash) = self.newest();
        ensure(version == newest + 1, Flaw::WrongVersion { expected: newest + 1, found: version })?;
        ensure(parent == newest_hash, Flaw::WrongParent)?;
        ensure(step_of(newest) < self.charter.max_rounds, Flaw::TooManyVersions(self.charter.max_rounds))?;
        self.models.insert(version, hash);
        Ok(())
    }

    /// Checks that a study is running, at this version, with no round open. Returns its quorum.
    fn between_rounds(&self, version: u64) -> Result<u32, Flaw> {
        let (quorum, (newest, _)) = (self.quorum.ok_or(Flaw::NoStudy)?, self.newest());
        if let Some(round) = &self.open {
            return Err(Flaw::RoundAbandoned(round.number));
        }
        ensure(version == newest, Flaw::WrongVersion { expected: newest, found: version })?;
        Ok(quorum)
    }

    fn epsilon_spent(&self) -> Option<f64> {
        let (newest, _) = self.newest();
        if newest != step_of(newest) {
            return self.charter.privacy.map(|terms| terms.epsilon);
        }
        let most_uploads = || self.uploads.values().copied().max().unwrap_or(0);
        self.charter.privacy.map(|terms| PrivacySpent::after(terms, most_uploads()).epsilon_spent)
    }

    fn last_round(&self) -> Option<u64> {
        self.rounds.keys().next_back().copied()
    }

    fn round(&mut self, number: u64) -> Result<&mut Round, Flaw> {
        self.open.as_mut().filter(|round| round.number == number).ok_or(Flaw::RoundNotOpen(number))
    }

    /// Returns the number of acceptances that stood.
    pub fn close_round(&mut self) -> u64 {
        let Some(round) = self.open.take() else { return 0 };

        let standing = round.standing().len() as u64;
        round.standing().iter().for_each(|site| *self.uploads.entry(site.clone()).or_default() += 1);
        standing
    }
}

impl TryFrom<old::Study> for Study {
    type Error = Flaw;

    fn try_from(old: old::Study) -> Result<Self, Flaw> {
        Ok(Self {
            // Today's types read the JSON of these, since it is in old lines.
            charter: by_field_names(&old.charter)?,
            first_settings: by_field_names(&old.first_settings)?,
            retention: by_field_names(&old.retention)?,
            digest: old.digest,
            quorum: old.quorum,
            models: old.models,
            due_number: old.due_number,
            rounds: old.rounds,
            open: old.open.map(Round::from),
            uploads: old.uploads,
            is_retention_suspended: true,
            at_target: old.at_target,
            patience: Patience { lost: old.patience.to_beat.map(|_| old.patience.waited) },
            // Going back could make any ranked version the best.
            winners: old.panel.figures.iter().map(|it| it.version).collect(),
            awaits_vote: None,
            last_quorum: old.last_quorum,
            teams: TeamRecord::default(),
            // The upgrade ends the open inquests.
            inquests: Inquests::default(),
            restored_at: old.retries.restored_at,
            eras: old.retries.into(),
            training: Training::default(),
            revisions: Revisions::default(),
        })
    }
}

fn by_field_names<New: serde::de::DeserializeOwned>(old: &impl serde::Serialize) -> Result<New, Flaw> {
    Ok(serde_json::from_slice(&serde_json::to_vec(old)?)?)
}

impl From<old::Tally> for Tally {
    fn from(old: old::Tally) -> Self {
        let old::Tally {
            saved,
            aborted,
            accepted,
            counted,
            in_aborted_rounds,
            voided,
            pending,
            refused,
            newest,
        } = old;
        Self {
            saved,
            aborted,
            measured: 0,
            accepted,
            counted,
            in_aborted_rounds,
            voided,
            pending,
            refused,
            newest,
        }
    }
}
