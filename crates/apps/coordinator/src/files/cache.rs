//! The few files that are in use, whole and in memory. Each study has its own places, so a busy one cannot push out the
//! model of a slow one.

use std::collections::VecDeque;

use bytes::Bytes;
use parking_lot::Mutex;
use wardround_identity::Digest;

use crate::budget::{Budget, Claim};

/// A base model and its successor, an optimizer's state and a compact step.
const FILES_PER_STUDY: usize = 4;

pub struct Cache {
    /// The cached files, with the most recently used last.
    files: Mutex<VecDeque<Cached>>,
    budget: Budget,
}

struct Cached {
    study: Digest,
    hash: Digest,
    bytes: Bytes,
    _claim: Claim,
}

impl Cache {
    pub fn new(budget: Budget) -> Self {
        Self { files: Mutex::default(), budget }
    }

    pub fn get(&self, hash: Digest) -> Option<Bytes> {
        let mut files = self.files.lock();
        let position = files.iter().position(|file| file.hash == hash)?;
        let file = files.remove(position)?;
        Some(files.push_back_mut(file).bytes.clone())
    }

    /// Returns a file without marking it as recently used, so that readers of old versions do not evict the newest.
    pub fn peek(&self, hash: Digest) -> Option<Bytes> {
        self.files.lock().iter().find(|file| file.hash == hash).map(|file| file.bytes.clone())
    }

    pub fn insert(&self, study: Digest, hash: Digest, bytes: Bytes) {
        let mut files = self.files.lock();
        files.retain(|file| (file.study, file.hash) != (study, hash));
        files.push_back(Cached { study, hash, _claim: self.budget.claim(bytes.len()), bytes });
        if files.iter().filter(|file| file.study == study).count() > FILES_PER_STUDY
            && let Some(oldest) = files.iter().position(|file| file.study == study)
        {
            files.remove(oldest);
        }
    }

    /// `is_wanted` is given a file's study and its hash.
    pub fn retain(&self, is_wanted: impl Fn(Digest, Digest) -> bool) {
        self.files.lock().retain(|file| is_wanted(file.study, file.hash));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_study_pushes_out_only_its_own_files() {
        let (cache, [slow, busy]) =
            (Cache::new(Budget::default()), [b"slow", b"busy"].map(|id| Digest::of(id)));
        let hash = |number: u8| Digest::of(&[number]);
        cache.insert(slow, hash(0), Bytes::new());
        (1..=20).for_each(|number| cache.insert(busy, hash(number), Bytes::new()));
        assert_eq!(
            Vec::from_iter((0..=20).filter(|&number| cache.peek(hash(number)).is_some())),
            [0, 17, 18, 19, 20]
        );
    }
}
