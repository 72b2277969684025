//! The faults that are under way, and that the real programs can run into.

use std::collections::BTreeSet;

use wardround_ledger::{Command, NodeId};

use super::Ms;

#[derive(Default)]
pub struct Ambushes {
    /// Proposals that are held, and whose fault has yet to strike.
    pub sprung: Vec<(NodeId, Command)>,
    /// Copies of held proposals, each with the time at which it reaches the log whatever has become of its proposer.
    /// One comes just before the proposal, and one seconds after it, since every command must be safe to apply twice.
    pub in_flight: Vec<(Ms, Command)>,
    /// No other proposal is held before this, so that the cluster can answer the last fault.
    pub next_at: Ms,
    pub waiting_upload: Option<WaitingUpload>,
    /// The site that a script revokes while its batch is held, and the time until which its polls do not tell it so.
    pub site_to_revoke: Option<(usize, Ms)>,
}

/// The upload that waits, whole, at one node. Its site can no longer reach that node with it.
#[derive(Clone, Copy)]
pub struct WaitingUpload {
    pub node: NodeId,
    pub site: usize,
    pub round: u64,
    pub since: Ms,
    /// When the other nodes wake, if they are frozen.
    pub thaw_at: Option<Ms>,
}

/// For each flip before a check, the rounds that were open at that time.
#[derive(Default)]
pub struct Flips(pub BTreeSet<Vec<u64>>);

/// The operator's work on the cluster, from its first order until the log shows that all are carried out.
#[derive(Default)]
pub struct NodeChanges {
    /// Every set of replicas that the orders under way can lead to. The log may take them in any order.
    pub future_replicas: Vec<BTreeSet<NodeId>>,
    pub joining: Option<NodeId>,
    pub leaving: Option<NodeId>,
    pub revoked: BTreeSet<NodeId>,
    pub count: usize,
}

#[derive(Default)]
pub struct AggregatorFaults {
    /// The first aggregator that made a sum, and when it did.
    pub first_sum: Option<(NodeId, Ms)>,
    /// The one that changes its sums.
    pub liar: Option<NodeId>,
}
