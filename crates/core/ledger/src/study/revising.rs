//! How a revision is proposed, approved by hospitals, and takes effect between two rounds.

use wardround_identity::{Digest, Membership, Name, Role, Signed, Time};
use wardround_protocol::{
    AbortReason, Charter, CharterMark, Charters, Consent, Event, Members, Refusal, RevisionStatus, Stage,
    Standing,
};

use super::Study;
use super::mending::{Change, Obstacle, Outlook};
use super::revisions::Proposal;
use crate::alliance::audit::Audit;
use crate::alliance::shared::Shared;
use crate::{Outcome, Rejection, Roster};

impl Study {
    /// Whether this member may know of the study. A site that a proposed revision adds may, so that it can approve that.
    pub fn admits(&self, member: &Membership) -> bool {
        self.charter.body.members.include(member)
            || member.role == Role::Lead && self.lead() == Some(&member.name)
            || self.revisions.proposal.as_ref().is_some_and(|it| it.charter.body.members.include(member))
    }

    /// All that any of its charters has named. A site that a revision has removed still audits what became of its uploads.
    pub fn members_ever(&self) -> Members {
        let proposed = self.revisions.proposal.iter().map(|it| &it.charter);
        let lists = self.revisions.earlier.iter().chain(proposed).map(|it| &it.body.members.sites);
        let Members { sites, readers } = self.charter.body.members.clone();
        Members { sites: lists.fold(sites, |all, list| Some(&all? | list.as_ref()?)), readers }
    }

    /// Whether any of its charters, or the proposed one, has this code.
    pub fn has_named_code(&self, code: Digest) -> bool {
        let proposed = self.revisions.proposal.iter().map(|it| &it.charter);
        self.revisions
            .earlier
            .iter()
            .chain([&self.charter])
            .chain(proposed)
            .any(|it| it.body.code() == Some(code))
    }

    pub fn charters_for(&self, member: &Name) -> Charters {
        Charters {
            history: self.revisions.earlier.iter().chain([&self.charter]).cloned().collect(),
            proposed: self.revisions.proposal.as_ref().map(|it| it.charter.clone()),
            mark: self.charter_mark_for(member),
            finished: self.is_finished(),
        }
    }

    pub fn charter_mark_for(&self, site: &Name) -> CharterMark {
        let (revision, proposed, _) = self.revision_progress();
        CharterMark { revision, proposed, lacks_consent: self.revisions.lacks_consent(site) }
    }

    /// It changes whenever some site's [`CharterMark`] does.
    pub fn revision_progress(&self) -> (u32, Option<Time>, usize) {
        let proposed = self.revisions.proposal.as_ref().map(|it| it.charter.body.signed_at);
        (self.charter.body.revision_number(), proposed, self.revisions.consents())
    }

    /// `None` until a revision has been proposed.
    pub fn revision_status(&self, roster: &Roster, now: Time) -> Option<RevisionStatus> {
        let (charter, awaited, obstacle) = match &self.revisions.proposal {
            Some(proposal) => {
                let Outlook { awaited, change } = self.outlook_of(proposal, roster, now);
                (&proposal.charter.body, Vec::from_iter(awaited), change.err().map(|it| it.to_string()))
            }
            None => {
                let sitting_out = self.standings(roster, now).filter(|it| it.2 == Standing::Unapproved);
                (&self.charter.body, sitting_out.map(|(site, ..)| site.clone()).collect(), None)
            }
        };
        Some(RevisionStatus {
            number: charter.revision.as_ref()?.number,
            digest: charter.terms_digest(),
            in_force: self.revisions.proposal.is_none(),
            awaited_sites: awaited.len() as u32,
            awaited,
            obstacle,
        })
    }

    /// Whether the log lacks this consent.
    pub(crate) fn wants_consent(&self, sender: &Name, consent: &Consent) -> bool {
        let [for_the_present, for_the_proposal] = self.revisions.lacks_consent(sender);
        self.charter_with(consent).is_some_and(|charter| {
            let is_wanted = if *charter == self.charter.body { for_the_present } else { for_the_proposal };
            is_wanted && charter.members.has_site(sender)
        })
    }

    pub(super) fn take_consent(
        &mut self,
        sender: &Membership,
        signed: Signed<Consent>,
        audit: &mut Audit,
    ) -> Result<Outcome, Refusal> {
        let consent = signed.verify(&sender.key).or(Err(Refusal::BadSignature))?;
        let Some(charter) = self.charter_with(consent).filter(|_| self.wants_consent(&sender.name, consent))
        else {
            return Ok(Outcome::NoOp);
        };
        let Consent { terms, site, weight, .. } = consent.clone();
        let weights = u32::from(!charter.may_only_score(&site))..=charter.max_weight;
        if site != sender.name || weight.is_some_and(|weight| !weights.contains(&weight)) {
            return Err(Refusal::Malformed);
        }
        audit.record(Event::Approved { site: site.clone(), terms, weight, signature: signed.signature });
        match self.revisions.proposal.as_mut().filter(|proposal| proposal.terms == terms) {
            Some(proposal) => _ = proposal.consents.insert(site, weight),
            None => self.revisions.note_approved(site),
        }
        Ok(Outcome::Done)
    }

    pub(super) fn propose(
        &mut self,
        signed: Signed<Charter>,
        by: &Name,
        shared: &mut Shared,
    ) -> Result<(), Rejection> {
        let charter = signed.verify(&shared.authority.root).or(Err(Rejection::ForeignCharter))?;
        let before = self.revisions.proposal.as_ref().map(|it| &it.charter.body);
        if *charter == self.charter.body || Some(charter) == before {
            return Ok(());
        }
        let rounds =
            charter.check_revision_of(&self.charter.body).map_err(Rejection::BadRevision)?.settings.rounds;
        if before.is_some_and(|before| before.signed_at >= charter.signed_at) {
            return Err(Rejection::OlderRevision);
        }
        if self.versions.is_erased() {
            return Err(Rejection::Deleted(self.newest().number));
        }
        let has_rounds_left =
            self.newest().number < self.course.last_version(self.newest(), rounds, charter.max_rounds);
        let proposal = Proposal::new(signed, &self.charter.body);
        let Outlook { awaited, change } = self.outlook_of(&proposal, shared.roster, shared.audit.at);
        match change {
            // The awaited sites may yet bring the weights that make the teams sound.
            Err(Obstacle::Unfit(_)) if !awaited.is_empty() => {}
            Err(why @ (Obstacle::Unfit(_) | Obstacle::Unnamed(_))) => {
                return Err(Rejection::UnsafeRevision(why.to_string()));
            }
            Ok(_) | Err(Obstacle::SumOpened) => {}
        }
        if self.is_finished() && !has_rounds_left {
            return Err(Rejection::Finished);
        }
        shared
            .audit
            .record(Event::RevisionProposed { charter: proposal.charter.clone().into(), by: by.clone() });
        self.revisions.proposal = Some(proposal);
        if self.is_finished() {
            self.choice.renew_patience();
            self.course.reopen();
        }
        self.revise_if_due(shared);
        if self.round().is_none() {
            self.between_rounds(shared.audit);
        }
        Ok(())
    }

    /// Lets the proposed revision take effect, if it has its approvals and no round is under way. A round that waits for a
    /// site which the revision removes is aborted for that.
    pub(super) fn revise_if_due(&mut self, shared: &mut Shared) {
        let Some(proposal) = self.revisions.proposal.as_ref().filter(|_| !self.is_finished()) else { return };
        let members = &proposal.charter.body.members;
        let awaits_a_leaver = self.round().map(|round| {
            round.stage() <= Stage::Upload
                && round.progress().awaited.iter().any(|site| !members.has_site(site))
        });
        if awaits_a_leaver == Some(false) {
            return;
        }
        let Outlook { awaited, change } = self.outlook_of(proposal, shared.roster, shared.audit.at);
        let Some(change) = change.ok().filter(|_| awaited.is_empty()) else { return };
        if awaits_a_leaver.is_some() {
            // The end of a round leads back here.
            self.abort(self.rounds.last(), AbortReason::Revised, shared);
        } else {
            self.revise(change, shared.audit);
        }
    }

    /// Whether a study that has its versions must stay open, since a proposed revision would give it more.
    pub(super) fn awaits_more_rounds(&self) -> bool {
        self.revisions.proposal.as_ref().is_some_and(|it| {
            let (rounds, most) = (it.revision().settings.rounds, it.charter.body.max_rounds);
            self.newest().number < self.course.last_version(self.newest(), rounds, most)
                && !self.has_patience_run_out()
        })
    }

    /// The number of the latest revision that the study has been given.
    pub(super) fn latest_revision(&self) -> u32 {
        self.revisions.proposal.as_ref().map_or(&self.charter, |it| &it.charter).body.revision_number()
    }

    fn revise(&mut self, change: Change, audit: &mut Audit) {
        let Change { teams, exposed, frees_clipping, loses_a_team, returning } = change;
        let old = self.charter.body.clone();
        self.revisions.adopt(&mut self.charter);
        let new = &self.charter.body;
        let revision = new.revision.as_deref().expect("only a revision is proposed");
        self.teams.elsewhere =
            self.teams.elsewhere.keeping(|it| !it.sites().any(|it| returning.contains(it)));
        self.teams.note_members(&old.members, &new.members);
        if loses_a_team || self.teams.exposed_since_loss.is_some() {
            self.teams.exposed_since_loss.get_or_insert_default().extend(exposed.iter().cloned());
        }
        audit.record(Event::Revised {
            revision: revision.number,
            terms: new.terms_digest(),
            teams: teams.as_ref().map(|teams| teams.iter().cloned().collect()),
            exposed,
            frees_clipping,
        });
        if new.limits != old.limits {
            self.opened_sums.forget_all_clipping();
            self.calibration.go_back_to(Default::default());
        } else if frees_clipping {
            self.opened_sums.free_clipping();
            self.calibration.free_bound();
        } else if (new.precision, &new.hyperparameters.optimizer)
            != (old.precision, &old.hyperparameters.optimizer)
        {
            self.calibration.forget_sizes();
        }
        if let Some(teams) = teams {
            self.teams.mend(teams);
        }
        self.teams.awaits_revision = false;
        self.course.take_settings(revision.settings.clone());
        self.rounds.forget_attempts();
        self.between_rounds(audit);
    }

    fn charter_with(&self, consent: &Consent) -> Option<&Charter> {
        match &self.revisions.proposal {
            Some(proposal) if proposal.terms == consent.terms => Some(&proposal.charter.body),
            _ => Some(&self.charter.body).filter(|it| it.terms_digest() == consent.terms),
        }
    }
}
