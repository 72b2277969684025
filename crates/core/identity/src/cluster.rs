//! What the coordinator nodes share: a key, and a list of their addresses.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::files::{Folder, KitError};
use crate::{Certificate, Membership, PublicKey, RoundTrip, Signed, SigningKey, Time};

/// The online key. It renews members' certificates, but can admit nobody.
#[derive(Debug, Clone)]
pub struct ClusterKey {
    pub key: SigningKey,
    pub membership: Signed<Membership>,
}

/// Where to find a node. An address needs no trust, since the node proves its id in the handshake.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeAddress {
    pub id: u64,
    /// The node's address, such as `https://one.example.org:443`.
    pub url: String,
    /// Whether it is a replica. An aggregator does not vote, but answers polls and serves models.
    pub voter: bool,
}

/// The `cluster.toml` of a kit or of the root.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ClusterFile {
    /// These addresses are the only ones that work from here, as behind a firewall or a load balancer.
    #[serde(default)]
    pub pinned: bool,
    #[serde(default, rename = "round_trip_ms")]
    pub round_trip: RoundTrip,
    pub nodes: Vec<NodeAddress>,
}

impl ClusterKey {
    /// The certificate ends early if the member's membership does, or the cluster key's own.
    pub fn issue(&self, member: &Signed<Membership>, now: Time, lifetime: Duration) -> Certificate {
        Certificate::issue(&self.key, Some(&self.membership), member, now, lifetime)
    }

    pub(crate) fn load(folder: Folder, root: &PublicKey) -> Result<Self, KitError> {
        let key = folder.read_key(KEY)?;
        let membership: Signed<Membership> = folder.read(MEMBERSHIP, |text| serde_json::from_str(text))?;
        match membership.verify(root) {
            Ok(body) if body.role.epoch().is_some() && body.key == key.public() => {
                Ok(Self { key, membership })
            }
            _ => Err(folder.damaged(MEMBERSHIP, format!("it is not the root's certification of {KEY}"))),
        }
    }

    pub(crate) fn save(&self, folder: Folder) -> Result<(), KitError> {
        folder.write_key(KEY, &self.key)?;
        folder.write_json(MEMBERSHIP, &self.membership)
    }

    /// The root's certification of the newest cluster key that the folder's owner has heard of, if it has heard of a
    /// rotation.
    pub(crate) fn load_newest(
        folder: Folder,
        root: &PublicKey,
    ) -> Result<Option<Signed<Membership>>, KitError> {
        if !folder.has(NEWEST) {
            return Ok(None);
        }
        let membership: Signed<Membership> = folder.read(NEWEST, |text| serde_json::from_str(text))?;
        match membership.verify(root) {
            Ok(body) if body.role.epoch().is_some() => Ok(Some(membership)),
            _ => Err(folder.damaged(NEWEST, "it is not the root's certification of a cluster key")),
        }
    }

    /// Saves the membership of the newest cluster key. It never goes back to an earlier key epoch, which another
    /// program with the same kit may have left behind.
    pub(crate) fn save_newest(membership: &Signed<Membership>, folder: Folder) -> Result<(), KitError> {
        let stored = folder.read(NEWEST, |text| serde_json::from_str::<Signed<Membership>>(text));
        match stored {
            Ok(stored) if stored.body.role.epoch() >= membership.body.role.epoch() => Ok(()),
            _ => folder.write_json(NEWEST, membership),
        }
    }
}

impl NodeAddress {
    /// One address for the whole cluster. No node has the id 0.
    pub fn balancer(url: String) -> Self {
        Self { id: 0, url, voter: true }
    }

    /// Says what is wrong with a list of nodes, if anything.
    pub fn check_all(nodes: &[Self]) -> Result<(), String> {
        let mut ids = BTreeSet::new();
        for Self { id, url, .. } in nodes {
            if !ids.insert(id) {
                return Err(format!("node {id} is listed twice"));
            }
            Self::check_url(*id, url)?;
        }
        if nodes.iter().any(|node| node.voter) { Ok(()) } else { Err("no voting node is listed".into()) }
    }

    pub fn check_url(id: u64, url: &str) -> Result<(), String> {
        match url.strip_prefix("https://") {
            Some(host) if !host.is_empty() && !host.contains(['/', ' ']) => Ok(()),
            _ => Err(format!("node {id} has the url {url:?}, which should be https://HOST:PORT")),
        }
    }
}

impl ClusterFile {
    pub fn load(folder: Folder) -> Result<Self, KitError> {
        folder.read(CLUSTER_FILE, |text| {
            let file: Self = crate::typed_toml::parse(text)?;
            NodeAddress::check_all(&file.nodes).map(|()| file)
        })
    }

    /// Writes a file that is not pinned.
    pub fn save(nodes: &[NodeAddress], round_trip: RoundTrip, folder: Folder) -> Result<(), KitError> {
        let file = Self { pinned: false, round_trip, nodes: nodes.to_vec() };
        let table = toml::to_string(&file).expect("addresses are TOML");
        folder.write(
            CLUSTER_FILE,
            &format!("# Where the coordinator's nodes are. It follows the cluster's changes, unless it is pinned.\n\n{table}"),
        )
    }
}

const KEY: &str = "cluster.key";
const MEMBERSHIP: &str = "cluster-membership.json";
const NEWEST: &str = "newest-cluster-key.json";
pub(crate) const CLUSTER_FILE: &str = "cluster.toml";
