//! All that a site stores, for comparison with the samples of each release.

use wardround_protocol::release::STATE_FORMATS;
use wardround_samples::{Maker, Samples, assert_every_type_is_sampled, variants};

use crate::activity::{Act, Entry};
use crate::agent::store::Owner;
use crate::agent::training::used_models::UsedModel;
use crate::budget::record;
use crate::machine::Memory;

#[test]
fn samples() {
    let acts = variants!(Act:
        Invited {},
        Keys {},
        Shares {},
        Proof {},
        Withdrew { cause },
        Offer {},
        Upload {},
        Refused { reason },
        SpeedTest {}
    );
    let as_an_entry = |act: fn(&mut Maker) -> Act| {
        move |maker: &mut Maker| Entry {
            at: maker.make(),
            round: maker.make(),
            act: act(maker),
            bytes: maker.make(),
        }
    };
    let mut samples = Samples::new("site-state", STATE_FORMATS.range());
    samples
        .frozen_before(3, &["memory"])
        .binary::<(Owner, Memory)>("memory")
        .json_from("activity", acts.map(as_an_entry))
        .json::<record::Line>("budget line")
        .json::<UsedModel>("used model")
        .check();
    // A person writes the policy, and its own tests hold it to the hospital's guide.
    assert_every_type_is_sampled(&[samples], &["apps/site", "core/site-machine"], &["site::policy::"]);
}
