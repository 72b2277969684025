//! The few files that are in use, whole and in memory.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use wardround_identity::Digest;

use crate::budget::{Budget, Claim};

/// A base model and its successor, an optimizer's state and a compact step.
const FILES: usize = 4;

pub struct Cache {
    /// Most recently used last.
    files: Mutex<VecDeque<Cached>>,
    budget: Budget,
}

struct Cached {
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

    /// Unlike [`Self::get`], this is no use: readers of an old version must not push out the newest.
    pub fn peek(&self, hash: Digest) -> Option<Bytes> {
        self.files.lock().iter().find(|file| file.hash == hash).map(|file| file.bytes.clone())
    }

    pub fn insert(&self, hash: Digest, bytes: Bytes) {
        let mut files = self.files.lock();
        files.retain(|file| file.hash != hash);
        files.push_back(Cached { hash, _claim: self.budget.claim(bytes.len()), bytes });
        if files.len() > FILES {
            files.pop_front();
        }
    }

    pub fn keep_only(&self, hashes: &BTreeSet<Digest>) {
        self.files.lock().retain(|file| hashes.contains(&file.hash));
    }
}
