//! A thief who has a node's kit, and calls the true nodes as that node would.

use wardround_client::Node;
use wardround_identity::{Digest, Kit, Time, codec};
use wardround_ledger::{BootId, Command, Entry, Outcome};
use wardround_net::reqwest::Method;

use crate::cluster::Cluster;
use crate::office::eventually;

pub const AGGREGATOR: u64 = 4;
/// The kinds of Raft's requests, by their numbers.
pub const SNAPSHOT: u8 = 4;
const PROPOSE: u8 = 5;
/// What a node says when it turns away a caller without a vote. Anything else is passing trouble, such as an election.
const DENIALS: [&str; 3] = ["only a replica may ask that", "has not heard that node", "is not a replica"];

pub struct Stolen {
    pub kit: Kit,
    /// An aggregator's boot in the log. The replicas do not check a replica's, so that one is made up.
    pub boot_id: BootId,
}

impl Stolen {
    pub fn new(kit: Kit) -> Self {
        Self { kit, boot_id: BootId { node: 9, nonce: 0 } }
    }

    /// The kit of a node that never joined.
    pub async fn spare(cluster: &Cluster) -> Self {
        cluster.issue_node(9).await;
        Self::new(cluster.office.kit("node-9"))
    }

    /// The kit of an aggregator, which has joined and is then switched off.
    pub async fn aggregator(cluster: &mut Cluster) -> Self {
        let url = cluster.issue_node(AGGREGATOR).await;
        cluster.start_node(AGGREGATOR);
        cluster.run(&format!("cluster add {AGGREGATOR} {url} --aggregator --kit operator")).await;
        cluster.run("cluster wait --kit operator").await;
        let kit = cluster.office.kit("node-4");
        // A node's promise to keep a file names its boot.
        let mut replica = Self::new(cluster.office.kit("node-1"));
        replica.kit.nodes = kit.nodes.clone();
        let empty = Digest::of(b"");
        let path = format!("file?hash={empty}&study={empty}&round=0");
        // The file's length, its one chunk's hash, and that chunk's number.
        let shipment = [&[0; 8][..], empty.as_bytes(), &[0; 4]].concat();
        let promise = async || replica.ask(AGGREGATOR, Method::PUT, &path, shipment.clone()).await.ok();
        let (_has_all, boot_id): (u8, _) =
            codec::decode(&eventually("the aggregator has joined", promise).await).unwrap();
        cluster.kill(AGGREGATOR).await;
        Self { kit, boot_id }
    }

    /// The kit of a replica that does not lead.
    pub async fn replica(cluster: &Cluster) -> Self {
        Self::new(cluster.office.kit(&format!("node-{}", cluster.leader().await % 3 + 1)))
    }

    /// Calls a route under `/peer` until the node answers. The error is the text of an answer that is no success.
    pub async fn ask(&self, id: u64, method: Method, path: &str, body: Vec<u8>) -> Result<Vec<u8>, String> {
        let node = Node::all(&self.kit).into_iter().find(|node| node.id() == id).unwrap();
        eventually("the node answers", async || {
            let request = node.connections().request(method.clone(), format!("{}/peer/{path}", node.url()));
            let reply = request.body(body.clone()).send().await.ok()?;
            let (is_success, bytes) = (reply.status().is_success(), reply.bytes().await.ok()?);
            Some(if is_success { Ok(bytes.into()) } else { Err(String::from_utf8_lossy(&bytes).into()) })
        })
        .await
    }

    /// Sends one of Raft's requests, whose kind and content are already encoded.
    pub async fn ask_raft(&self, id: u64, request: &[u8]) -> Result<Vec<u8>, String> {
        let (format, incarnations) = (1u8, [0u8; 0].as_slice());
        self.ask(id, Method::POST, "raft", [&codec::encode(&(format, incarnations)), request].concat()).await
    }

    /// Sends the leader what a follower sends when it passes a command on. It is `None` if the leader denies it.
    pub async fn propose(&self, cluster: &Cluster, command: Command) -> Option<Outcome> {
        self.propose_bytes(cluster, codec::encode(&Entry::new(Time::now(), command)), &DENIALS).await
    }

    pub async fn propose_bytes(
        &self,
        cluster: &Cluster,
        entry: Vec<u8>,
        denials: &[&str],
    ) -> Option<Outcome> {
        let request = codec::encode(&(PROPOSE, vec![entry]));
        let reply = eventually("the leader takes or denies the command", async || {
            match self.ask_raft(cluster.leader().await, &request).await {
                Ok(reply) => Some(Some(reply)),
                Err(text) => denials.iter().any(|denial| text.contains(denial)).then_some(None),
            }
        });
        // The format, the incarnations, the kind of reply, the place in the log and the outcomes.
        type Reply = (u8, Vec<(u64, u64, Vec<u64>, Vec<u64>)>, u8, u64, Vec<Vec<u8>>);
        let (.., outcomes): Reply = codec::decode(&reply.await?).unwrap();
        Some(codec::decode(&outcomes[0]).unwrap())
    }
}

pub fn is_denied(answer: &Result<Vec<u8>, String>) -> bool {
    answer.as_ref().is_err_and(|text| DENIALS.iter().any(|denial| text.contains(denial)))
}
