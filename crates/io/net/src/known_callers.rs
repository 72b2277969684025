//! Remembers which certificates were found genuine, since a member shows the same one on each of its connections.
//!
//! Checking one takes three signatures, which is about a third of a handshake. The result depends on nothing but the
//! certificate's bytes and the root's key. Every handshake still proves that the caller holds the certificate's key, and
//! every request is still checked for dates and revocation.

use std::collections::HashMap;

use parking_lot::Mutex;
use wardround_identity::{Caller, Digest, PublicKey};

/// No honest certificate is this long. A stolen cluster key, even a replaced one, can sign any number that take 64 KB.
const MAX_REMEMBERED_BYTES: usize = 1024;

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
        if caller != Caller::Stranger && der.len() <= MAX_REMEMBERED_BYTES {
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
    use std::time::Duration;

    use rustls::SignatureScheme;
    use wardround_identity::{Role, Root, SigningKey, Terms, Time};

    use super::*;
    use crate::tls::tls_key;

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

    /// Whoever has stolen a cluster key, even a replaced one, can sign any number of these.
    #[test]
    fn a_padded_certificate_is_not_remembered() {
        let root = Root::generate(vec![]);
        let (known, thief) = (KnownCallers::new(root.public(), 2), root.node_kit(1, &Terms::default()));
        let usual = root.cluster.issue(&thief.membership(), Time::now(), Duration::from_secs(60));
        assert_ne!(known.proved_by(&padded(usual.der(), &root.cluster.key)), Caller::Stranger);
        assert!(known.members.lock().is_empty());

        let longest = root.kit("n".repeat(64).parse().unwrap(), Role::Operator, &Terms::default());
        let usual = root.cluster.issue(&longest.membership(), Time::now(), Duration::from_secs(60));
        known.proved_by(usual.der());
        assert_eq!(known.members.lock().len(), 1);
    }

    /// The same certificate with a serial number of 60,000 bytes.
    fn padded(der: &[u8], issuer: &SigningKey) -> Vec<u8> {
        let long = |tag, body: &[u8]| [&[tag, 0x82], &(body.len() as u16).to_be_bytes(), body].concat();
        let (fields, signature) = der[8..].split_at(der.len() - 8 - 74);
        let (version, after_serial) = (&fields[..5], &fields[7 + usize::from(fields[6])..]);
        let signed = long(0x30, &[version, &long(2, &[1; 60_000]), after_serial].concat());
        let signer = tls_key(issuer).choose_scheme(&[SignatureScheme::ED25519]).unwrap();
        long(0x30, &[&signed, &signature[..10], &signer.sign(&signed).unwrap()].concat())
    }
}
