//! Keeps a proven upload out of this node's sums until its mates' uploads have arrived, here or at other nodes.
//!
//! A parked upload stays in memory until others need that. It is then [added to its mates' or written out](super::accumulator),
//! so the mates that it waits for can always come in. If the disk cannot spare that room, the upload goes into a sum at once.
//! A mate's failure then has the leader void that sum. `journal/parking.md` has the reasons.

use std::sync::Arc;

use tokio::time::{Instant, sleep};
use tracing::debug;
use wardround_identity::{Digest, Name};
use wardround_ledger::{Admission, Command, Ledger, NodeId, Outcome, Round, Verdict};
use wardround_protocol::Upload;

use super::Intake;
use super::slot::Slot;
use crate::log::{Log, LogView};
use crate::peers::Place;
use crate::peers::gossip::Gossip;

pub struct Parking<'a> {
    pub log: &'a Log,
    pub gossip: &'a Gossip,
    pub intake: &'a Intake,
}

/// What becomes of a proven upload next.
enum Next {
    Add,
    TellTheLog,
    Wait,
    /// The cluster's nodes have changed, and its team no longer meets at this aggregator.
    TurnAway,
    /// The round does not want it any more.
    Close,
}

impl Parking<'_> {
    /// Returns once the proven upload in this slot may go into a batch, or the slot is closed.
    pub async fn wait_for_mates(&self, slot: &Arc<Slot>) {
        self.intake.staging.note_verified(slot);
        let parks = self.log.ledger().open_round(slot.blob.round).is_some_and(|it| it.parks_uploads());
        if parks && !slot.will_be_a_batch_by_itself() {
            tokio::select! {
                biased;
                _ = slot.ending() => {}
                () = self.park(slot) => {}
            }
            slot.unpark();
        }
    }

    /// Whether the upload is parked, here or at a working peer, so that its site has nothing to send.
    pub fn holds(&self, upload: &Upload) -> bool {
        let here = self.intake.staging.slot(&upload.site, upload.round_id());
        let is_parked = here.is_some_and(|slot| slot.is_parked() && slot.upload.body == *upload)
            || self.is_parked_at_a_peer(upload);
        is_parked && is_welcome(self.log, upload)
    }

    /// A peer is believed only while a mate is missing, since it may be unable to make batches.
    pub fn is_parked_at_a_peer(&self, upload: &Upload) -> bool {
        let waits = self
            .log
            .ledger()
            .open_round(upload.round_id())
            .is_some_and(|it| it.waits_for_a_mate(&upload.site));
        waits && self.gossip.is_about_to_be_judged(&upload.hash)
    }

    /// Returns once [`Self::holds`] is false.
    pub async fn until_unparked(&self, upload: &Upload) {
        let mut entries = self.log.signals().of(upload.study).await.changes();
        while self.holds(upload) {
            tokio::select! {
                _ = entries.changed() => {}
                () = sleep(self.log.timing.report_interval()) => {}
            }
        }
    }

    async fn park(&self, slot: &Arc<Slot>) {
        let upload = &slot.upload.body;
        let mut entries = self.log.signals().of(upload.study).await.changes();
        let mut verified = self.intake.staging.verified(upload.study);
        let mut last_heard_all = Instant::now();
        loop {
            if !self.gossip.misses_a_working_replica() {
                last_heard_all = Instant::now();
            }
            match self.next(upload, last_heard_all.elapsed() > self.log.timing.delayed_answer()) {
                Next::Add => return,
                Next::Close => return self.intake.staging.close(slot, Verdict::Again),
                Next::TurnAway => return self.intake.turn_away(slot),
                Next::TellTheLog => {
                    if self.log.insist(Command::Park(slot.upload.clone())).await != Outcome::Done {
                        sleep(self.log.timing.retry_pause()).await;
                    }
                }
                Next::Wait if slot.is_parked() => {}
                Next::Wait => {
                    debug!("the upload of {} for round {} is parked", upload.site, upload.round);
                    slot.park();
                    self.intake.staging.rooms.want_memory_if_scarce();
                }
            }
            tokio::select! {
                _ = entries.changed() => {}
                _ = verified.changed() => {}
                () = sleep(self.log.timing.report_interval()) => {}
            }
        }
    }

    /// A node that cannot hear a working replica `trusts_the_log`. Mates at those two would otherwise wait for each other.
    fn next(&self, upload: &Upload, trusts_the_log: bool) -> Next {
        let (staging, id) = (&self.intake.staging, upload.round_id());
        let is_held = |mate: &Name, hash: &Digest| {
            trusts_the_log
                || staging.slot(mate, id).is_some_and(|slot| slot.is_verified())
                || self.gossip.is_about_to_be_judged(hash)
                    && !self.gossip.places_of(id, mate).any(|place| place == Place::Arriving)
        };
        if !is_welcome(self.log, upload) {
            return Next::Close;
        }
        if self.log.is_an_aggregator() && !is_for_the_team(&self.log.ledger(), self.log.boot_id.node, upload)
        {
            return Next::TurnAway;
        }
        let lacks_room = staging.rooms.lacks().iter().any(|(round, _)| *round == id);
        match self.log.ledger().open_round(id) {
            None => Next::Close,
            // It may open again.
            Some(round) if round.is_closed() => Next::Wait,
            Some(round) if !round.has_parked_at_a_node(&upload.site) => Next::TellTheLog,
            Some(round) if lacks_room || round.may_add(&upload.site, is_held) => Next::Add,
            Some(_) => Next::Wait,
        }
    }
}

/// Whether this site's team is to meet at this aggregator, or need not meet.
///
/// No node believes that an aggregator holds an upload, so mates that were parked at two would wait for
/// each other in vain. A mate at a replica is added as soon as the aggregator's part of the team is accepted.
pub fn is_for_the_team(ledger: &Ledger, aggregator: NodeId, upload: &Upload) -> bool {
    let config = ledger.cluster_config();
    let nodes = &config.replicas | &config.aggregators;
    let meeting = |round: &Round| round.invitation().node_for_team_of(&upload.site, &nodes);
    ledger.open_round(upload.round_id()).and_then(meeting).is_none_or(|node| node == aggregator)
}

fn is_welcome(log: &LogView, upload: &Upload) -> bool {
    log.ledger().admit_again(upload, log.now()) == Ok(Admission::Welcome)
}
