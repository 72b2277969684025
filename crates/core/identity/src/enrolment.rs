//! How a hospital joins without its private key leaving it: a request goes out, and an admission comes back.
//! Neither holds a secret.

use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::cluster::{CLUSTER_FILE, ClusterFile};
use crate::files::{Folder, IDENTITY_KEY, ROOT_KEY};
use crate::kit::{CERTIFICATE, ROOT};
use crate::{
    BadSignature, Certificate, Kit, KitError, Membership, Name, NodeAddress, PublicKey, Role, Root,
    RoundTrip, Signed, SigningKey, Statement, Terms, Time,
};

/// Signed by the key that it names, so that nobody enrols another's key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EnrolmentRequest {
    pub name: Name,
    pub key: PublicKey,
}

/// What `enrol request` writes.
#[derive(Debug, Serialize, Deserialize)]
pub struct RequestFile {
    #[serde(flatten)]
    pub request: Signed<EnrolmentRequest>,
    /// The membership that is to be renewed, if the kit has one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub renews: Option<Signed<Membership>>,
}

/// All that a kit needs but the private key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    pub root: PublicKey,
    pub certificate: Certificate,
    pub nodes: Vec<NodeAddress>,
    #[serde(rename = "round_trip_ms")]
    pub round_trip: RoundTrip,
}

impl Statement for EnrolmentRequest {
    const DOMAIN: &'static str = "wardround enrolment request v1";
}

impl EnrolmentRequest {
    /// Makes an identity key in the future kit's folder, or uses the one there, as when a membership is extended.
    pub fn create(kit_dir: &Path, name: Name) -> Result<Signed<Self>, KitError> {
        let folder = Folder::at(kit_dir);
        let key =
            if folder.has(IDENTITY_KEY) { folder.read_key(IDENTITY_KEY)? } else { SigningKey::generate() };
        folder.claim_with_key(IDENTITY_KEY, &key, ROOT_KEY)?;
        Ok(key.sign(Self { name, key: key.public() }))
    }
}

impl Admission {
    /// Admits the requester as a site.
    pub fn grant(
        root: &Root,
        request: &Signed<EnrolmentRequest>,
        terms: &Terms,
    ) -> Result<Self, BadSignature> {
        let EnrolmentRequest { name, key } = request.verify(&request.body.key)?;
        Ok(Self::of_key(root, name.clone(), *key, terms))
    }

    /// Admits a site whose key the caller has checked, against its request or against an earlier membership.
    pub fn of_key(root: &Root, name: Name, key: PublicKey, terms: &Terms) -> Self {
        let membership = root.admit(name, Role::Site, key, terms);
        let certificate = root.issue(&membership, Time::now(), terms.certificate_lifetime);
        Self { root: root.public(), certificate, nodes: root.nodes.clone(), round_trip: root.round_trip }
    }

    /// Completes the kit in the folder where the request was made.
    ///
    /// A renewal leaves the kit's `cluster.toml` as it is, since the hospital or the cluster knows its addresses better
    /// than the offline root. Only a kit that is not pinned takes a load balancer's address in place of the nodes'.
    pub fn accept(self, kit_dir: &Path) -> Result<Kit, KitError> {
        let folder = Folder::at(kit_dir);
        let mut kit = Kit::new(self.root, folder.read_key(IDENTITY_KEY)?, self.certificate, self.nodes)?;
        kit.round_trip = self.round_trip;
        check_same_member(folder, &kit)?;
        let is_renewal = folder.has(CLUSTER_FILE) && folder.read(ROOT, str::parse).ok() == Some(kit.root);
        if is_renewal {
            kit.write_credentials(folder)?;
            let renewed = Kit::load(kit_dir)?;
            if kit.is_pinned() && !renewed.is_pinned() {
                ClusterFile::save(&kit.nodes, renewed.round_trip, folder)?;
            }
        } else {
            kit.save(kit_dir)?;
        }
        Kit::load(kit_dir)
    }
}

/// A kit's approvals, budgets and running agents are those of one member of one alliance.
fn check_same_member(folder: Folder, new: &Kit) -> Result<(), KitError> {
    let certificate = folder.read(CERTIFICATE, Certificate::from_pem).ok();
    let member = certificate.as_ref().map(|certificate| certificate.verify(&new.root));
    let is_other_alliance = match folder.read(ROOT, str::parse::<PublicKey>) {
        // A flipped bit in `root.pub` makes no other alliance, and accepting again mends it.
        Ok(root) => root != new.root && !matches!(member, Some(Ok(_))),
        Err(_) => matches!(member, Some(Err(_))),
    };
    match member {
        _ if is_other_alliance => Err(KitError::OtherAlliance),
        Some(Ok(member)) if (&member.name, member.role) != (&new.name(), new.role()) => {
            Err(KitError::OtherMember(member.name.clone()))
        }
        _ => Ok(()),
    }
}
