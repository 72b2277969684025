//! Remembers which certificates were found genuine, since a member shows the same one on each of its connections.
//!
//! Checking one takes three signatures, which is about a third of a handshake. The result depends on nothing but the
//! certificate's bytes and the root's key. Every handshake still proves that the caller holds the certificate's key, and
//! every request is still checked for dates and revocation.

use std::collections::HashMap;

use parking_lot::Mutex;
use wardround_identity::{Caller, Digest, PublicKey};

pub struct KnownCallers {
    root: PublicKey,
    capacity: usize,
    /// By the hash of the certificate. Only members are kept, so strangers cannot fill it.
    members: Mutex<HashMap<Digest, Caller>>,
}

impl KnownCallers {
    pub fn new(root: PublicKey, capacity: usize) -> Self {
        Self { root, capacity, members: Mutex::default() }
    }

    /// The same as [`Caller::proved_by`].
    pub fn proved_by(&self, der: &[u8]) -> Caller {
        let hash = Digest::of(der);
        if let Some(known) = self.members.lock().get(&hash) {
            return known.clone();
        }
        let caller = Caller::proved_by(der, &self.root);
        if caller != Caller::Stranger {
            let mut members = self.members.lock();
            // Certificates are renewed, so a full table is mostly old ones.
            if members.len() >= self.capacity {
                members.clear();
            }
            members.insert(hash, caller.clone());
        }
        caller
    }
}

#[cfg(test)]
mod tests {
    use wardround_identity::{Root, Terms};

    use super::*;

    #[test]
    fn a_remembered_certificate_vouches_for_no_other_and_the_table_stays_bounded() {
        let root = Root::generate(vec![]);
        let known = KnownCallers::new(root.public(), 2);
        for id in [1, 1, 2, 3] {
            let certificate = root.node_kit(id, &Terms::default()).certificate();
            for _ in 0..2 {
                assert_eq!(known.proved_by(certificate.der()), Caller::Member(certificate.clone()));
            }
            let mut forged = certificate.der().to_vec();
            *forged.last_mut().unwrap() ^= 1;
            assert_eq!(known.proved_by(&forged), Caller::Stranger);
            assert!(known.members.lock().len() <= 2);
        }
    }
}
