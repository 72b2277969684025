use std::path::Path;
use std::time::Duration;

use crate::files::Folder;
use crate::{
    Certificate, ClusterKey, Kit, KitError, Membership, Name, NodeAddress, PublicKey, Role, Signed,
    SigningKey, Statement, Time,
};

/// The alliance's offline key, with what it hands out in kits. No coordinator ever holds it.
#[derive(Debug, Clone)]
pub struct Root {
    key: SigningKey,
    pub cluster: ClusterKey,
    pub nodes: Vec<NodeAddress>,
}

/// The terms on which a party is admitted.
#[derive(Debug, Clone)]
pub struct Terms {
    pub region: Option<Name>,
    /// When the membership ends.
    pub not_after: Time,
    /// Of the first certificate.
    pub certificate_lifetime: Duration,
}

impl Default for Terms {
    /// A member for a year, with a certificate for a day.
    fn default() -> Self {
        Self { region: None, not_after: Time::now() + 365 * DAY, certificate_lifetime: DAY }
    }
}

impl Root {
    /// A new alliance in memory, whose cluster key is good for ten years.
    pub fn generate(nodes: Vec<NodeAddress>) -> Self {
        let (key, cluster_key) = (SigningKey::generate(), SigningKey::generate());
        let membership = key.sign(Membership {
            name: "cluster".parse().expect("a valid name"),
            role: Role::Cluster,
            key: cluster_key.public(),
            region: None,
            not_after: Time::now() + 3650 * DAY,
        });
        Self { key, cluster: ClusterKey { key: cluster_key, membership }, nodes }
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
        Ok(Self {
            cluster: ClusterKey::load(folder, &key.public())?,
            nodes: NodeAddress::load_all(folder)?,
            key,
        })
    }

    /// Refuses a folder that holds another root.
    pub fn save(&self, dir: impl AsRef<Path>) -> Result<(), KitError> {
        let folder = Folder::at(dir.as_ref());
        folder.write_key(ROOT_KEY, &self.key)?;
        self.cluster.save(folder)?;
        NodeAddress::save_all(&self.nodes, folder)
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
    pub fn issue(&self, member: &Signed<Membership>, now: Time, lifetime: Duration) -> Certificate {
        Certificate::issue(&self.key, None, member, now, lifetime)
    }

    /// A whole kit, private key included. A real hospital makes its own key instead: see [`crate::EnrolmentRequest`].
    pub fn kit(&self, name: Name, role: Role, terms: &Terms) -> Kit {
        let key = SigningKey::generate();
        let membership = self.admit(name, role, key.public(), terms);
        let certificate = self.issue(&membership, Time::now(), terms.certificate_lifetime);
        let mut kit = Kit::new(self.public(), key, certificate, self.nodes.clone()).expect("its parts match");
        kit.cluster = matches!(role, Role::Node { .. }).then(|| self.cluster.clone());
        kit
    }

    /// The kit of the node called `node-{id}`.
    pub fn node_kit(&self, id: u64, terms: &Terms) -> Kit {
        self.kit(format!("node-{id}").parse().expect("a valid name"), Role::Node { id }, terms)
    }
}

const DAY: Duration = Duration::from_secs(24 * 3600);
const ROOT_KEY: &str = "root.key";
