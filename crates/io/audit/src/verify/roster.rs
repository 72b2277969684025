//! Who may contribute, as of the line being read.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::{Membership, Name, PublicKey, Role, Signed, Time};
use wardround_legacy_0_5::audit::roster as old;
use wardround_protocol::Upload;

use super::flaw::{Flaw, ensure};

#[derive(Default)]
pub(super) struct Roster {
    sites: BTreeMap<Name, Membership>,
    /// The keys that were revoked or replaced, each with the `seq` of the line that says so.
    retired: BTreeMap<PublicKey, u64>,
    pub convicted: BTreeSet<Name>,
}

impl Roster {
    pub fn enrol(
        &mut self,
        site: Name,
        signed: &Signed<Membership>,
        root_key: &PublicKey,
        seq: u64,
    ) -> Result<(), Flaw> {
        let membership =
            signed.verify(root_key).ok().filter(|body| body.name == site && body.role == Role::Site);
        let membership = membership.ok_or(Flaw::ForgedMembership(site.clone()))?;
        ensure(!self.retired.contains_key(&membership.key), Flaw::RevokedKey(site.clone()))?;
        let replaced = self.sites.insert(site, membership.clone()).filter(|old| old.key != membership.key);
        self.retired.extend(replaced.map(|old| (old.key, seq)));
        Ok(())
    }

    pub fn revoke(&mut self, site: &Name, key: Option<PublicKey>, seq: u64) {
        for key in self.sites.remove(site).map(|membership| membership.key).into_iter().chain(key) {
            self.retired.entry(key).or_insert(seq);
        }
    }

    /// Whether the key was still in use at line `seq`, and has been revoked or replaced since.
    pub fn was_retired_since(&self, key: &PublicKey, seq: u64) -> bool {
        self.retired.get(key).is_some_and(|&retired| retired > seq)
    }

    pub fn key_of(&self, site: &Name) -> Option<PublicKey> {
        self.sites.get(site).map(|membership| membership.key)
    }

    pub fn is_innocent(&self, site: &Name) -> Result<(), Flaw> {
        ensure(!self.convicted.contains(site), Flaw::StillConvicted(site.clone()))
    }

    pub fn is_in_good_standing(&self, site: &Name, at: Time) -> bool {
        let is_valid = |it: &Membership| !self.retired.contains_key(&it.key) && at <= it.not_after;
        self.sites.get(site).is_some_and(is_valid) && !self.convicted.contains(site)
    }

    /// Checks that the upload is signed by a site in good standing.
    pub fn authorize(&self, upload: &Signed<Upload>, at: Time) -> Result<(), Flaw> {
        let site = &upload.body.site;
        let membership =
            self.sites.get(site).filter(|membership| !self.retired.contains_key(&membership.key));
        let membership = membership.ok_or(Flaw::NotEnrolled(site.clone()))?;
        self.is_innocent(site)?;
        ensure(at <= membership.not_after, Flaw::MembershipEnded(site.clone()))?;
        ensure(upload.verify(&membership.key).is_ok(), Flaw::ForgedUpload(site.clone()))
    }
}

impl From<old::Roster> for Roster {
    fn from(old::Roster { sites, retired, convicted }: old::Roster) -> Self {
        Self { sites, retired, convicted }
    }
}
