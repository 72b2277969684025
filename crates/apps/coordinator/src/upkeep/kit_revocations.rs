//! Has the log keep the revocations that only a replica's kit lists, so that they outlast that kit.

use std::sync::Arc;

use tokio::time::sleep;
use tracing::warn;
use wardround_ledger::Command;

use crate::log::Log;
use crate::log::lifecycle::Lifecycle;
use crate::peers::Peers;

const MEMBERS_PER_ENTRY: usize = 500;

/// Every replica does this for all that it has heard, since the kit's own node may stop at any moment.
pub async fn run(log: Arc<Log>, peers: Peers, lifecycle: Arc<Lifecycle>) {
    loop {
        sleep(log.timing.report_interval()).await;
        if !lifecycle.is_caught_up() || !peers.is_replica(log.boot_id.node) {
            continue;
        }
        for (node, listed) in peers.revocations_in_kits() {
            let new = listed.into_iter().filter(|it| log.ledger().roster().lacks(node, it));
            let members = Vec::from_iter(new.take(MEMBERS_PER_ENTRY));
            let count = members.len();
            if count > 0 && log.propose(Command::RevokedInKit { node, members }).await.is_ok() {
                warn!(
                    "revoked.json in the kit of node {node} lists {count} member(s) that no operator of this cluster \
                     has revoked; `wardround status` names them"
                );
            }
        }
    }
}
