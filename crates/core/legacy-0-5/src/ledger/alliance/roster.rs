//! Who may take part.

use std::collections::{BTreeMap, BTreeSet};

use crate::protocol::{AllianceEvent, Conviction, Event, Refusal, Standing};
use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, Name, PublicKey, Role, Signed, Time};

use crate::ledger::alliance::audit::Audit;
use crate::ledger::format::import;
use crate::ledger::{NodeId, Rejection};

/// A site is its name: however many certificates it holds, it is enrolled, invited and counted once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    pub sites: BTreeMap<Name, Enrolment>,
    /// Sites only. A hospital chooses its own name, so a name alone must not speak for a member of another role.
    pub revoked: BTreeSet<Name>,
    pub revoked_staff: BTreeSet<(Role, Name)>,
    pub revoked_nodes: BTreeSet<NodeId>,
    /// The convicted sites. They are listed by name, so that a new key is no way back.
    pub convicted: BTreeSet<Name>,
    /// Every key ever enrolled, so that one that was replaced or revoked never returns.
    pub keys: BTreeSet<PublicKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrolment {
    /// Counts from 0 in the order of first enrolment, for compact sets of sites.
    pub number: u32,
    pub membership: Signed<Membership>,
}

impl Roster {
    /// Whether the holder of a root-signed membership is in good standing.
    pub fn check(&self, member: &Membership, now: Time) -> Result<(), Refusal> {
        match (member.role, self.sites.get(&member.name)) {
            (Role::Site, Some(site)) if site.membership.body.key == member.key => {
                self.authorize(&member.name, now).map(drop)
            }
            (Role::Site, _) if self.keys.contains(&member.key) => Err(Refusal::Revoked),
            // A revoked site's new key is among these, so that its agent waits to be enrolled.
            (Role::Site, _) => Err(Refusal::NotEnrolled),
            // A cluster key only issues certificates. As a caller, a stolen one could never be revoked.
            (Role::Cluster { .. }, _) => Err(Refusal::Forbidden),
            (Role::Node { id }, _) if self.revoked_nodes.contains(&id) => Err(Refusal::Revoked),
            (role, _) if self.revoked_staff.contains(&(role, member.name.clone())) => Err(Refusal::Revoked),
            _ if member.not_after < now => Err(Refusal::MembershipEnded),
            _ => Ok(()),
        }
    }

    /// The site's enrolment, if it is in good standing.
    pub fn authorize(&self, name: &Name, now: Time) -> Result<&Enrolment, Refusal> {
        let site = self.sites.get(name).ok_or(Refusal::NotEnrolled)?;
        self.standing(name, site, now).refusal().map_or(Ok(site), Err)
    }

    pub fn convicted(&self) -> &BTreeSet<Name> {
        &self.convicted
    }

    pub fn revoked_nodes(&self) -> &BTreeSet<NodeId> {
        &self.revoked_nodes
    }

    pub fn get(&self, site: &Name) -> Option<&Enrolment> {
        self.sites.get(site)
    }

    /// Every site that was ever enrolled.
    pub fn sites(&self) -> impl Iterator<Item = (&Name, &Enrolment)> {
        self.sites.iter()
    }

    /// Every site, with the part of its standing that holds in all studies.
    pub fn standings(&self, now: Time) -> impl Iterator<Item = (&Name, &Enrolment, Standing)> {
        self.sites.iter().map(move |(name, site)| (name, site, self.standing(name, site, now)))
    }

    fn standing(&self, name: &Name, site: &Enrolment, now: Time) -> Standing {
        if self.revoked.contains(name) {
            Standing::Revoked
        } else if self.convicted.contains(name) {
            Standing::Convicted
        } else if site.membership.body.not_after < now {
            Standing::Expired
        } else {
            Standing::Clear
        }
    }

    /// Enrols all of the sites or none. A known name with a new key replaces its old key.
    pub fn enrol(
        &mut self,
        memberships: Vec<Signed<Membership>>,
        root: &PublicKey,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        let (mut names, mut keys) = (BTreeSet::new(), BTreeSet::new());
        for membership in &memberships {
            let name = || membership.body.name.clone();
            let member = membership.verify(root).map_err(|_| Rejection::ForeignMembership(name()))?;
            if member.role != Role::Site {
                return Err(Rejection::NotASite(name()));
            }
            if !names.insert(&member.name) || !keys.insert(member.key) {
                return Err(Rejection::ListedTwice(name()));
            }
            if self.keys.contains(&member.key) && !self.is_current(member) {
                return Err(Rejection::KeyUsedBefore(name()));
            }
        }
        for membership in memberships {
            self.enrol_one(membership, by, audit);
        }
        Ok(())
    }

    pub fn revoke(&mut self, site: Name, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        let key =
            self.sites.get(&site).ok_or_else(|| Rejection::UnknownSite(site.clone()))?.membership.body.key;
        if self.revoked.insert(site.clone()) {
            audit.record(AllianceEvent::Revoked { site, key: Some(key), by: by.clone() });
        }
        Ok(())
    }

    /// The roster does not list the staff, since the root's membership is all that they need. So any name is taken.
    pub fn revoke_staff(
        &mut self,
        role: Role,
        name: Name,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        match role {
            Role::Operator if name == *by => return Err(Rejection::OwnKit),
            Role::Operator | Role::Auditor | Role::Reader => {}
            _ => return Err(Rejection::NotStaff),
        }
        if self.revoked_staff.insert((role, name.clone())) {
            audit.record(AllianceEvent::StaffRevoked { role, name, by: by.clone() });
        }
        Ok(())
    }

    pub fn revoke_node(&mut self, node: NodeId, by: &Name, audit: &mut Audit) {
        if self.revoked_nodes.insert(node) {
            audit.record(AllianceEvent::NodeRevoked { node, by: by.clone() });
        }
    }

    /// The caller has made sure that `Conviction::is_proved`, or the audit log will not verify.
    pub fn convict(&mut self, conviction: Conviction, audit: &mut Audit) {
        let site = conviction.membership.body.name.clone();
        if self.convicted.insert(site.clone()) {
            audit.record(Event::Convicted { site, conviction });
        }
    }

    /// Whether the site was convicted.
    pub fn pardon(&mut self, site: &Name) -> bool {
        self.convicted.remove(site)
    }

    /// Whether the site can still speak with this key, for all that the log can tell without a clock.
    pub fn still_has(&self, member: &Membership) -> bool {
        self.is_current(member) && !self.convicted.contains(&member.name)
    }

    fn is_current(&self, member: &Membership) -> bool {
        !self.revoked.contains(&member.name)
            && self.sites.get(&member.name).is_some_and(|site| site.membership.body.key == member.key)
    }

    fn enrol_one(&mut self, membership: Signed<Membership>, by: &Name, audit: &mut Audit) {
        let name = membership.body.name.clone();
        let before = self.sites.get(&name);
        if before.is_some_and(|site| site.membership == membership) {
            return;
        }
        let number = before.map_or(self.sites.len() as u32, |site| site.number);
        self.keys.insert(membership.body.key);
        self.revoked.remove(&name);
        audit.record(AllianceEvent::Enrolled {
            site: name.clone(),
            membership: membership.clone(),
            by: by.clone(),
        });
        self.sites.insert(name, Enrolment { number, membership });
    }
}

impl From<import::Roster> for Roster {
    fn from(old: import::Roster) -> Self {
        let sites = old.sites.into_iter().zip(0..);
        Self {
            sites: sites
                .map(|(membership, number)| (membership.body.name.clone(), Enrolment { number, membership }))
                .collect(),
            revoked: old.revoked_sites,
            revoked_staff: old.revoked_staff,
            revoked_nodes: old.revoked_nodes,
            convicted: old.convicted_sites,
            keys: old.keys,
        }
    }
}
