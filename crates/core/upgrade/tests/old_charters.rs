//! Today's types read every charter of releases 0.4.0 and 0.5.0 as the frozen ones do.

use wardround_identity::{Statement, codec};
use wardround_legacy_0_5::protocol as old;
use wardround_protocol::Charter;
use wardround_samples::Maker;

/// If this fails, a type that old charters share with today's has changed. Copy its old form to `charter/old`.
#[test]
fn an_old_charter_keeps_its_bytes_its_text_and_its_digests() {
    let samples = Maker::default().repeat(Maker::make::<old::Charter>);
    assert!(samples.iter().any(|it| it.as_old().is_some()) && samples.iter().any(|it| it.as_old().is_none()));
    for old in samples {
        let bytes = codec::encode(&old);
        let new: Charter = codec::decode(&bytes).unwrap();
        assert_eq!(codec::encode(&new), bytes);
        assert_eq!(serde_json::to_string(&new).unwrap(), serde_json::to_string(&old).unwrap());
        assert_eq!((new.digest(), new.signed_digest()), (old.digest(), old.signed_digest()));
    }
}
