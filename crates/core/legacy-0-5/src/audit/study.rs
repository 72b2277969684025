//! One study's lines, replayed against the promises.

use std::collections::{BTreeMap, BTreeSet};

use crate::model::Metrics;
use crate::plan::RepeatCause;
use crate::protocol::numbering::{step_of, version_after_restore};
use crate::protocol::release::Format;
use crate::protocol::{
    AbortReason, CapPermit, Charter, Conviction, Dealing, Event, Line, Packed, Panel, Patience, PrivacySpent,
    Ranked, Restoration, Retention, RetryWaiver, Settings, Upload, heaviest_three,
};
use wardround_identity::{Digest, Name, PublicKey, Signature, Signed};
use wardround_legacy::audit as old;

use super::flaw::{Flaw, ensure};
use super::inquests::Inquests;
use super::old_ranking::OldRanking;
use super::retries::Retries;
use super::roster::Roster;
use super::round::Round;

/// What became of the rounds and the updates of all studies. `accepted` is the sum of the four counts that follow it.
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
    /// The number and the hash of each study's newest version.
    pub newest: BTreeMap<Name, (u64, Digest)>,
}

pub struct Study {
    pub charter: Charter,
    pub digest: Digest,
    /// The settings with which the study began.
    pub first_settings: Settings,
    /// Set while the study is running.
    pub quorum: Option<u32>,
    /// The versions' hashes, by number.
    pub models: BTreeMap<u64, Digest>,
    /// The number that the next line must give to the newest model, because the cluster was restored.
    pub due_number: Option<u64>,
    /// For each round, the `seq` of the line that began it.
    pub rounds: BTreeMap<u64, u64>,
    pub open: Option<Round>,
    /// For each site, the rounds that ended with its upload accepted.
    pub uploads: BTreeMap<Name, u64>,
    /// The root's latest permit to lower the cap on weights.
    pub cap_permit: Option<CapPermit>,
    /// The root's latest rule for deleting versions.
    pub retention: Option<Retention>,
    /// The cluster has been restored since that rule was given.
    pub is_retention_suspended: bool,
    /// The versions that have reached a target since format 9 began.
    pub at_target: BTreeSet<u64>,
    pub patience: Patience,
    pub panel: Panel,
    pub old_ranking: OldRanking,
    /// In format 8: the open round has an amendment that came after the patience had run out.
    pub is_amended_late: bool,
    /// The quorum of the latest settings, with which a finished study would go on.
    pub last_quorum: u32,
    pub inquests: Inquests,
    pub retries: Retries,
}

/// What all studies share, as of the line being read.
pub struct Shared<'a> {
    /// Says by which rules the line is judged.
    pub format: Format,
    pub root_key: &'a PublicKey,
    pub roster: &'a mut Roster,
    pub tally: &'a mut Tally,
}

impl Study {
    /// Takes the `upgraded` line, at which the rules of format 9 begin.
    pub fn begin_format_9(&mut self) {
        self.is_retention_suspended = self.retries.restored_at.is_some();
        if self.is_amended_late {
            self.patience = Patience::default();
        }
        self.panel = std::mem::take(&mut self.old_ranking).into_panel(&self.charter, &self.retries);
        self.retries.begin_format_9();
    }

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
            cap_permit: None,
            retention: None,
            is_retention_suspended: false,
            at_target: BTreeSet::new(),
            patience: Patience::default(),
            panel: Panel::default(),
            old_ranking: OldRanking::default(),
            is_amended_late: false,
            last_quorum: settings.quorum,
            inquests: Inquests::default(),
            retries: Retries::new(&settings.trainer_settings),
        }
    }

    /// The number and the hash of the newest version.
    pub fn newest(&self) -> (u64, Digest) {
        let (&number, &hash) = self.models.last_key_value().expect("a study starts with version 0");
        (number, hash)
    }

    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn record(&mut self, line: Line, shared: Shared) -> Result<(), Flaw> {
        let Shared { format, root_key, roster, tally } = shared;
        if let Event::Sealed { round, .. } | Event::Opened { round, .. } = line.event {
            self.round(round)?.check_none_is_shut_out()?;
        }
        let due_number = self.due_number.take();
        ensure(due_number.is_some() == matches!(line.event, Event::VersionsLost { .. }), Flaw::WrongGap)?;
        match line.event {
            Event::VersionsLost { after, version } => {
                let (newest, hash) = self.newest();
                ensure((after, Some(version)) == (newest, due_number), Flaw::WrongGap)?;
                self.models.insert(version, hash);
                self.retries.renumber(version);
            }
            Event::Convicted { site, conviction } => self.convict(site, &conviction, roster, root_key)?,
            Event::Amended { settings, .. } => self.amend(&settings, format)?,
            Event::Restored { version, from_version, hash, signature, .. } => {
                if self.patience.has_run_out(&self.charter) && !format.is_8() {
                    self.quorum = Some(self.last_quorum);
                }
                self.restore(version, from_version, hash, signature, root_key)?
            }
            Event::Invited { round, base_version, quorum, sites } => {
                self.invite(round, base_version, quorum, sites.clone(), line.seq, roster)?;
                let now = Some(line.at).filter(|_| self.charter.privacy.is_none() && !format.is_8());
                sites.iter().try_for_each(|site| self.inquests.may_invite(site, now))?
            }
            Event::CohortFormed { round, context, .. } => self.round(round)?.form(context)?,
            Event::Accepted { round, site, weight, context, hash, signature } => {
                let upload =
                    Signed { body: Upload { study: self.digest, round, site, context, hash }, signature };
                roster.authorize(&upload, line.at)?;
                self.round(round)?.accept(&upload.body)?;
                self.round(round)?.weigh(&upload.body.site, weight)?;
                tally.accepted += 1;
            }
            Event::Voided { round, sites } => {
                self.round(round)?.void(&sites)?;
                tally.voided += sites.len() as u64;
            }
            Event::Sealed { round, sites } => {
                self.round(round)?.seal(&sites)?;
                let weights = self.round(round)?.standing_weights();
                self.retries.seal(round, &sites, &weights, &self.charter, format)?;
            }
            Event::Confirmed { round } => self.round(round)?.confirm()?,
            Event::Opened { round, idle_sites, clipped_evenly } => {
                self.round(round)?.open()?;
                let weights = self.round(round)?.standing_weights();
                let cap = self.retries.weight_cap();
                ensure(!self.charter.is_lopsided(cap, weights.values().copied()), Flaw::LopsidedSum(round))?;
                if !format.is_8() {
                    self.retries.check_terms(
                        round,
                        &weights,
                        (&idle_sites, clipped_evenly),
                        &self.charter,
                    )?;
                }
                self.retries.open(weights);
            }
            Event::CapAllowed { permit, .. } => {
                let permit = permit.verify(root_key).ok().filter(|permit| permit.study == self.digest);
                self.cap_permit = Some(permit.ok_or(Flaw::UnsignedCap)?.clone());
            }
            Event::DeletionAllowed { rule, .. } => {
                let follows = |rule: &Retention, present: &Retention| {
                    // From format 9 on, a forced start suspends a rule too, and that leaves no line.
                    let may_be_suspended = self.is_retention_suspended || !format.is_8();
                    present.signed_at < rule.signed_at || (may_be_suspended && present == rule)
                };
                let rule = rule.verify(root_key).ok().filter(|rule| rule.study == self.digest);
                let rule = rule.filter(|rule| self.retention.iter().all(|present| follows(rule, present)));
                self.retention = Some(rule.ok_or(Flaw::UnsignedDeletion)?.clone());
                self.is_retention_suspended = false;
            }
            Event::Deleted { from, before } => {
                ensure(self.may_delete(from, before, format), Flaw::UnsignedDeletion)?;
                self.old_ranking.note_deleted(from..before);
            }
            Event::CapLowered { round, weight_cap, weights, dealings } => {
                if self.round(round)?.is_forming() && !format.is_8() {
                    self.check_dealings(round, &weights, &dealings, roster)?;
                }
                let (charter, cap) = (self.charter.clone(), self.retries.weight_cap());
                self.round(round)?.weigh_for_cap(&weights, |sealed| charter.lopsided_among(cap, sealed))?;
                let declared = Vec::from_iter(weights.into_values());
                let needed = if declared.len() < self.round(round)?.standing_weights().len() && !format.is_8()
                {
                    charter.cap_beside_idle_sites(cap, &declared, self.cap_permit.as_ref())
                } else {
                    charter.needed_cap(cap, declared)
                };
                ensure(needed == Some(weight_cap), Flaw::NeedlessCap)?;
                self.charter.check_cap(weight_cap, self.cap_permit.as_ref()).or(Err(Flaw::UnsignedCap))?;
                self.retries.lower_cap(weight_cap)?;
            }
            Event::CapRaised { round, weight_cap, weights } => {
                self.round(round)?.weigh_for_cap(&weights, |_| None)?;
                ensure(!format.is_8(), Flaw::WrongCap)?;
                self.retries.raise_cap(weight_cap, &Vec::from_iter(weights.into_values()), &self.charter)?;
            }
            Event::CapRestored { round, weight_cap } => {
                ensure(self.round(round).is_ok() && !format.is_8(), Flaw::WrongCap)?;
                self.retries.restore_cap(weight_cap)?;
            }
            Event::RetryAllowed { waiver, .. } => self.waive(&waiver, root_key, format)?,
            Event::Saved {
                round,
                version,
                hash,
                parent,
                sites,
                weight_cap,
                clip_norm,
                clipped_sites,
                epsilon_spent,
                metrics,
                ..
            } => {
                ensure(!self.patience.has_run_out(&self.charter), Flaw::WrongPatience)?;
                if let Some(figure) = self.figure(metrics, &sites, format)
                    && let Some(rule) = &self.charter.best
                {
                    self.patience.note(rule, figure);
                }
                self.round(round)?.save(&sites)?;
                ensure(weight_cap == self.retries.weight_cap(), Flaw::WrongCap)?;
                ensure(self.retries.clips_alike(clip_norm) || format.is_8(), Flaw::UnsafeRetry(round))?;
                if clipped_sites > 0 {
                    self.retries.note_outlier();
                }
                self.extend_chain(version, hash, parent)?;
                tally.saved += 1;
                tally.counted += self.close_round();
                ensure(epsilon_spent == self.epsilon_spent(format), Flaw::WrongEpsilon)?;
            }
            Event::Scored { round, version, sites, metrics } => {
                self.figure(metrics, &sites, format);
                ensure(self.charter.scores_last && version == self.newest().0, Flaw::WrongScoring)?;
                self.round(round)?.save(&sites)?;
                self.retries.note_scored();
                tally.counted += self.close_round();
            }
            Event::PatienceRanOut { version } => {
                self.between_rounds(version)?;
                ensure(self.patience.has_run_out(&self.charter), Flaw::WrongPatience)?;
            }
            Event::Recalibrated { round, cause } => {
                self.round(round)?.abort(AbortReason::Recalibrate)?;
                self.inquests.last_wrapped = (cause == RepeatCause::Wrapped).then_some(round);
            }
            Event::Aborted { round, reason } => {
                self.round(round)?.abort(reason)?;
                if reason == AbortReason::Garbage || self.inquests.last_wrapped == Some(round) {
                    self.inquests.just_spoiled = Some((round, self.round(round)?.respondents()));
                }
                tally.aborted += 1;
                tally.in_aborted_rounds += self.close_round();
            }
            Event::InquestOpened { round, .. } => self.inquests.open(round, line.at, &roster.convicted)?,
            Event::Excused { round, site } => {
                self.inquests.lapse(round, site, step_of(self.newest().0), format)?
            }
            Event::Answered { round, site } => self.inquests.answer(round, site)?,
            Event::Suspended { round, site } => {
                self.inquests.suspend(round, site, step_of(self.newest().0))?
            }
            Event::AggregatorBarred { round, .. } => _ = self.round(round)?,
            Event::InquestClosed { round, node_at_fault } => self.inquests.close(round, node_at_fault)?,
            Event::TargetReached { version } => {
                self.between_rounds(version.saturating_add(1))?;
                self.at_target.extend(Some(version).filter(|_| !format.is_8()));
            }
            Event::StudyFinished { version } => {
                self.between_rounds(version)?;
                self.quorum = None;
                self.inquests = Inquests::default();
            }
            // These change neither who may be counted nor who was.
            Event::Paused { .. }
            | Event::Resumed { .. }
            | Event::Stopped { .. }
            | Event::LeftOut { .. }
            | Event::Withdrew { .. }
            | Event::Archived { .. }
            | Event::KeptOnNodes { .. } => {}
            // `History` takes these itself, so they come here only if they name a study wrongly.
            Event::StudyStarted { .. } | Event::Refused { .. } | Event::Alliance(_) => {
                return Err(Flaw::WrongStudy);
            }
        }
        Ok(())
    }

    /// The figure by which the round that has counted these sites is compared with others, if it has one.
    fn figure(&mut self, metrics: Option<Metrics>, sites: &[Name], format: Format) -> Option<Ranked> {
        let (version, _) = self.newest();
        if format.is_8() {
            self.old_ranking.rank(self.charter.best.as_ref()?, version, metrics)
        } else {
            self.panel.rank(&self.charter, version, &metrics?, sites)
        }
    }

    fn may_delete(&self, from: u64, before: u64, format: Format) -> bool {
        let Some(rule) = self.retention.as_ref().filter(|_| from < before) else { return false };
        let later = self.models.range(before..).take(rule.last as usize).count();
        rule.finished_at.is_none_or(|last| self.quorum.is_none() && last == self.newest().0)
            && later as u64 == rule.last
            && !self.models.range(from..before).any(|(&version, _)| rule.keeps_for_good(version, format))
            && (rule.last == 0 || self.at_target.range(from..before).next().is_none())
            && (format.is_8() || rule.finished_at.is_some() || !self.is_retention_suspended)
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

    fn amend(&mut self, settings: &Settings, format: Format) -> Result<(), Flaw> {
        settings.check_amendment(&self.first_settings, &self.charter).map_err(Flaw::InvalidStudy)?;
        let was_finished = self.quorum.replace(settings.quorum).is_none();
        let has_run_out = self.patience.has_run_out(&self.charter);
        if was_finished || (has_run_out && !format.is_8()) {
            self.patience = Patience::default();
        }
        self.is_amended_late = has_run_out && self.open.is_some();
        self.last_quorum = settings.quorum;
        self.retries.amend(&settings.trainer_settings);
        Ok(())
    }

    /// A site may have been revoked, or have got a new key, since it dealt.
    fn check_dealings(
        &self,
        round: u64,
        weights: &BTreeMap<Name, u32>,
        dealings: &[Packed<Signed<Dealing>>],
        roster: &Roster,
    ) -> Result<(), Flaw> {
        heaviest_three(weights).into_iter().try_for_each(|site| {
            let is_its_own = |Packed(signed): &Packed<Signed<Dealing>>| {
                let (dealing, key) = (&signed.body, signed.body.signer);
                (dealing.study, dealing.round, &dealing.site, dealing.weight)
                    == (self.digest, round, site, weights[site])
                    && (roster.key_of(site) == Some(key)
                        || roster.was_retired_since(&key, self.rounds[&round]))
                    && signed.verify(&key).is_ok()
            };
            ensure(dealings.iter().any(is_its_own), Flaw::UnsignedWeight(site.clone()))
        })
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
        self.retries.restore(version, from_version);
        self.panel.go_back(version, from_version);
        self.old_ranking.go_back_to(from_version);
        self.patience = Patience::default();
        Ok(())
    }

    fn waive(
        &mut self,
        waiver: &Signed<RetryWaiver>,
        root_key: &PublicKey,
        format: Format,
    ) -> Result<(), Flaw> {
        let (newest, _) = self.newest();
        let waiver = waiver.verify(root_key).or(Err(Flaw::ForgedWaiver))?;
        ensure((waiver.study, waiver.version) == (self.digest, newest), Flaw::ForgedWaiver)?;
        self.retries.exempt(&waiver.sites, &self.charter, format);
        if waiver.is_for_the_same_sites() {
            self.retries.allow_the_same_sites();
        }
        if let Some(restored_at) = self.retries.restored_at.filter(|&at| waiver.after_backup == Some(at)) {
            self.due_number = version_after_restore(newest, restored_at);
            self.retries.restored_at.take_if(|_| self.due_number.is_some());
        }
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
        ensure(self.retries.restored_at.is_none(), Flaw::WaiverMissing)?;
        // A number used twice would let the first round's signatures be replayed in the second.
        ensure(self.last_round() < Some(round), Flaw::RoundReused(round))?;
        if let Some(outsider) = sites.iter().find(|site| !self.charter.members.has_site(site)) {
            return Err(Flaw::NotInStudy(outsider.clone()));
        }
        sites.iter().try_for_each(|site| roster.is_innocent(site))?;
        self.inquests.just_spoiled = None;
        self.rounds.insert(round, seq);
        self.retries.begin_round();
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
        self.retries.save(version);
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

    fn epsilon_spent(&self, format: Format) -> Option<f64> {
        let (newest, _) = self.newest();
        if newest != step_of(newest) && !format.is_8() {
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
        self.is_amended_late = false;
        let standing = round.standing().len() as u64;
        round.standing().iter().for_each(|site| *self.uploads.entry(site.clone()).or_default() += 1);
        standing
    }
}

impl TryFrom<old::Study> for Study {
    type Error = Flaw;

    fn try_from(old: old::Study) -> Result<Self, Flaw> {
        let old::Study {
            charter,
            digest,
            first_settings,
            quorum,
            models,
            due_number,
            rounds,
            open,
            uploads,
            inquests,
            retries,
        } = old;
        Ok(Self {
            // Today's types read the JSON of both, since it is in the old `study_started` line.
            charter: serde_json::from_slice(&serde_json::to_vec(&charter)?)?,
            first_settings: serde_json::from_slice(&serde_json::to_vec(&first_settings)?)?,
            digest,
            quorum,
            models,
            due_number,
            rounds,
            open: open.map(Round::from),
            uploads,
            cap_permit: None,
            retention: None,
            is_retention_suspended: false,
            at_target: BTreeSet::new(),
            patience: Patience::default(),
            panel: Panel::default(),
            old_ranking: OldRanking::default(),
            is_amended_late: false,
            // The old releases had no patience, and a study goes on without an amendment only after that has run out.
            last_quorum: 0,
            inquests: inquests.into(),
            retries: retries.into(),
        })
    }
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
        Self { saved, aborted, accepted, counted, in_aborted_rounds, voided, pending, refused, newest }
    }
}
