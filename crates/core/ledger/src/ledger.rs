//! The state, and the one function that changes it.

use std::collections::BTreeSet;
use std::mem;

use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, Name, PublicKey, Rotation, Signed, SigningKey, Time};
use wardround_merkle::Frontier;
use wardround_protocol::{AbortReason, Event, SiteMessage};

use crate::audit::{Audit, Tail};
use crate::inquest::Inquests;
use crate::nodes::Nodes;
use crate::once::Once;
use crate::{
    Command, Decision, Entry, Inquiry, Life, NewVersion, NodeId, Outcome, Refused, Roster, Round, Study,
};

/// Its canonical encoding is the snapshot.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ledger {
    pub(crate) roster: Roster,
    pub(crate) study: Option<Study>,
    /// Dropped when it ends, and its shares with it.
    pub(crate) round: Option<Round>,
    /// Each attempt has a number of its own, from 1.
    pub(crate) last_round: u64,
    pub(crate) inquests: Inquests,
    pub(crate) nodes: Nodes,
    pub(crate) rotation: Option<Signed<Rotation>>,
    /// The latest term in which a leader decided anything.
    term: u64,
    operations: Once,
    refusals: Once,
    audit: Tail,
}

/// What all nodes are given alike with an entry. The cluster key is that of [`Ledger::rotation`], or else the first.
#[derive(Clone, Debug)]
pub struct Authority {
    pub root: PublicKey,
    pub cluster_key: SigningKey,
    pub cluster_membership: Signed<Membership>,
}

#[derive(Debug)]
pub struct Applied {
    pub outcome: Outcome,
    /// To append to the audit log before anyone hears the outcome.
    pub lines: Vec<String>,
}

impl Ledger {
    pub fn apply(&mut self, authority: &Authority, entry: Entry) -> Applied {
        self.audited(entry.at, |ledger, audit| {
            let outcome = ledger.execute(entry.command, authority, audit);
            // Usually a node's word that it has stored a batch is the last thing missing, but a change of nodes can be.
            if let (Some(round), Some(study)) = (&mut ledger.round, &ledger.study) {
                round.seal_if_stored(study, &ledger.roster, &ledger.nodes, audit);
            }
            outcome
        })
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn study(&self) -> Option<&Study> {
        self.study.as_ref()
    }

    /// The round under way.
    pub fn round(&self) -> Option<&Round> {
        self.round.as_ref()
    }

    pub fn life_of(&self, node: NodeId) -> Option<Life> {
        self.nodes.life_of(node)
    }

    pub fn audit_frontier(&self) -> &Frontier {
        &self.audit.frontier
    }

    /// How many audit lines there are up to and with the last checkpoint.
    pub fn signed_audit_size(&self) -> u64 {
        self.audit.signed_size
    }

    pub(crate) fn audited(
        &mut self,
        at: Time,
        change: impl FnOnce(&mut Self, &mut Audit) -> Outcome,
    ) -> Applied {
        let mut audit = Audit::new(mem::take(&mut self.audit), at);
        let outcome = change(self, &mut audit);
        let lines;
        (self.audit, lines) = audit.finish();
        Applied { outcome, lines }
    }

    pub(crate) fn last_audited_at(&self) -> Time {
        self.audit.last_at
    }

    /// For a new cluster, whose terms start afresh. The nodes that were removed stay shut out.
    pub(crate) fn forget_the_nodes(&mut self) {
        let removed = mem::take(&mut self.nodes.lineup.removed);
        (self.nodes, self.term) = Default::default();
        self.nodes.lineup.removed = removed;
    }

    pub(crate) fn abort(
        &mut self,
        round: u64,
        why: AbortReason,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Outcome {
        self.abort_with(round, why, None, authority, audit)
    }

    fn abort_with(
        &mut self,
        round: u64,
        why: AbortReason,
        inquiry: Option<Inquiry>,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Outcome {
        let (Some(study), Some(ended)) = (&mut self.study, self.round.take_if(|open| open.number() == round))
        else {
            return Outcome::Moot;
        };
        self.roster.note_round_end(&ended, &[], audit.at);
        study.abort(&ended, why, audit);
        self.after_round(Some(ended).zip(inquiry), authority, audit)
    }

    /// What follows every round, saved or aborted.
    fn after_round(
        &mut self,
        suspect: Option<(Round, Inquiry)>,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Outcome {
        if let Some((ended, inquiry)) = suspect {
            self.open_inquest(ended, inquiry, audit);
        }
        self.settle_inquests(audit);
        audit.checkpoint(authority);
        Outcome::Done
    }

    fn execute(&mut self, command: Command, authority: &Authority, audit: &mut Audit) -> Outcome {
        match command {
            Command::Join { life, replaces } => self.nodes.join(life, replaces),
            Command::StartStudy { by, charter, settings, bytes, keepers } => {
                let Some(kept) = self.nodes.on_majority(&keepers) else { return Outcome::NotKept };
                let study = Study::new(charter, settings, bytes, kept);
                self.as_operator(&by, audit, |ledger, audit| {
                    ledger.start_study(&by.name, study, authority, audit)
                })
            }
            Command::Operate { id, by, operation } => self.operations.recall(id).unwrap_or_else(|| {
                let act = |ledger: &mut Self, audit: &mut Audit| {
                    ledger.operate(&by.name, operation, authority, audit)
                };
                let outcome = self.as_operator(&by, audit, act);
                self.operations.remember(id, outcome)
            }),
            Command::Site { id, sender, message } => {
                self.refusals.recall(id).unwrap_or_else(|| self.hear(id, &sender, message, audit))
            }
            Command::Batch(batch) => self.take_batch(batch, audit),
            Command::Stored { keeper, batches } => {
                self.round.as_mut().map_or(Outcome::Moot, |round| round.note_stored(keeper, &batches))
            }
            Command::Examined { round, finding } => self.take_finding(round, finding, audit),
            Command::Refuse { id, refusals } => {
                self.refusals.recall(id).unwrap_or_else(|| self.record_refusals(id, refusals, audit))
            }
            Command::Decide { term, .. } if term < self.term => Outcome::Moot,
            Command::Decide { term, round, decision } => {
                self.term = term;
                self.decide(round, decision, authority, audit)
            }
            Command::Found { replicas, aggregators } => self.found(replicas, aggregators, audit),
            Command::AdvanceChange { revision } => self.advance_change(revision, audit),
            Command::FinishMove { node, url } => self.finish_move(node, url, audit),
            Command::Archive { by, before, location } => self
                .as_operator(&by, audit, |ledger, audit| ledger.archive(before, location, &by.name, audit)),
            Command::Recall { version, keepers, until_round } => self.recall(version, &keepers, until_round),
            Command::Checkpoint => {
                audit.checkpoint(authority);
                Outcome::Done
            }
        }
    }

    /// A message that merely comes too late is moot: the site learns that from its next news.
    fn hear(&mut self, id: u64, sender: &Name, message: SiteMessage, audit: &mut Audit) -> Outcome {
        let number = message.round();
        let heard =
            self.roster.standing(sender, audit.at).map(|site| site.membership.clone()).and_then(|site| {
                match &mut self.round {
                    Some(round) if round.number() == number => {
                        round.hear(&site, message, &mut self.roster, audit)
                    }
                    _ => Ok(Outcome::Moot),
                }
            });
        heard.unwrap_or_else(|reason| self.refusals.remember(id, audit.refuse(number, sender, reason)))
    }

    fn record_refusals(&mut self, id: u64, refusals: Vec<Refused>, audit: &mut Audit) -> Outcome {
        let first_seq = audit.next_seq();
        for Refused { caller, round, reason, count } in refusals {
            audit.record(Event::Refused {
                round: round.unwrap_or(self.last_round),
                site: caller,
                reason,
                count,
            });
        }
        self.refusals.remember(id, Outcome::Recorded { first_seq })
    }

    fn decide(
        &mut self,
        number: u64,
        decision: Decision,
        authority: &Authority,
        audit: &mut Audit,
    ) -> Outcome {
        let Some(study) = &mut self.study else { return Outcome::Moot };
        let Some(round) = self.round.as_mut().filter(|round| round.number() == number) else {
            return match decision {
                Decision::Invite(sites) => self.invite(number, sites, audit),
                Decision::RestartDeadline(start) if number == self.last_round + 1 => {
                    self.restart_deadline(start, audit)
                }
                Decision::Exempt(sites) if number == self.last_round + 1 => {
                    self.exempt_after_deadline(sites, audit)
                }
                _ => Outcome::Moot,
            };
        };
        match decision {
            Decision::Invite(_) | Decision::Exempt(_) | Decision::RestartDeadline(_) => Outcome::Moot,
            Decision::FormCommittee => round.form_committee(),
            Decision::FormCohort => round.form_cohort(study, authority, audit),
            Decision::Void(batch) if round.is_sealed() && round.batches().any(|(id, _)| *id == batch) => {
                self.abort(number, AbortReason::BatchLost, authority, audit)
            }
            Decision::Void(batch) => round.void(&batch, &mut self.roster, audit),
            Decision::LeaveOut(_) if !study.retry_rule(&self.roster).applies() => Outcome::Moot,
            Decision::LeaveOut(sites) => round.leave_out(sites, &mut self.roster, audit),
            Decision::Close => round.close(study, &self.roster),
            Decision::Open(held) => round.open(study, held, &self.roster, audit),
            Decision::Save(new) => self.save(new, authority, audit),
            Decision::Recalibrate(_, inquiry) | Decision::Investigate(inquiry)
                if round.completed_pass() != Some(inquiry.after) =>
            {
                Outcome::Moot
            }
            Decision::Recalibrate(calibration, inquiry) => {
                study.calibration = calibration;
                self.abort_with(number, AbortReason::Recalibrate, Some(inquiry), authority, audit)
            }
            Decision::Investigate(inquiry) => {
                self.abort_with(number, AbortReason::Garbage, Some(inquiry), authority, audit)
            }
            Decision::Abort(AbortReason::BadShares) => {
                round.convict_wrong_dealers(&mut self.roster, audit);
                self.abort(number, AbortReason::BadShares, authority, audit)
            }
            Decision::Abort(reason) => self.abort(number, reason, authority, audit),
        }
    }

    fn invite(&mut self, number: u64, sites: Vec<Name>, audit: &mut Audit) -> Outcome {
        let may_start = |study: &&Study| study.wants_round() && study.misdated_wait(audit.at).is_none();
        let Some(study) = self.study.as_ref().filter(may_start) else {
            return Outcome::Moot;
        };
        let suspects = self.suspects();
        let sites: BTreeSet<_> = sites
            .into_iter()
            .filter(|site| self.roster.standing(site, audit.at).is_ok() && !suspects.contains(site))
            .collect();
        let (quorum, base_version) = (study.settings.quorum, study.newest().number);
        if self.round.is_some() || number != self.last_round + 1 || sites.len() < quorum as usize {
            return Outcome::Moot;
        }
        let invitation = study.invitation(number);
        let needed: Vec<_> =
            self.suspended().into_iter().filter(|site| sites.contains(*site)).cloned().collect();
        for site in needed {
            self.inquests.excuse_if_harmless(&site);
            audit.record(Event::Excused { site });
        }
        self.settle_inquests(audit);
        self.inquests.suspend(self.last_round, audit);
        audit.record(Event::Invited {
            round: number,
            base_version,
            quorum,
            sites: sites.iter().cloned().collect(),
        });
        self.round = Some(Round::new(invitation, sites, audit.at));
        self.last_round = number;
        Outcome::Done
    }

    fn save(&mut self, mut new: NewVersion, authority: &Authority, audit: &mut Audit) -> Outcome {
        let (Some(study), Some(round)) = (&mut self.study, &self.round) else { return Outcome::Moot };
        let follows = new.version.number == study.newest().number + 1;
        let Some(sites) = round.unmaskable_sites().filter(|_| follows) else { return Outcome::Moot };
        let Some(kept) = self.nodes.on_majority(&new.keepers) else { return Outcome::NotKept };
        self.roster.note_round_end(round, &sites, audit.at);
        let inquiry = new.inquiry.take();
        study.note_round_length(audit.at.since(round.began));
        study.save(round.number(), sites, new, kept, audit);
        let suspect = self.round.take().zip(inquiry);
        self.after_round(suspect, authority, audit)
    }
}
