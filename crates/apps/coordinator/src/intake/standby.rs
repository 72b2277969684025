//! The standby copies that this node keeps of uploads that are arriving at its peers. See [`super::standby_copier`].

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use wardround_identity::{Digest, Signed};
use wardround_protocol::Upload;

use super::scratch::Scratch;
use super::slot::{Room, Size, Slot};

/// The standby copies that this node keeps, by the upload's hash.
#[derive(Default)]
pub struct StandbyCopies {
    slots: Mutex<BTreeMap<Digest, Arc<Slot>>>,
    /// The copies whose sites have come here. Peers are still told of them, since the answer to such a site may be lost.
    taken: Mutex<BTreeMap<Digest, Weak<Slot>>>,
    /// The uploads whose sites this node has sent on to the peer that has their copy, and since when.
    referred: Mutex<BTreeMap<Digest, (Signed<Upload>, Instant)>>,
}

/// Copies take at most this part of the free disk space, because the node's own uploads need it more.
const FREE_BYTES_PER_COPIED: u64 = 4;

impl StandbyCopies {
    /// The copy of this upload, which is begun if need be. There is none if the disk has no room for it.
    pub fn open(
        &self,
        upload: Signed<Upload>,
        size: Size,
        scratch: &Scratch,
    ) -> io::Result<Option<Arc<Slot>>> {
        let (hash, copied) =
            (upload.body.hash, self.slots.lock().values().map(|slot| slot.size.body).sum::<usize>());
        if let Some(slot) = self.slots.lock().get(&hash) {
            return Ok(Some(slot.clone()));
        }
        // The disk may hang, so it is not asked while the lock is held.
        if copied.saturating_add(size.body) as u64 > scratch.free_bytes()? / FREE_BYTES_PER_COPIED {
            return Ok(None);
        }
        let Some(file) = scratch.file(size.body as u64)? else { return Ok(None) };
        let new = Arc::new(Slot::new(upload, size, Room::Scratch(file)));
        let mut slots = self.slots.lock();
        // A site has one upload under way in each study.
        let Upload { study, site, .. } = &new.upload.body;
        slots.retain(|other, copy| {
            *other == hash || (&copy.upload.body.study, &copy.upload.body.site) != (study, site)
        });
        Ok(Some(slots.entry(hash).or_insert(new).clone()))
    }

    /// Gives up the copy of this upload, whose site has come here to send the rest.
    pub fn take(&self, upload: &Signed<Upload>) -> Option<Arc<Slot>> {
        let copy = self.slots.lock().remove(&upload.body.hash).filter(|slot| slot.upload == *upload)?;
        self.taken.lock().insert(upload.body.hash, Arc::downgrade(&copy));
        Some(copy)
    }

    /// Whether to send this upload's site on to a peer, whose copy has `elsewhere` bytes. The site may need several
    /// tries, but it may also be unable to reach the peer at all, so this is done only for `span` after the first time.
    pub fn refers(&self, upload: &Signed<Upload>, elsewhere: usize, span: Duration) -> bool {
        let (hash, first) = (upload.body.hash, || (upload.clone(), Instant::now()));
        let here = self.slots.lock().get(&hash).map_or(0, |copy| copy.received());
        elsewhere > here && self.referred.lock().entry(hash).or_insert_with(first).1.elapsed() < span
    }

    /// How many bytes each copy has, for telling the peers.
    pub fn lengths(&self) -> BTreeMap<Digest, usize> {
        let mut copies = Vec::from_iter(self.slots.lock().values().cloned());
        self.taken.lock().retain(|_, copy| copy.upgrade().map(|copy| copies.push(copy)).is_some());
        copies.iter().map(|copy| (copy.upload.body.hash, copy.received())).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.slots.lock().is_empty() && self.referred.lock().is_empty()
    }

    pub fn retain(&self, is_wanted: impl Fn(&Signed<Upload>) -> bool) {
        self.slots.lock().retain(|_, slot| is_wanted(&slot.upload));
        self.referred.lock().retain(|_, (upload, _)| is_wanted(upload));
    }
}

#[cfg(test)]
mod tests {
    use wardround_disk::Disk;
    use wardround_identity::SigningKey;

    use super::*;

    fn upload() -> Signed<Upload> {
        let hash = Digest::of(b"");
        let upload = Upload { study: hash, round: 1, site: "site".parse().unwrap(), context: hash, hash };
        SigningKey::generate().sign(upload)
    }

    #[test]
    fn peers_hear_of_a_copy_that_its_site_has_taken_over_and_a_shorter_copy_sends_the_site_on() {
        let (folder, upload, copies) = (tempfile::tempdir().unwrap(), upload(), StandbyCopies::default());
        let scratch = Scratch::new(Disk::open(folder.path()).unwrap());
        let copy = copies.open(upload.clone(), Size { words: 90, body: 100 }, &scratch).unwrap().unwrap();
        copy.append(copy.resume().0, &[0; 40]).unwrap();
        assert_eq!([40, 41].map(|elsewhere| copies.refers(&upload, elsewhere, Duration::MAX)), [false, true]);
        copies.take(&upload).unwrap();
        assert_eq!(copies.lengths()[&upload.body.hash], 40);
        drop(copy);
        assert!(copies.lengths().is_empty());
    }

    /// A site's first try at the peer often fails, on a connection that was reset while it was idle.
    #[tokio::test(start_paused = true)]
    async fn a_site_that_comes_back_is_sent_on_to_its_copy_again_but_not_for_ever() {
        let (upload, copies) = (upload(), StandbyCopies::default());
        for is_sent_on in [true, true, true, false] {
            assert_eq!(copies.refers(&upload, 1, Duration::from_secs(10)), is_sent_on);
            tokio::time::advance(Duration::from_secs(4)).await;
        }
    }
}
