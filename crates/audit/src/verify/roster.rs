//! Who may contribute, as of the line being read.

use std::collections::{BTreeMap, BTreeSet};

use wardround_identity::{Membership, Name, PublicKey, Role, Signed, Time};
use wardround_protocol::Upload;

use super::flaw::{Flaw, ensure};

#[derive(Default)]
pub(super) struct Roster {
    sites: BTreeMap<Name, Membership>,
    revoked: BTreeSet<PublicKey>,
    pub convicted: BTreeSet<Name>,
}

impl Roster {
    pub fn enrol(
        &mut self,
        site: Name,
        signed: &Signed<Membership>,
        root_key: &PublicKey,
    ) -> Result<(), Flaw> {
        let membership =
            signed.verify(root_key).ok().filter(|body| body.name == site && body.role == Role::Site);
        let membership = membership.ok_or(Flaw::ForgedMembership(site.clone()))?;
        ensure(!self.revoked.contains(&membership.key), Flaw::RevokedKey(site.clone()))?;
        self.sites.insert(site, membership.clone());
        Ok(())
    }

    pub fn revoke(&mut self, site: &Name, key: Option<PublicKey>) {
        self.revoked.extend(self.sites.remove(site).map(|membership| membership.key));
        self.revoked.extend(key);
    }

    pub fn key_of(&self, site: &Name) -> Option<PublicKey> {
        self.sites.get(site).map(|membership| membership.key)
    }

    pub fn is_innocent(&self, site: &Name) -> Result<(), Flaw> {
        ensure(!self.convicted.contains(site), Flaw::StillConvicted(site.clone()))
    }

    /// Checks that the upload is signed by a site in good standing.
    pub fn authorize(&self, upload: &Signed<Upload>, at: Time) -> Result<(), Flaw> {
        let site = &upload.body.site;
        let membership = self.sites.get(site).filter(|membership| !self.revoked.contains(&membership.key));
        let membership = membership.ok_or(Flaw::NotEnrolled(site.clone()))?;
        self.is_innocent(site)?;
        ensure(at <= membership.not_after, Flaw::MembershipEnded(site.clone()))?;
        ensure(upload.verify(&membership.key).is_ok(), Flaw::ForgedUpload(site.clone()))
    }
}
