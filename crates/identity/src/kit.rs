use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;

use crate::files::Folder;
use crate::{
    Certificate, ClusterKey, KitError, Membership, Name, NodeAddress, PublicKey, Role, Signed, SigningKey,
    Time,
};

/// One party's credentials and the cluster's addresses. Clones share the certificate, so a renewal reaches them all.
#[derive(Debug, Clone)]
pub struct Kit {
    pub root: PublicKey,
    pub key: SigningKey,
    pub nodes: Vec<NodeAddress>,
    /// Only nodes hold it.
    pub cluster: Option<ClusterKey>,
    certificate: Arc<RwLock<Certificate>>,
    dir: Option<PathBuf>,
    pinned: bool,
}

impl Kit {
    /// A kit in memory. The certificate may have expired.
    pub fn new(
        root: PublicKey,
        key: SigningKey,
        certificate: Certificate,
        nodes: Vec<NodeAddress>,
    ) -> Result<Self, KitError> {
        if certificate.verify(&root).map_err(KitError::Unfit)?.key != key.public() {
            return Err(KitError::NotOurs);
        }
        Ok(Self {
            root,
            key,
            nodes,
            cluster: None,
            certificate: Arc::new(RwLock::new(certificate)),
            dir: None,
            pinned: false,
        })
    }

    pub fn load(dir: impl AsRef<Path>) -> Result<Self, KitError> {
        let folder = Folder::at(dir.as_ref());
        let key = folder.read_key(IDENTITY_KEY)?;
        let certificate = folder.read(CERTIFICATE, Certificate::from_pem)?;
        let root = folder.read(ROOT, str::parse)?;
        let kit = Self::new(root, key, certificate, NodeAddress::load_all(folder)?).map_err(|_| {
            folder.damaged(CERTIFICATE, format!("it does not match {IDENTITY_KEY} and {ROOT}"))
        })?;
        let is_node = matches!(kit.role(), Role::Node { .. });
        let cluster = is_node.then(|| ClusterKey::load(folder, &root)).transpose()?;
        Ok(Self { cluster, pinned: NodeAddress::are_pinned(folder)?, dir: Some(dir.as_ref().into()), ..kit })
    }

    /// Refuses a folder that holds another key.
    pub fn save(&self, dir: impl AsRef<Path>) -> Result<(), KitError> {
        self.write(Folder::at(dir.as_ref()))
    }

    /// For thousands of throwaway kits, which need not outlast a power cut.
    pub fn save_unsynced(&self, dir: impl AsRef<Path>) -> Result<(), KitError> {
        self.write(Folder::at(dir.as_ref()).unsynced())
    }

    pub fn certificate(&self) -> Certificate {
        self.certificate.read().clone()
    }

    pub fn membership(&self) -> Signed<Membership> {
        self.certificate().membership().clone()
    }

    pub fn name(&self) -> Name {
        self.certificate().membership().body.name.clone()
    }

    pub fn role(&self) -> Role {
        self.certificate().membership().body.role
    }

    /// From half-life on, which leaves the other half to ride out an outage; never once renewing would gain nothing.
    pub fn renewal_due(&self, now: Time) -> bool {
        let certificate = self.certificate();
        certificate.can_be_extended() && now >= certificate.issued_at() + certificate.lifetime() / 2
    }

    /// Uses `certificate` for new connections, and stores it in the folder that the kit was loaded from.
    ///
    /// A read-only folder is no error: the next start finds the old certificate, and renews that.
    pub fn renewed(&self, certificate: Certificate) -> Result<(), KitError> {
        let member = certificate.verify(&self.root).map_err(KitError::Unfit)?;
        if (member.key, &member.name, member.role) != (self.key.public(), &self.name(), self.role()) {
            return Err(KitError::NotOurs);
        }
        let pem = certificate.to_pem();
        *self.certificate.write() = certificate;
        if let Some(Err(error)) = self.dir.as_deref().map(|dir| Folder::at(dir).write(CERTIFICATE, &pem)) {
            tracing::info!(%error, "the renewed certificate is kept in memory only");
        }
        Ok(())
    }

    /// Whether the addresses stay as they are, whatever the cluster says. A single one may be a load balancer's.
    pub fn is_pinned(&self) -> bool {
        self.pinned || self.nodes.len() == 1
    }

    /// Changes the addresses in the folder that the kit was loaded from, for its next use. They need no trust.
    pub fn store_addresses(&self, update: impl FnOnce(&[NodeAddress]) -> Vec<NodeAddress>) {
        let Some(folder) = self.dir.as_deref().filter(|_| !self.is_pinned()).map(Folder::at) else { return };
        let stored = NodeAddress::load_all(folder).and_then(|known| match update(&known) {
            nodes if nodes != known && NodeAddress::check_all(&nodes).is_ok() => {
                NodeAddress::save_all(&nodes, folder)
            }
            _ => Ok(()),
        });
        if let Err(error) = stored {
            tracing::warn!(%error, "the nodes have changed; bring the kit's cluster.toml up to date by hand");
        }
    }

    /// A node renews its own certificate, for the same lifetime, so that a cluster can start after any outage.
    pub fn renew_with_cluster_key(&self, now: Time) -> Result<(), KitError> {
        let (Some(cluster), true) = (&self.cluster, self.renewal_due(now)) else { return Ok(()) };
        let old = self.certificate();
        self.renewed(cluster.issue(old.membership(), now, old.lifetime()))
    }

    fn write(&self, folder: Folder) -> Result<(), KitError> {
        folder.write_key(IDENTITY_KEY, &self.key)?;
        folder.write(ROOT, &format!("{}\n", self.root))?;
        NodeAddress::save_all(&self.nodes, folder)?;
        if let Some(cluster) = &self.cluster {
            cluster.save(folder)?;
        }
        folder.write(CERTIFICATE, &self.certificate().to_pem())
    }
}

pub(crate) const IDENTITY_KEY: &str = "identity.key";
const CERTIFICATE: &str = "certificate.pem";
const ROOT: &str = "root.pub";
