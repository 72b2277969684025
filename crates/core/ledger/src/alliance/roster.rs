//! Who may take part.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_identity::{Membership, Name, PublicKey, Role, Signed, Time};
use wardround_protocol::{AllianceEvent, Conviction, Event, Refusal, RevokedInKit, Standing};

use crate::alliance::audit::Audit;
use crate::{KitRevocation, NodeId, Rejection};

/// A site is its name: however many certificates it holds, it is enrolled, invited and counted once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Roster {
    sites: BTreeMap<Name, Enrolment>,
    /// Sites only. A hospital chooses its own name, so a name alone must not speak for a member of another role.
    revoked: BTreeSet<Name>,
    revoked_staff: BTreeSet<(Role, Name)>,
    revoked_nodes: BTreeSet<NodeId>,
    /// The convicted sites. They are listed by name, so that a new key is no way back.
    convicted: BTreeSet<Name>,
    /// Every key ever enrolled, so that one that was replaced or revoked never returns.
    keys: BTreeSet<PublicKey>,
    /// Each with the node whose kit listed it first.
    in_kits: BTreeMap<KitRevocation, NodeId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Enrolment {
    /// Counts from 0 in the order of first enrolment, for compact sets of sites.
    pub number: u32,
    pub membership: Signed<Membership>,
}

/// The members that are shut out, in a form that still names them in the roster of an earlier backup.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Revocations {
    /// The keys of sites that were revoked or replaced.
    pub site_keys: BTreeSet<PublicKey>,
    pub convicted_keys: BTreeSet<PublicKey>,
    pub staff: BTreeSet<(Role, Name)>,
    pub nodes: BTreeSet<NodeId>,
}

impl Roster {
    /// Whether the holder of a root-signed membership is in good standing.
    pub fn check(&self, member: &Membership, now: Time) -> Result<(), Refusal> {
        if let Some((listed, refusal)) = KitRevocation::of(member)
            && self.in_kits.contains_key(&listed)
            && !self.has_revoked(&listed)
        {
            return Err(refusal);
        }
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

    pub(crate) fn has_revoked_lead(&self, lead: &Name) -> bool {
        self.revoked_staff.contains(&(Role::Lead, lead.clone()))
    }

    pub fn convicted(&self) -> &BTreeSet<Name> {
        &self.convicted
    }

    pub fn revoked_nodes(&self) -> &BTreeSet<NodeId> {
        &self.revoked_nodes
    }

    pub fn revocations(&self) -> Revocations {
        let key_of = |name| self.sites.get(name).map(|site| site.membership.body.key);
        let in_use = self.sites.keys().filter(|name| !self.revoked.contains(*name)).filter_map(key_of);
        Revocations {
            site_keys: &self.keys - &in_use.collect(),
            convicted_keys: self.convicted.iter().filter_map(key_of).collect(),
            staff: self.revoked_staff.clone(),
            nodes: self.revoked_nodes.clone(),
        }
    }

    /// Whether the log has yet to take this entry of that node's kit.
    pub fn lacks(&self, node: NodeId, listed: &KitRevocation) -> bool {
        !self.revoked_nodes.contains(&node) && !self.in_kits.contains_key(listed) && !self.has_revoked(listed)
    }

    /// The entries of kits that an operator could repeat as a revocation. `nodes` are the cluster's.
    pub fn revoked_in_kits(&self, nodes: &BTreeSet<NodeId>) -> Vec<RevokedInKit> {
        let open = self.in_kits.iter().filter(|(listed, _)| !self.has_revoked(listed));
        let open =
            open.filter(|(listed, _)| !matches!(listed, KitRevocation::Node(id) if !nodes.contains(id)));
        let describe = |(listed, &node)| {
            let (role, name) = self.whom(listed);
            Some(RevokedInKit { node, role, name: name? })
        };
        open.filter_map(describe).collect()
    }

    /// A command that changes [`Self::revocations`] changes one of these numbers, which take no time to get.
    pub fn revocation_counts(&self) -> [usize; 5] {
        let replaced_keys = self.keys.len().saturating_sub(self.sites.len());
        [
            replaced_keys,
            self.revoked.len(),
            self.convicted.len(),
            self.revoked_staff.len(),
            self.revoked_nodes.len(),
        ]
    }

    pub fn get(&self, site: &Name) -> Option<&Enrolment> {
        self.sites.get(site)
    }

    /// Every site that was ever enrolled.
    pub fn sites(&self) -> impl Iterator<Item = (&Name, &Enrolment)> {
        self.sites.iter()
    }

    /// The sites that are not revoked, convicted or expired.
    pub fn in_good_standing(&self, now: Time) -> impl Iterator<Item = (&Name, &Enrolment)> {
        self.sites.iter().filter(move |(name, site)| self.standing(name, site, now).refusal().is_none())
    }

    /// Every site, with the part of its standing that holds in all studies.
    pub(crate) fn standings(&self, now: Time) -> impl Iterator<Item = (&Name, &Enrolment, Standing)> {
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
    pub(crate) fn enrol(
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
            let is_revoked_in_a_kit = self.in_kits.contains_key(&KitRevocation::SiteKey(member.key));
            if is_revoked_in_a_kit || self.keys.contains(&member.key) && !self.is_current(member) {
                return Err(Rejection::KeyUsedBefore(name()));
            }
        }
        for membership in memberships {
            self.enrol_one(membership, by, audit);
        }
        Ok(())
    }

    pub(crate) fn revoke(&mut self, site: Name, by: &Name, audit: &mut Audit) -> Result<(), Rejection> {
        let key =
            self.sites.get(&site).ok_or_else(|| Rejection::UnknownSite(site.clone()))?.membership.body.key;
        if self.revoked.insert(site.clone()) {
            audit.record(AllianceEvent::Revoked { site, key: Some(key), by: by.clone() });
        }
        Ok(())
    }

    /// The roster does not list the staff, since the root's membership is all that they need. So any name is taken.
    pub(crate) fn revoke_staff(
        &mut self,
        role: Role,
        name: Name,
        by: &Name,
        audit: &mut Audit,
    ) -> Result<(), Rejection> {
        match role {
            Role::Operator if name == *by => return Err(Rejection::OwnKit),
            Role::Operator | Role::Auditor | Role::Reader | Role::Lead => {}
            _ => return Err(Rejection::NotStaff),
        }
        if self.revoked_staff.insert((role, name.clone())) {
            audit.record(AllianceEvent::StaffRevoked { role, name, by: by.clone() });
        }
        Ok(())
    }

    /// Revokes those who were shut out after this roster was backed up, and returns them. A conviction becomes a
    /// revocation, since its proof is lost.
    pub(crate) fn revoke_again(&mut self, later: &Revocations, audit: &mut Audit) -> Vec<(Role, Name)> {
        let mut revoked = Vec::new();
        for (name, site) in &self.sites {
            let key = site.membership.body.key;
            let is_convicted_since = later.convicted_keys.contains(&key) && !self.convicted.contains(name);
            if (later.site_keys.contains(&key) || is_convicted_since) && self.revoked.insert(name.clone()) {
                revoked.push((Role::Site, name.clone()));
            }
        }
        // Some of these keys were enrolled only after the backup, and the operator will repeat those enrolments.
        self.keys.extend(later.site_keys.iter().chain(&later.convicted_keys));
        revoked.extend(later.staff.iter().filter(|&it| self.revoked_staff.insert(it.clone())).cloned());
        for &id in later.nodes.iter().filter(|&&id| self.revoked_nodes.insert(id)) {
            revoked.push((Role::Node { id }, name_of_node(id)));
        }
        for (role, name) in revoked.iter().cloned() {
            audit.record(AllianceEvent::StillRevoked { role, name });
        }
        revoked
    }

    pub(crate) fn note_kit(&mut self, node: NodeId, members: Vec<KitRevocation>, audit: &mut Audit) {
        for listed in members {
            if self.lacks(node, &listed) {
                let (role, name) = self.whom(&listed);
                let key = if let KitRevocation::SiteKey(key) = listed { Some(key) } else { None };
                audit.record(AllianceEvent::RevokedInKit { node, role, name, key });
                self.in_kits.insert(listed, node);
            }
        }
    }

    pub(crate) fn revoke_node(&mut self, node: NodeId, by: &Name, audit: &mut Audit) {
        self.in_kits.retain(|_, listed_by| *listed_by != node);
        if self.revoked_nodes.insert(node) {
            audit.record(AllianceEvent::NodeRevoked { node, by: by.clone() });
        }
    }

    /// The caller has made sure that [`Conviction::is_proved`], or the audit log will not verify.
    pub(crate) fn convict(&mut self, conviction: Conviction, audit: &mut Audit) {
        let site = conviction.membership.body.name.clone();
        if self.convicted.insert(site.clone()) {
            audit.record(Event::Convicted { site, conviction });
        }
    }

    /// Whether the site was convicted.
    pub(crate) fn pardon(&mut self, site: &Name) -> bool {
        self.convicted.remove(site)
    }

    /// Whether the site can still speak with this key, for all that the log can tell without a clock.
    pub(crate) fn still_has(&self, member: &Membership) -> bool {
        self.is_current(member) && !self.convicted.contains(&member.name)
    }

    /// Whether an operator or a restore has shut this member out.
    fn has_revoked(&self, listed: &KitRevocation) -> bool {
        match listed {
            KitRevocation::SiteKey(key) => {
                self.keys.contains(key) && self.site_with(key).is_none_or(|site| self.revoked.contains(site))
            }
            KitRevocation::Staff(role, name) => self.revoked_staff.contains(&(*role, name.clone())),
            KitRevocation::Node(id) => self.revoked_nodes.contains(id),
        }
    }

    /// A key that no enrolled site has now has no name.
    fn whom(&self, listed: &KitRevocation) -> (Role, Option<Name>) {
        match listed {
            KitRevocation::SiteKey(key) => (Role::Site, self.site_with(key).cloned()),
            KitRevocation::Staff(role, name) => (*role, Some(name.clone())),
            &KitRevocation::Node(id) => (Role::Node { id }, Some(name_of_node(id))),
        }
    }

    fn site_with(&self, key: &PublicKey) -> Option<&Name> {
        self.sites.iter().find(|(_, site)| site.membership.body.key == *key).map(|(name, _)| name)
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

/// The roster of an earlier release.
pub struct ImportedRoster {
    /// The sites' present memberships, in the order of first enrolment. A set of sites names them by their places here.
    pub sites: Vec<Signed<Membership>>,
    /// Every key that was ever enrolled.
    pub keys: BTreeSet<PublicKey>,
    pub revoked_sites: BTreeSet<Name>,
    pub convicted_sites: BTreeSet<Name>,
    pub revoked_staff: BTreeSet<(Role, Name)>,
    pub revoked_nodes: BTreeSet<u64>,
}

impl From<ImportedRoster> for Roster {
    fn from(old: ImportedRoster) -> Self {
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
            in_kits: BTreeMap::new(),
        }
    }
}

fn name_of_node(id: NodeId) -> Name {
    format!("node-{id}").parse().expect("it is a valid name")
}
