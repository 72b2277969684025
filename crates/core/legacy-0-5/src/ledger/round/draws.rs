//! What a noised round leaves to chance.
//!
//! Applying an entry has no randomness. But every node makes the same signature with the cluster's key, and no site can.

use crate::protocol::{Seal, SealSummary};
use crate::secagg::SideKey;
use serde::Serialize;
use wardround_identity::{Digest, Signature, Statement};

use crate::ledger::Authority;

impl Authority {
    /// Tosses the side that a noised round with this seal opens. It ignores what the seal says of the side.
    pub fn side_key(&self, seal: &Seal) -> SideKey {
        let signature = unguessable(SealSummary { side: None, ..seal.summary() }.digest(), self);
        SideKey::from_seed(Digest::of_value("wardround side v1", &signature).as_bytes())
    }
}

/// The seed of the rotation, which no site may know before it has pledged its noise. `context` is the digest of the
/// context without that seed.
pub fn rotation(context: Digest, authority: &Authority) -> Digest {
    Digest::of_value("wardround rotation seed v1", &unguessable(context, authority))
}

fn unguessable(subject: Digest, authority: &Authority) -> Signature {
    #[derive(Serialize)]
    struct Draw(Digest);
    impl Statement for Draw {
        const DOMAIN: &'static str = "wardround draw v1";
    }
    authority.cluster_key.sign(Draw(subject)).signature
}
