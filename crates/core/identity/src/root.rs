//! The alliance's root key, and the memberships and kits that it issues.

use std::path::Path;
use std::time::Duration;

use crate::cluster::ClusterFile;
use crate::files::{Folder, IDENTITY_KEY, ROOT_KEY};
use crate::{
    Anchor, Certificate, ClusterKey, EncryptedKeys, FIRST_EPOCH, Keyring, Kit, KitError, Membership, Name,
    NodeAddress, PublicKey, Role, Rotation, RoundTrip, Signed, SigningKey, Statement, Time,
};

/// The alliance's offline key, with what it hands out in kits. No coordinator ever holds it.
#[derive(Debug, Clone)]
pub struct Root {
    key: SigningKey,
    /// The first cluster key. Later ones derive from the root key, so a copy of the root's folder never lacks one.
    pub cluster: ClusterKey,
    /// Certifies the key of the last rotation.
    newest_key: Option<Signed<Membership>>,
    pub nodes: Vec<NodeAddress>,
    pub round_trip: RoundTrip,
}

/// The terms on which a party is admitted.
#[derive(Debug, Clone)]
pub struct Terms {
    pub region: Option<Name>,
    /// When the membership ends.
    pub not_after: Time,
    /// The lifetime of the first certificate.
    pub certificate_lifetime: Duration,
}

impl Default for Terms {
    /// A member for a year, with a certificate for a day.
    fn default() -> Self {
        Self {
            region: None,
            not_after: Time::now() + 365 * DAY,
            certificate_lifetime: Certificate::USUAL_LIFETIME,
        }
    }
}

impl Root {
    /// A new alliance in memory, whose cluster key is good for ten years.
    pub fn generate(nodes: Vec<NodeAddress>) -> Self {
        let (key, cluster_key) = (SigningKey::generate(), SigningKey::generate());
        let membership = key.sign(cluster_membership(FIRST_EPOCH, &cluster_key));
        Self {
            key,
            cluster: ClusterKey { key: cluster_key, membership },
            newest_key: None,
            nodes,
            round_trip: RoundTrip::default(),
        }
    }

    /// A new alliance, saved in `dir`.
    pub fn create(dir: impl AsRef<Path>, nodes: Vec<NodeAddress>) -> Result<Self, KitError> {
        let root = Self::generate(nodes);
        root.save(dir)?;
        Ok(root)
    }

    pub fn load(dir: impl AsRef<Path>) -> Result<Self, KitError> {
        let folder = Folder::at(dir.as_ref());
        let key = folder.read_key(ROOT_KEY)?;
        let ClusterFile { nodes, round_trip, .. } = ClusterFile::load(folder)?;
        Ok(Self {
            cluster: ClusterKey::load(folder, &key.public())?,
            newest_key: ClusterKey::load_newest(folder, &key.public())?,
            nodes,
            round_trip,
            key,
        })
    }

    /// Refuses a folder that holds another root.
    pub fn save(&self, dir: impl AsRef<Path>) -> Result<(), KitError> {
        let folder = Folder::at(dir.as_ref());
        let folder = if folder.has(ROOT_KEY) { folder } else { folder.kept_by_the_writer() };
        folder.claim_with_key(ROOT_KEY, &self.key, IDENTITY_KEY)?;
        self.cluster.save(folder)?;
        if let Some(newest) = &self.newest_key {
            ClusterKey::save_newest(newest, folder)?;
        }
        ClusterFile::save(&self.nodes, self.round_trip, folder)
    }

    pub fn public(&self) -> PublicKey {
        self.key.public()
    }

    pub fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        self.key.sign(statement)
    }

    pub fn admit(&self, name: Name, role: Role, key: PublicKey, terms: &Terms) -> Signed<Membership> {
        self.sign(Membership { name, role, key, region: terms.region.clone(), not_after: terms.not_after })
    }

    /// The certificate ends early if the membership does.
    ///
    /// After a rotation the new cluster key issues it, so that the member never trusts an older one. But not a node's:
    /// if the cluster had not changed over yet, its sites would learn of the new key there, and refuse all other nodes.
    pub fn issue(&self, member: &Signed<Membership>, now: Time, lifetime: Duration) -> Certificate {
        match self.newest_key.as_ref().filter(|_| !matches!(member.body.role, Role::Node { .. })) {
            Some(newest) => {
                Certificate::issue(&self.later_key(self.epoch()), Some(newest), member, now, lifetime)
            }
            None => Certificate::issue(&self.key, None, member, now, lifetime),
        }
    }

    /// Makes the next cluster key, for these nodes alone. Save the root afterwards, so that later kits have it.
    pub fn rotate(&mut self, nodes: impl IntoIterator<Item = u64>, anchor: Anchor) -> Signed<Rotation> {
        let epoch = self.epoch() + 1;
        let membership = self.sign(cluster_membership(epoch, &self.later_key(epoch)));
        self.newest_key = Some(membership.clone());
        self.rotation(membership, Some(anchor), nodes)
    }

    /// A whole kit, private key included. A real hospital makes its own key instead: see [`crate::EnrolmentRequest`].
    pub fn kit(&self, name: Name, role: Role, terms: &Terms) -> Kit {
        let key = SigningKey::generate();
        let membership = self.admit(name, role, key.public(), terms);
        let certificate = self.issue(&membership, Time::now(), terms.certificate_lifetime);
        let mut kit = Kit::new(self.public(), key, certificate, self.nodes.clone()).expect("its parts match");
        kit.round_trip = self.round_trip;
        if let Role::Node { id } = role {
            let keyring = Keyring::new(id, self.cluster.clone(), self.rotation_key(id));
            if let Some(newest) = self.newest_key.clone() {
                keyring
                    .open(&self.rotation(newest, None, [id]), &self.public())
                    .expect("this root signed it");
            }
            kit.cluster = Some(keyring);
        }
        kit
    }

    /// The kit of the node called `node-{id}`.
    pub fn node_kit(&self, id: u64, terms: &Terms) -> Kit {
        self.kit(format!("node-{id}").parse().expect("a valid name"), Role::Node { id }, terms)
    }

    fn epoch(&self) -> u32 {
        self.newest_key.as_ref().and_then(|newest| newest.body.role.epoch()).unwrap_or(FIRST_EPOCH)
    }

    fn rotation(
        &self,
        membership: Signed<Membership>,
        anchor: Option<Anchor>,
        nodes: impl IntoIterator<Item = u64>,
    ) -> Signed<Rotation> {
        let keys: Vec<_> = (FIRST_EPOCH + 1..=self.epoch()).map(|later| self.later_key(later)).collect();
        let copy = |id| EncryptedKeys::new(id, &keys, &membership.body, &self.rotation_key(id));
        let copies = nodes.into_iter().map(copy).collect();
        self.sign(Rotation { membership, anchor, copies })
    }

    fn later_key(&self, epoch: u32) -> SigningKey {
        self.key.derive("wardround cluster key v1", &epoch)
    }

    /// Derived from the id, so that the root needs no record of the kits that it has issued.
    fn rotation_key(&self, node: u64) -> SigningKey {
        self.key.derive("wardround rotation key v1", &node)
    }
}

fn cluster_membership(epoch: u32, key: &SigningKey) -> Membership {
    Membership {
        name: "cluster".parse().expect("a valid name"),
        role: Role::Cluster { epoch },
        key: key.public(),
        region: None,
        not_after: Time::now() + 3650 * DAY,
    }
}

const DAY: Duration = Duration::from_secs(24 * 3600);
