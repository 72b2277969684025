//! Replacing the cluster key, so that the kit of a node that was stolen or retired becomes useless.
//!
//! Each cluster key has a *key epoch*, which the root signs with it. The root encrypts a new key for each node that is
//! to have it, under a secret that only the root and that node know. So the result is public, and can travel through
//! the operator's machine and the replicated log. `journal/key-rotation.md` has the reasons.

use std::collections::BTreeSet;
use std::sync::Arc;

use aes_gcm::aead::Aead;
use aes_gcm::{Aes256Gcm, KeyInit};
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use wardround_merkle::Hash;
use zeroize::Zeroizing;

use crate::files::Folder;
use crate::{BadSignature, ClusterKey, KitError, Membership, PublicKey, Signed, SigningKey, Statement};

/// The root's word that there is a new cluster key, with that key encrypted for each node that may have it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rotation {
    /// Certifies the new key, and gives its key epoch.
    pub membership: Signed<Membership>,
    /// The log in which the key may change. A new node's kit gets its keys in a rotation that has none, and that no
    /// log accepts.
    pub anchor: Option<Anchor>,
    /// A copy of the new key for each node. Each copy also holds the keys since the first, since a node may have to
    /// replay the log from there.
    pub copies: Vec<EncryptedKeys>,
}

/// A recent checkpoint of the audit log: the Merkle root over its first `size` lines.
///
/// The log must hold that checkpoint above the rotation. Otherwise a coordinator could move the rotation to the first
/// line, and call all that it had signed before the work of a retired key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    pub size: u64,
    pub root: Hash,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedKeys {
    pub node: u64,
    #[serde(with = "hex::serde")]
    ciphertext: Vec<u8>,
}

/// Every cluster key that one node has. Clones share the later keys, so a rotation reaches them all.
#[derive(Debug, Clone)]
pub struct Keyring {
    node: u64,
    first: ClusterKey,
    /// Decrypts this node's copy in a rotation. It never signs anything.
    rotation_key: SigningKey,
    later: Arc<RwLock<Option<Opened>>>,
}

#[derive(Debug)]
struct Opened {
    rotation: Signed<Rotation>,
    keys: Vec<SigningKey>,
}

impl Statement for Rotation {
    const DOMAIN: &'static str = "wardround rotation v1";
}

impl Rotation {
    pub fn epoch(&self) -> u32 {
        self.membership.body.role.epoch().unwrap_or_default()
    }

    /// The nodes that get the new key.
    pub fn nodes(&self) -> BTreeSet<u64> {
        self.copies.iter().map(|copy| copy.node).collect()
    }
}

impl EncryptedKeys {
    /// `keys` are all from the second key epoch up to the one that `membership` certifies.
    pub fn new(node: u64, keys: &[SigningKey], membership: &Membership, rotation_key: &SigningKey) -> Self {
        let seeds =
            Zeroizing::new(keys.iter().map(SigningKey::seed).flat_map(|seed| *seed).collect::<Vec<_>>());
        let ciphertext = cipher(membership, rotation_key).encrypt(&NONCE.into(), &seeds[..]);
        Self { node, ciphertext: ciphertext.expect("the keys are short") }
    }

    fn open(&self, membership: &Membership, rotation_key: &SigningKey) -> Option<Vec<SigningKey>> {
        let seeds = Zeroizing::new(
            cipher(membership, rotation_key).decrypt(&NONCE.into(), &self.ciphertext[..]).ok()?,
        );
        Some(seeds.as_chunks().0.iter().copied().map(SigningKey::from_seed).collect())
    }
}

impl Keyring {
    /// The key with which the log begins.
    pub fn first(&self) -> &ClusterKey {
        &self.first
    }

    /// The key that `membership` certifies, if this node has it.
    pub fn key_for(&self, membership: &Signed<Membership>) -> Option<ClusterKey> {
        let later = self.later.read();
        let mut keys = later.iter().flat_map(|opened| &opened.keys).chain([&self.first.key]);
        let key = keys.find(|key| key.public() == membership.body.key)?.clone();
        Some(ClusterKey { key, membership: membership.clone() })
    }

    /// The newest rotation that had a copy for this node.
    pub fn rotation(&self) -> Option<Signed<Rotation>> {
        self.later.read().as_ref().map(|opened| opened.rotation.clone())
    }

    pub(crate) fn new(node: u64, first: ClusterKey, rotation_key: SigningKey) -> Self {
        Self { node, first, rotation_key, later: Arc::default() }
    }

    /// Takes this node's keys from the rotation. Returns false if it has none for this node, or is old news.
    pub(crate) fn open(&self, rotation: &Signed<Rotation>, root: &PublicKey) -> Result<bool, BadSignature> {
        let Rotation { membership, copies, .. } = rotation.verify(root)?;
        let mut later = self.later.write();
        let is_known = |known: &Opened| {
            known.rotation == *rotation || known.rotation.body.epoch() > rotation.body.epoch()
        };
        let copy = copies
            .iter()
            .find(|copy| copy.node == self.node)
            .filter(|_| !later.as_ref().is_some_and(is_known));
        let Some(keys) = copy.and_then(|copy| copy.open(&membership.body, &self.rotation_key)) else {
            return Ok(false);
        };
        *later = Some(Opened { rotation: rotation.clone(), keys });
        Ok(true)
    }

    pub(crate) fn load(node: u64, folder: Folder, root: &PublicKey) -> Result<Self, KitError> {
        let keyring = Self::new(node, ClusterKey::load(folder, root)?, folder.read_key(ROTATION_KEY)?);
        if folder.has(ROTATION) {
            let rotation = folder.read(ROTATION, |text| serde_json::from_str(text))?;
            if keyring.open(&rotation, root) != Ok(true) {
                return Err(folder.damaged(ROTATION, "it is not one that the root made for this node"));
            }
        }
        Ok(keyring)
    }

    pub(crate) fn save(&self, folder: Folder) -> Result<(), KitError> {
        self.first.save(folder)?;
        folder.write_key(ROTATION_KEY, &self.rotation_key)?;
        self.save_rotation(folder)
    }

    pub(crate) fn save_rotation(&self, folder: Folder) -> Result<(), KitError> {
        self.later.read().as_ref().map_or(Ok(()), |opened| folder.write_json(ROTATION, &opened.rotation))
    }
}

const ROTATION_KEY: &str = "rotation.key";
const ROTATION: &str = "rotation.json";
/// A fixed nonce is safe here, because each AES key encrypts one plaintext. That key derives from the new cluster key,
/// whose key epoch fixes the list of keys.
const NONCE: [u8; 12] = [0; 12];

fn cipher(membership: &Membership, rotation_key: &SigningKey) -> Aes256Gcm {
    let key = rotation_key.derive("wardround rotation cipher v1", &(membership.role, membership.key));
    Aes256Gcm::new(key.seed().into())
}
