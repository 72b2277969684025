//! Copies slow uploads to a second node while they arrive, so that the death of a node does not make them start over.
//!
//! An upload over a thin link takes minutes. If its node died near the end of the time box, its site would miss the
//! round. So the node passes the bytes on to a peer, which keeps them as a *standby copy*. A site that offers the upload
//! to another node is sent on to that peer, and goes on from where the copy ends. Nothing is promised about a copy: the
//! upload's hash and proof are checked as always, and without a copy the site starts over.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use tracing::debug;
use wardround_identity::{Digest, Signed};
use wardround_ledger::{Admission, NodeId};
use wardround_net::blocking;
use wardround_protocol::Upload;

use super::Intake;
use super::slot::Slot;
use crate::log::LogView;
use crate::peers::StandbyLabel;
use crate::peers::gossip::Gossip;

/// The task that sends copies of this node's slow uploads, and drops the copies that it keeps once they are useless.
pub struct StandbyCopier {
    pub log: Arc<LogView>,
    pub gossip: Arc<Gossip>,
    pub intake: Arc<Intake>,
}

/// For each upload's hash, the peer that has its copy, and how many bytes it has.
type Copied = BTreeMap<Digest, (NodeId, usize)>;

const MOST_PIECE_BYTES: usize = 4 << 20;
/// The fewest bytes that are worth copying. Fewer can be sent again in a moment, even on a thin link.
const LEAST_PIECE_BYTES: usize = 128 << 10;

impl StandbyCopier {
    /// One piece is under way at a time. On a full link the copies then get no more than any one upload does.
    pub async fn run(self) {
        let (staging, mut copied) = (&self.intake.staging, Copied::new());
        loop {
            staging.until_in_use().await;
            sleep(self.log.timing.suspicion()).await;
            staging.copies.retain(|upload| self.is_welcome(upload));
            let slots = staging.all();
            copied.retain(|hash, _| slots.iter().any(|slot| slot.upload.body.hash == *hash));
            for slot in slots.into_iter().filter(|slot| self.is_slow(slot)) {
                if let Err(error) = self.copy_more(slot, &mut copied).await {
                    debug!("a slow upload has no standby copy: {error}");
                }
            }
        }
    }

    fn is_welcome(&self, upload: &Signed<Upload>) -> bool {
        self.log.ledger().admit_again(&upload.body, self.log.now()) == Ok(Admission::Welcome)
    }

    fn is_slow(&self, slot: &Slot) -> bool {
        let ledger = self.log.ledger();
        let Some(study) = ledger.studies().get(slot.upload.body.study) else { return false };
        let time_box = Duration::from_millis(study.settings.expected_training_ms);
        slot.will_take_longer_than(self.log.timing.slow_upload(time_box))
    }

    /// Copies go to the next live replica by id, as batches do, and stay with one node for as long as it lives.
    async fn copy_more(&self, slot: Arc<Slot>, copied: &mut Copied) -> io::Result<()> {
        let (hash, own) = (slot.upload.body.hash, self.log.boot_id.node);
        let so_far = copied.get(&hash).copied().filter(|(peer, _)| self.gossip.is_alive(*peer));
        let live = self.gossip.peers.replicas().filter(|peer| self.gossip.is_alive(peer.id));
        let next = || live.map(|peer| (peer.id, 0)).min_by_key(|(id, _)| (*id < own, *id));
        let Some((peer, offset)) = so_far.or_else(next) else { return Ok(()) };
        let (upload, size) = (slot.upload.clone(), slot.size);
        let bytes = blocking(move || slot.read_received(offset, MOST_PIECE_BYTES)).await?;
        if let Some(peer) = self.gossip.peers.get(peer).filter(|_| bytes.len() >= LEAST_PIECE_BYTES) {
            let has = peer
                .keep_standby(StandbyLabel::new(upload, (size.words, size.body), offset), bytes.into())
                .await?;
            copied.insert(hash, (peer.id, has));
        }
        Ok(())
    }
}
