//! A kit: the folder with one member's key and certificate, and the nodes' addresses.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::RwLock;

use crate::cluster::ClusterFile;
use crate::files::{Folder, IDENTITY_KEY, ROOT_KEY};
use crate::{
    BadCertificate, Certificate, Clock, ClusterKey, FIRST_EPOCH, FoundingTicket, Keyring, KitError,
    Membership, Name, NodeAddress, PublicKey, Role, Rotation, RoundTrip, Signed, SigningKey, Time,
};

/// One party's credentials and the cluster's addresses. Clones share the certificate and the newest cluster key, so a
/// renewal or a rotation reaches them all.
#[derive(Debug, Clone)]
pub struct Kit {
    pub root: PublicKey,
    pub key: SigningKey,
    pub nodes: Vec<NodeAddress>,
    pub round_trip: RoundTrip,
    /// The cluster keys, which only nodes have.
    pub cluster: Option<Keyring>,
    /// The time by which this party issues and judges certificates.
    pub clock: Clock,
    certificate: Arc<RwLock<Certificate>>,
    /// The newest cluster key that this party has heard of, unless that is the first. It trusts no older one.
    newest_key: Arc<RwLock<Option<Signed<Membership>>>>,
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
            round_trip: RoundTrip::default(),
            cluster: None,
            clock: Clock::default(),
            newest_key: Arc::new(RwLock::new(
                certificate.issuer().filter(|_| certificate.epoch() > FIRST_EPOCH).cloned(),
            )),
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
        let ClusterFile { pinned, round_trip, nodes } = ClusterFile::load(folder)?;
        let kit = Self::new(root, key, certificate, nodes).map_err(|_| {
            folder.damaged(CERTIFICATE, format!("it does not match {IDENTITY_KEY} and {ROOT}"))
        })?;
        ClusterKey::load_newest(folder, &root)?.iter().for_each(|newest| kit.hear_of(newest));
        let cluster = match kit.role() {
            Role::Node { id } => Some(Keyring::load(id, folder, &root)?),
            _ => None,
        };
        Ok(Self { cluster, pinned, round_trip, dir: Some(dir.as_ref().into()), ..kit })
    }

    /// Refuses a folder that holds another key.
    pub fn save(&self, dir: impl AsRef<Path>) -> Result<(), KitError> {
        self.write(Folder::at(dir.as_ref()))
    }

    /// Saves the kit without fsync. That is for thousands of throwaway kits, which need not outlast a power cut.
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

    /// The key epoch of the newest cluster key that this party has heard of.
    pub fn epoch(&self) -> u32 {
        epoch_of(&self.newest_key.read())
    }

    /// The cluster key of [`Self::epoch`], if this is a node and has it.
    pub fn cluster_key(&self) -> Option<ClusterKey> {
        let (keyring, newest) = (self.cluster.as_ref()?, self.newest_key.read().clone());
        keyring.key_for(newest.as_ref().unwrap_or(&keyring.first().membership))
    }

    /// Refuses a certificate from a cluster key that has been replaced, and learns of a new key from one that it issued.
    ///
    /// The caller has verified the certificate, and so the root's signature on its issuer.
    pub fn check_epoch(&self, certificate: &Certificate) -> Result<(), BadCertificate> {
        certificate.issuer().into_iter().for_each(|issuer| self.hear_of(issuer));
        let (found, newest) = (certificate.epoch(), self.epoch());
        if found < newest { Err(BadCertificate::Retired { found, newest }) } else { Ok(()) }
    }

    /// From now on trusts no cluster key older than the rotation's. A node also takes its copy of the new key, if
    /// there is one, and certifies itself with that.
    pub fn accept_rotation(&self, rotation: &Signed<Rotation>) -> Result<(), KitError> {
        let membership = &rotation.verify(&self.root).map_err(|_| KitError::ForeignRotation)?.membership;
        if let Some(keyring) = &self.cluster
            && keyring.open(rotation, &self.root) == Ok(true)
            && let Some(Err(error)) = self.folder().map(|folder| keyring.save_rotation(folder))
        {
            tracing::warn!(%error, "the new cluster key is kept in memory only");
        }
        self.hear_of(membership);
        self.renew_with_cluster_key(self.clock.now())
    }

    /// Whether the certificate should be renewed. It should from half its life on, which leaves the other half to ride
    /// out an outage, unless renewing would gain nothing. It should at once if the cluster key was rotated, or if a
    /// wrong clock dated it in the future.
    pub fn renewal_due(&self, now: Time) -> bool {
        let certificate = self.certificate();
        let is_half_over = now >= certificate.issued_at() + certificate.lifetime() / 2;
        let is_from_the_future = matches!(certificate.check_time(now), Err(BadCertificate::NotYetValid(_)));
        certificate.epoch() < self.epoch()
            || is_from_the_future
            || (certificate.can_be_extended() && is_half_over)
    }

    /// Uses `certificate` for new connections, and stores it in the folder that the kit was loaded from.
    ///
    /// A read-only folder is no error: the next start finds the old certificate, and renews that.
    pub fn renewed(&self, certificate: Certificate) -> Result<(), KitError> {
        let member = certificate.verify(&self.root).map_err(KitError::Unfit)?;
        if (member.key, &member.name, member.role) != (self.key.public(), &self.name(), self.role()) {
            return Err(KitError::NotOurs);
        }
        self.check_epoch(&certificate).map_err(KitError::Unfit)?;
        let pem = certificate.to_pem();
        *self.certificate.write() = certificate;
        if let Some(Err(error)) = self.folder().map(|folder| folder.write(CERTIFICATE, &pem)) {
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
        let Some(folder) = self.folder().filter(|_| !self.is_pinned()) else { return };
        let stored = ClusterFile::load(folder).and_then(|known| match update(&known.nodes) {
            nodes if nodes != known.nodes && NodeAddress::check_all(&nodes).is_ok() => {
                ClusterFile::save(&nodes, known.round_trip, folder)
            }
            _ => Ok(()),
        });
        if let Err(error) = stored {
            tracing::warn!(%error, "the nodes have changed; bring the kit's cluster.toml up to date by hand");
        }
    }

    pub fn founding_ticket(&self) -> Option<FoundingTicket> {
        FoundingTicket::find_in(self.dir.as_deref()?, self.clock.now())
    }

    /// Whether the cluster has told this node that it was removed. It must then never vote again, on any data folder.
    pub fn is_of_a_removed_node(&self) -> bool {
        self.folder().is_some_and(|folder| folder.has(REMOVED))
    }

    pub fn note_removal(&self) -> Result<(), KitError> {
        let text = "This node was removed from its cluster. Destroy this kit and the node's data.\n";
        self.folder().map_or(Ok(()), |folder| folder.write(REMOVED, text))
    }

    /// A node's note of how far the log has come. It outlives the node's data folder.
    pub fn milestone(&self) -> Result<Option<String>, KitError> {
        let dir = self.dir.as_deref().filter(|dir| dir.join(MILESTONE).is_file());
        dir.map(|dir| Folder::at(dir).read(MILESTONE, str::parse::<String>)).transpose()
    }

    /// Only the first note waits for the disk. A later one outlasts a power cut once [`Self::sync_milestone`] has returned.
    pub fn store_milestone(&self, text: &str) -> Result<(), KitError> {
        self.folder().map_or(Ok(()), |folder| folder.overwrite(MILESTONE, text))
    }

    /// Whether a kit that has no milestone could store its first.
    pub fn can_store_first_milestone(&self) -> bool {
        const PROBE: &str = "milestone.probe";
        self.folder().is_none_or(|folder| {
            !folder.has(MILESTONE) && folder.write(PROBE, "\n").and_then(|()| folder.remove(PROBE)).is_ok()
        })
    }

    pub fn sync_milestone(&self) -> Result<(), KitError> {
        self.folder().map_or(Ok(()), |folder| folder.sync(MILESTONE))
    }

    /// A node's note of the members that are shut out. It too outlives the data folder.
    pub fn revocations(&self) -> Result<Option<String>, KitError> {
        let dir = self.dir.as_deref().filter(|dir| dir.join(REVOKED).is_file());
        dir.map(|dir| Folder::at(dir).read(REVOKED, str::parse::<String>)).transpose()
    }

    pub fn store_revocations(&self, text: &str) -> Result<(), KitError> {
        self.folder().map_or(Ok(()), |folder| folder.write(REVOKED, text))
    }

    /// A node renews its own certificate, for the same lifetime, so that a cluster can start after any outage.
    pub fn renew_with_cluster_key(&self, now: Time) -> Result<(), KitError> {
        let (Some(cluster), true) = (self.cluster_key(), self.renewal_due(now)) else { return Ok(()) };
        let old = self.certificate();
        // A certificate that the end of the membership has cut short does not tell what the lifetime should be.
        let lifetime = if old.can_be_extended() { old.lifetime() } else { Certificate::USUAL_LIFETIME };
        self.renewed(cluster.issue(old.membership(), now, lifetime))
    }

    /// `membership` is one that the root has signed for a cluster key.
    fn hear_of(&self, membership: &Signed<Membership>) {
        let epoch = membership.body.role.epoch().unwrap_or_default();
        {
            let mut newest = self.newest_key.write();
            if epoch <= epoch_of(&newest) {
                return;
            }
            *newest = Some(membership.clone());
        }
        let Some(folder) = self.folder() else { return };
        tracing::info!("the cluster key is now of key epoch {epoch}; no node with an older one is trusted");
        if let Err(error) = ClusterKey::save_newest(membership, folder) {
            tracing::warn!(%error, "after a restart, this kit will trust the old cluster key until it meets the new");
        }
    }

    fn folder(&self) -> Option<Folder<'_>> {
        self.dir.as_deref().map(Folder::at)
    }

    fn write(&self, folder: Folder) -> Result<(), KitError> {
        self.write_credentials(folder)?;
        ClusterFile::save(&self.nodes, self.round_trip, folder)
    }

    /// Writes all but the addresses.
    pub(crate) fn write_credentials(&self, folder: Folder) -> Result<(), KitError> {
        folder.claim_with_key(IDENTITY_KEY, &self.key, ROOT_KEY)?;
        folder.write(ROOT, &format!("{}\n", self.root))?;
        if let Some(keyring) = &self.cluster {
            keyring.save(folder)?;
        }
        if let Some(newest) = &*self.newest_key.read() {
            ClusterKey::save_newest(newest, folder)?;
        }
        folder.write(CERTIFICATE, &self.certificate().to_pem())
    }
}

fn epoch_of(newest_key: &Option<Signed<Membership>>) -> u32 {
    newest_key.as_ref().and_then(|newest| newest.body.role.epoch()).unwrap_or(FIRST_EPOCH)
}

pub(crate) const CERTIFICATE: &str = "certificate.pem";
pub(crate) const ROOT: &str = "root.pub";
const REMOVED: &str = "removed.txt";
const MILESTONE: &str = "milestone.json";
const REVOKED: &str = "revoked.json";
