//! The standby copies that this node keeps of uploads that are arriving at its peers. See [`super::standby_copier`].

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use wardround_identity::{Digest, Signed};
use wardround_protocol::Upload;

use super::scratch::Scratch;
use super::slot::{Room, Slot};

/// The standby copies that this node keeps, by the upload's hash.
#[derive(Default)]
pub struct StandbyCopies {
    slots: Mutex<BTreeMap<Digest, Arc<Slot>>>,
    /// The uploads whose sites this node has sent on to the peer that has their copy.
    referred: Mutex<BTreeMap<Digest, Signed<Upload>>>,
}

/// Copies take at most this part of the free disk space, because the node's own uploads need it more.
const FREE_BYTES_PER_COPIED: u64 = 4;

impl StandbyCopies {
    /// The copy of this upload, which is begun if need be. There is none if the disk has no room for it.
    pub fn open(
        &self,
        upload: Signed<Upload>,
        len: usize,
        scratch: &Scratch,
    ) -> io::Result<Option<Arc<Slot>>> {
        let (hash, copied) =
            (upload.body.hash, self.slots.lock().values().map(|slot| slot.len).sum::<usize>());
        if let Some(slot) = self.slots.lock().get(&hash) {
            return Ok(Some(slot.clone()));
        }
        // The disk may hang, so it is not asked while the lock is held.
        if copied.saturating_add(len) as u64 > scratch.free_bytes()? / FREE_BYTES_PER_COPIED {
            return Ok(None);
        }
        let Some(file) = scratch.file(len as u64)? else { return Ok(None) };
        let new = Arc::new(Slot::new(upload, len, Room::Scratch(file)));
        Ok(Some(self.slots.lock().entry(hash).or_insert(new).clone()))
    }

    /// Gives up the copy of this upload, whose site has come here to send the rest.
    pub fn take(&self, upload: &Signed<Upload>) -> Option<Arc<Slot>> {
        self.slots.lock().remove(&upload.body.hash).filter(|slot| slot.upload == *upload)
    }

    /// Whether to send this upload's site on to a peer that has a copy. That is done once, since the site may be unable
    /// to reach the peer.
    pub fn refers(&self, upload: &Signed<Upload>) -> bool {
        let hash = upload.body.hash;
        !self.slots.lock().contains_key(&hash) && self.referred.lock().insert(hash, upload.clone()).is_none()
    }

    pub fn hashes(&self) -> BTreeSet<Digest> {
        self.slots.lock().keys().copied().collect()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.lock().is_empty() && self.referred.lock().is_empty()
    }

    pub fn retain(&self, is_wanted: impl Fn(&Signed<Upload>) -> bool) {
        self.slots.lock().retain(|_, slot| is_wanted(&slot.upload));
        self.referred.lock().retain(|_, upload| is_wanted(upload));
    }
}
