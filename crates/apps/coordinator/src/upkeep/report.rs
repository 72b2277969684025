//! What this node says of itself, to its peers and to operators.

use std::sync::Arc;

use futures::future::join_all;
use tokio::time::timeout;
use wardround_identity::{Kit, Time};
use wardround_protocol::NodeStatus;
use wardround_protocol::release::{RELEASE, formats};

use super::space::Gauge;
use crate::intake::{Intake, queue};
use crate::log::LogView;
use crate::log::lifecycle::Lifecycle;
use crate::peers::Report;
use crate::peers::gossip::Gossip;
use crate::peers::presence::Presence;

/// Gathers the figures from the parts that know them.
pub struct Reporter {
    pub kit: Kit,
    pub log: Arc<LogView>,
    pub gossip: Arc<Gossip>,
    pub lifecycle: Arc<Lifecycle>,
    pub presence: Arc<Presence>,
    pub intake: Arc<Intake>,
    pub space: Arc<Gauge>,
}

impl Reporter {
    pub fn report(&self) -> Report {
        Report {
            boot_id: self.log.boot_id,
            sites: self.presence.here(),
            has_its_sites: self.lifecycle.has_its_sites(self.log.timing),
            rounds: self.presence.rounds.all(),
            handovers: self.presence.rounds.handovers(),
            training: self.presence.training.by_study(),
            agents: self.presence.agents.news(),
            batches: self.intake.store.ids(),
            uploads: self.intake.staging.whole_hashes(),
            copies: self.intake.store.resumable().iter().map(|it| (it.key, it.spool.chunks())).collect(),
            places: queue::places(&self.intake),
            hears: self.gossip.working_peers().map(|peer| peer.id).collect(),
            lacks_room: self.intake.staging.rooms.lacks(),
            status: self.status(),
            may_vote: self.lifecycle.votes_with_its_models(&self.log),
            condition: self.gossip.vitals.own(),
            round_trip: self.kit.round_trip,
            #[expect(
                clippy::disallowed_methods,
                reason = "this tells others what this machine's own clock says"
            )]
            clock: Time::now(),
            is_clock_confirmed: self.kit.clock.is_confirmed(),
            revocations: self.gossip.peers.own_revocations(),
        }
    }

    pub fn status(&self) -> NodeStatus {
        let space = self.space.measure();
        NodeStatus {
            id: self.log.boot_id.node,
            release: RELEASE.into(),
            formats: formats(),
            key_epoch: self.kit.epoch(),
            ready: self.lifecycle.is_ready(&self.log),
            leaving: self.lifecycle.is_leaving(),
            sickness: self.lifecycle.sickness(),
            free_bytes: space.map(|space| space.free_bytes),
            versions_left: space.and_then(|space| space.versions_left),
            low_on_space: space.is_some_and(|space| space.is_low),
        }
    }

    /// The status of this node, and of each other that answers now.
    /// Gossip would not do: it calls a node ready for a moment after it has died,
    /// which is long enough for a script to stop the next.
    pub async fn statuses(&self) -> Vec<NodeStatus> {
        let peers = self.gossip.live_peers();
        let reports = join_all(
            peers.map(|peer| timeout(self.log.timing.suspicion(), peer.report(self.gossip.vitals.own()))),
        )
        .await;
        let mut all: Vec<_> = reports.into_iter().flatten().flatten().map(|report| report.status).collect();
        all.push(self.status());
        all.sort_by_key(|status| status.id);
        all
    }
}
