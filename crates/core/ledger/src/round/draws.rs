//! What a noised round leaves to chance.
//!
//! Applying an entry has no randomness. But every node makes the same signature with the cluster's key, and no site can.

use serde::Serialize;
use wardround_identity::{Digest, Signature, Statement};
use wardround_secagg::Side;

use crate::Authority;

/// The seed of the rotation, which no site may know before it has pledged its noise. `context` is the digest of the
/// context without that seed.
pub(super) fn rotation(context: Digest, authority: &Authority) -> Digest {
    Digest::of_value("wardround rotation seed v1", &unguessable(context, authority))
}

/// The side to open, which no site may know while it can still drop out. `seal` is the digest of the seal without it.
pub(super) fn side(seal: Digest, authority: &Authority) -> Side {
    let coin = Digest::of_value("wardround side v1", &unguessable(seal, authority));
    Side::BOTH[usize::from(coin.as_bytes()[0] & 1)]
}

fn unguessable(subject: Digest, authority: &Authority) -> Signature {
    #[derive(Serialize)]
    struct Draw(Digest);
    impl Statement for Draw {
        const DOMAIN: &'static str = "wardround draw v1";
    }
    authority.cluster_key.sign(Draw(subject)).signature
}
