//! Checks that operators signed the acts in their names, and sites their withdrawals.
//!
//! An operator's order is on the first line that its act wrote, and covers the lines of that moment which say what it says.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::{Digest, Membership, Name, PublicKey, Role, Signed, Statement, Time};
use wardround_legacy_0_5::audit::authors as old;
use wardround_merkle::Hash;
use wardround_protocol::{
    AbortReason, Act, AllianceEvent, Authorship, Event, Line, NodeChange, Operation, Order, Steering,
    Withdrawal,
};

use super::flaw::{Flaw, ensure};
use super::leads::Leads;

#[derive(Default)]
pub(super) struct Authors {
    /// What orders must name. The first line in this format sets it.
    origin: Hash,
    spent: BTreeSet<u64>,
    /// The latest order, less what it has been used for.
    open: Option<Open>,
    /// In a site's export, an order may be on a line that is withheld.
    has_gaps: bool,
    revoked_operators: BTreeSet<Name>,
    /// The replicas whose revocation waits for the vote, each with the operator who ordered it.
    revoking: BTreeSet<(u64, Name)>,
    /// The operator whose revocation of a node is on the line above. That can cancel a change of nodes.
    just_revoked_by: Option<Name>,
    /// The time of the last `cluster_restored` or `upgraded` line. Both abort the open rounds without an order.
    rounds_ended_at: Option<Time>,
    /// Every key that each site has had. A withdrawal can take effect after its key was replaced.
    site_keys: BTreeMap<Name, BTreeSet<PublicKey>>,
    digests: BTreeMap<Name, Digest>,
    leads: Leads,
    /// The study and the time of the last `mandate_ended` line, which aborts that study's round without an order.
    mandate_ended: Option<(Name, Time)>,
}

struct Open {
    at: Time,
    by: Name,
    act: Act,
}

impl Authors {
    pub fn note_withheld_line(&mut self) {
        self.has_gaps = true;
    }

    /// `root_after` gives the log's root hash with this line in it.
    pub fn check(
        &mut self,
        line: &Line,
        root_key: &PublicKey,
        root_after: impl Fn() -> Hash,
    ) -> Result<(), Flaw> {
        let authorship = line.authorship.as_ref().map(|packed| &*packed.0);
        if let Some(Authorship::Order { operator, order }) = authorship {
            self.take_order(operator, order, line.at, root_key)?;
        }
        self.leads.check(line)?;
        self.open.take_if(|open| open.at != line.at);
        let just_revoked_by = self.just_revoked_by.take();
        let unordered = match &line.event {
            Event::Alliance(event) => self.unordered_for_all(event, just_revoked_by, line.at),
            event => line.study.as_ref().and_then(|study| self.unordered_in(study, event, line.at)),
        };
        if let Some(by) = unordered.filter(|_| !self.has_gaps) {
            return Err(Flaw::UnsignedAct(by));
        }
        match (&line.event, &line.study) {
            (Event::StudyStarted { digest, .. }, Some(study)) => {
                _ = self.digests.insert(study.clone(), *digest)
            }
            (&Event::Withdrew { round, ref site, cause }, Some(study)) => {
                let body =
                    Withdrawal { study: self.digests.get(study).copied().unwrap_or_default(), round, cause };
                let Some(&Authorship::Withdrawal(signature)) = authorship else {
                    return Err(Flaw::UnsignedWithdrawal(site.clone()));
                };
                let (signed, mut keys) =
                    (Signed { body, signature }, self.site_keys.get(site).into_iter().flatten());
                ensure(keys.any(|key| signed.verify(key).is_ok()), Flaw::UnsignedWithdrawal(site.clone()))?;
            }
            (Event::Alliance(event), _) => self.note(event, line.at, root_after),
            _ => {}
        }
        Ok(())
    }

    fn take_order(
        &mut self,
        operator: &Signed<Membership>,
        order: &Signed<Order>,
        at: Time,
        root_key: &PublicKey,
    ) -> Result<(), Flaw> {
        let Membership { name, role, key, not_after, .. } = &operator.body;
        // `Leads` checks what a lead may order.
        let has_role =
            *role == Role::Lead || *role == Role::Operator && !self.revoked_operators.contains(name);
        let may_act = has_role && at <= *not_after;
        let is_signed = operator.verify(root_key).is_ok() && order.verify(key).is_ok();
        ensure(may_act && is_signed, Flaw::UnsignedAct(name.to_string()))?;
        let Order { origin, id, act } = order.body.clone();
        let may_repeat = matches!(act, Act::StartStudy { .. } | Act::Archive { .. });
        let is_fresh = origin == self.origin && (may_repeat || self.spent.insert(id));
        ensure(is_fresh, Flaw::ReplayedAct(name.clone()))?;
        self.open = Some(Open { at, by: name.clone(), act });
        Ok(())
    }

    fn note(&mut self, event: &AllianceEvent, at: Time, root_after: impl Fn() -> Hash) {
        let has_new_origin = match event {
            AllianceEvent::Founded { .. } | AllianceEvent::RestoredClusterFormed => true,
            AllianceEvent::ClusterRestored | AllianceEvent::Upgraded { .. } => {
                self.rounds_ended_at = Some(at);
                true
            }
            AllianceEvent::Enrolled { site, membership, .. } => {
                self.site_keys.entry(site.clone()).or_default().insert(membership.body.key);
                false
            }
            AllianceEvent::StaffRevoked { role: Role::Operator, name, .. }
            | AllianceEvent::StillRevoked { role: Role::Operator, name } => {
                self.revoked_operators.insert(name.clone());
                false
            }
            _ => false,
        };
        if has_new_origin {
            (self.origin, self.spent, self.open) = (root_after(), BTreeSet::new(), None);
        }
    }

    /// Uses the open order up, if it is this operator's and passes the test.
    fn spend(&mut self, by: &Name, covers: impl FnOnce(&Act) -> bool) -> bool {
        self.open.take_if(|open| open.by == *by && covers(&open.act)).is_some()
    }

    fn spend_on(&mut self, by: &Name, operation: Operation) -> bool {
        self.spend(by, |act| *act == Act::Operate(operation))
    }

    /// The operator that the line names, if no order covers it.
    #[deny(clippy::wildcard_enum_match_arm)]
    fn unordered_for_all(
        &mut self,
        event: &AllianceEvent,
        just_revoked_by: Option<Name>,
        at: Time,
    ) -> Option<String> {
        let (by, is_ordered) = match event {
            AllianceEvent::Enrolled { membership, by, .. } => {
                let digest = membership.body.signed_digest();
                let is_listed =
                    |open: &Open| matches!(&open.act, Act::Enrol(listed) if listed.contains(&digest));
                (by, self.open.as_ref().is_some_and(|open| open.by == *by && is_listed(open)))
            }
            AllianceEvent::Revoked { site, by, .. } => {
                (by, self.spend_on(by, Operation::Revoke(site.clone())))
            }
            AllianceEvent::StaffRevoked { role, name, by } => {
                (by, self.spend_on(by, Operation::RevokeStaff { role: *role, name: name.clone() }))
            }
            AllianceEvent::Reinstated { site, by } => {
                (by, self.spend_on(by, Operation::Reinstate(site.clone())))
            }
            AllianceEvent::NodeChangeOrdered { change, by } => {
                let revoked = match *change {
                    NodeChange { add: None, remove: Some(node) } => Some(node),
                    _ => None,
                };
                let revoked = revoked.filter(|&node| self.spend_on(by, Operation::RevokeNode(node)));
                self.revoking.extend(revoked.map(|node| (node, by.clone())));
                (by, revoked.is_some() || self.spend_on(by, Operation::ChangeNodes(change.clone())))
            }
            AllianceEvent::NodeRevoked { node, by } => {
                self.just_revoked_by = Some(by.clone());
                (
                    by,
                    self.revoking.remove(&(*node, by.clone()))
                        || self.spend_on(by, Operation::RevokeNode(*node)),
                )
            }
            AllianceEvent::NodeChangeCancelled { by } => {
                let cancels = |act: &Act| matches!(act, Act::Operate(Operation::CancelChange(_)));
                (by, just_revoked_by.as_ref() == Some(by) || self.spend(by, cancels))
            }
            AllianceEvent::NodeMoveOrdered { node, url, by } => {
                (by, self.spend_on(by, Operation::MoveNode { node: *node, url: url.clone() }))
            }
            AllianceEvent::NodeDestroyed { node, by } => {
                (by, self.spend_on(by, Operation::ConfirmDestroyed(*node)))
            }
            AllianceEvent::BackedUp { by } => (by, self.spend_on(by, Operation::NoteBackup)),
            AllianceEvent::KeyRotated { rotation, by } => {
                (by, self.spend_on(by, Operation::RotateKey(rotation.clone())))
            }
            AllianceEvent::StillRevoked { .. } => {
                return (self.rounds_ended_at != Some(at)).then(|| "an operator".into());
            }
            AllianceEvent::NodesChanged { .. }
            | AllianceEvent::RevokedInKit { .. }
            | AllianceEvent::NodeMoved { .. }
            | AllianceEvent::ClusterRestored
            | AllianceEvent::RestoredClusterFormed
            | AllianceEvent::Founded { .. }
            | AllianceEvent::Migrated { .. }
            | AllianceEvent::Upgraded { .. }
            | AllianceEvent::Checkpoint { .. } => return None,
        };
        (!is_ordered).then(|| by.to_string())
    }

    /// The same for a line about a study.
    #[deny(clippy::wildcard_enum_match_arm)]
    fn unordered_in(&mut self, study: &Name, event: &Event, at: Time) -> Option<String> {
        let steer = |act| Operation::Steer { study: study.clone(), act };
        let steering = self.open.as_ref().and_then(|open| {
            let Act::Operate(Operation::Steer { study: named, act }) = &open.act else { return None };
            (named == study).then(|| (open.by.clone(), act.clone()))
        });
        let (by, is_ordered) = match event {
            Event::StudyStarted { digest, settings, by, .. } => (
                by,
                self.spend(by, |act| {
                    *act == Act::StartStudy { charter: *digest, settings: settings.clone() }
                }),
            ),
            Event::Archived { before, by, .. } => {
                let covers = |act: &Act| matches!(act, Act::Archive { study: named, before: limit } if named == study && before <= limit);
                (by, self.spend(by, covers))
            }
            Event::Amended { settings, by } => {
                (by, self.spend_on(by, steer(Steering::Amend(settings.clone()))))
            }
            Event::Paused { at_version, by } => {
                (by, self.spend_on(by, steer(Steering::Pause { at_version: *at_version })))
            }
            Event::TeamsOrdered { by } => (by, self.spend_on(by, steer(Steering::FormTeams))),
            Event::KeptOnNodes { version, by } => {
                (by, self.spend_on(by, steer(Steering::KeepOnNodes { version: *version })))
            }
            Event::Resumed { by } => (by, self.spend_on(by, steer(Steering::Resume))),
            Event::DeletionAllowed { rule, by } => {
                (by, self.spend_on(by, steer(Steering::Retain(rule.clone()))))
            }
            Event::RevisionProposed { charter, by } => {
                (by, self.spend_on(by, steer(Steering::Revise(charter.clone()))))
            }
            Event::RestoreWaived { waiver, by } => {
                (by, self.spend_on(by, steer(Steering::WaiveRestore(waiver.clone()))))
            }
            // These two also abort the round under way, so their order stays open.
            Event::Stopped { by } => {
                (by, matches!(&steering, Some((who, Steering::Stop | Steering::StopAfterRound)) if who == by))
            }
            Event::Restored { signature, by, .. } => (
                by,
                matches!(&steering, Some((who, Steering::Restore(signed))) if who == by && signed.signature == *signature),
            ),
            Event::MandateEnded { .. } => {
                self.mandate_ended = Some((study.clone(), at));
                return None;
            }
            Event::Aborted { round, reason: AbortReason::Operator } => {
                let aborts = |act: &Steering| {
                    matches!(act, Steering::Stop | Steering::Restore(_))
                        || *act == Steering::AbortRound { round: *round }
                };
                let is_ordered = self.rounds_ended_at == Some(at)
                    || self.mandate_ended == Some((study.clone(), at))
                    || steering.is_some_and(|(_, act)| aborts(&act));
                return (!is_ordered).then(|| "an operator".into());
            }
            Event::Aborted { .. }
            | Event::Convicted { .. }
            | Event::Approved { .. }
            | Event::Revised { .. }
            | Event::Invited { .. }
            | Event::TeamsFormed { .. }
            | Event::Deleted { .. }
            | Event::CohortFormed { .. }
            | Event::Withdrew { .. }
            | Event::Accepted { .. }
            | Event::Refused { .. }
            | Event::LeftOut { .. }
            | Event::Voided { .. }
            | Event::Sealed { .. }
            | Event::Confirmed { .. }
            | Event::Opened { .. }
            | Event::Saved { .. }
            | Event::Measured { .. }
            | Event::Recalibrated { .. }
            | Event::VersionsLost { .. }
            | Event::InquestOpened { .. }
            | Event::Answered { .. }
            | Event::Suspended { .. }
            | Event::Excused { .. }
            | Event::InquestClosed { .. }
            | Event::AggregatorBarred { .. }
            | Event::TargetReached { .. }
            | Event::Scored { .. }
            | Event::Voted { .. }
            | Event::PatienceRanOut { .. }
            | Event::StudyFinished { .. }
            | Event::Alliance(_) => return None,
        };
        (!is_ordered).then(|| by.to_string())
    }
}

/// The old orders are not kept, since the `migrated` line gives the log a new origin.
impl From<old::Authors> for Authors {
    fn from(
        old::Authors { has_gaps, revoked_operators, revoking, site_keys, digests, .. }: old::Authors,
    ) -> Self {
        Self { has_gaps, revoked_operators, revoking, site_keys, digests, ..Self::default() }
    }
}
