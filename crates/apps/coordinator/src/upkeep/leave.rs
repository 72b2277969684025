//! Stopping without costing an election or a batch.

use std::time::Duration;

use tokio::time::timeout;
use tracing::{debug, info, warn};
use wardround_identity::Kit;
use wardround_ledger::NodeId;
use wardround_net::blocking;
use wardround_replica::Replica;

use crate::intake::replication::BatchReplication;
use crate::log::LogView;
use crate::log::lifecycle::Lifecycle;
use crate::log::machine::Machine;
use crate::peers::gossip::Gossip;

/// Below the 30 s that container platforms allow before they kill.
const TIMEOUT: Duration = Duration::from_secs(25);

/// Sends clients elsewhere, and returns once the others lead and have copied this node's batches and uploads. The log then stops.
pub async fn gracefully(
    log: &LogView,
    replica: &Replica<Machine>,
    gossip: &Gossip,
    replication: &BatchReplication,
    lifecycle: &Lifecycle,
) {
    info!("node {} is stopping", log.boot_id.node);
    lifecycle.set_leaving();
    let unburden = async {
        // A change of status may mean that this node is cut off, or leads again.
        let mut status = log.raft_status();
        while status.borrow_and_update().in_touch {
            if !hand_over(log, replica, gossip).await {
                tokio::select! {
                    () = replication.until_safe_and(|| replication.uploads_are_handed_on()) => return,
                    _ = status.changed() => {}
                }
            }
        }
    };
    if timeout(TIMEOUT, unburden).await.is_err() {
        warn!("the other nodes have not taken everything over in {TIMEOUT:?}; stopping all the same");
    }
    _ = timeout(log.timing.delayed_answer(), replication.leave_uploads()).await;
    if let Err(error) = replica.shutdown_with_farewell().await {
        info!(
            "no replica has taken this node's farewell ({error}), so after a reboot it must hear more than a majority"
        );
    }
}

/// Ends the service of a node that was removed. It still tells callers where the others are.
///
/// The kit keeps the news, because the data folder may be emptied or put back to a time when the node had a vote.
pub async fn retire(kit: &Kit, log: &LogView, replica: &Replica<Machine>, lifecycle: &Lifecycle) {
    lifecycle.set_leaving();
    replica.shutdown().await;
    let kit = kit.clone();
    if !kit.is_of_a_removed_node()
        && let Err(error) = blocking(move || kit.note_removal()).await
    {
        warn!(%error, "the kit does not show that this node was removed; never start it again");
    }
    warn!(
        "node {} was removed from the cluster, and only gives out the others' addresses; stop it once every site \
         has been online since, destroy its kit and its data, and rotate the cluster key",
        log.boot_id.node
    );
}

/// If this node leads, has a ready replica take over. Returns whether it tried.
pub async fn hand_over(log: &LogView, replica: &Replica<Machine>, gossip: &Gossip) -> bool {
    hand_over_to(log, replica, gossip, |_| true).await
}

/// Like [`hand_over`], but only to a replica that is `fit`.
pub async fn hand_over_to(
    log: &LogView,
    replica: &Replica<Machine>,
    gossip: &Gossip,
    fit: impl Fn(NodeId) -> bool,
) -> bool {
    let mut status = log.raft_status();
    if status.borrow().leader != Some(log.boot_id.node) {
        return false;
    }
    let heirs =
        gossip.statuses().iter().filter(|peer| peer.ready && fit(peer.id)).map(|peer| peer.id).collect();
    if let Err(trouble) = replica.hand_over(&heirs).await {
        debug!("cannot hand over: {trouble}");
        return false;
    }
    // The heir may need this node's vote, and then its acknowledgement.
    _ = timeout(
        log.timing.delayed_answer(),
        status.wait_for(|status| status.in_touch && status.leader != Some(log.boot_id.node)),
    )
    .await;
    true
}

#[cfg(test)]
mod tests {
    use wardround_identity::RoundTrip;
    use wardround_protocol::Timing;

    #[test]
    fn a_node_that_is_stopping_has_time_for_a_handover_on_the_slowest_network() {
        assert!(Timing::new(RoundTrip::LONGEST).delayed_answer() < super::TIMEOUT);
    }
}
