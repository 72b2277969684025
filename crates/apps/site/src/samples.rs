//! All that a site stores, for comparison with the samples of each release.

use wardround_protocol::release::STATE_FORMATS;
use wardround_samples::{Maker, Samples, assert_every_type_is_sampled, variants};

use crate::activity::{Act, Entry};
use crate::agent::store::Owner;
use crate::agent::training::used_models::UsedModel;
use crate::budget::record;
use crate::machine::Memory;
use crate::mandates;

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
    let in_use = |maker: &mut Maker| {
        let mut used: UsedModel = maker.make();
        used.is_freed = false;
        used
    };
    let mut samples = Samples::new("site-state", STATE_FORMATS.range());
    samples
        .frozen_before(4, &["memory"])
        .binary::<(Owner, Memory)>("memory")
        .json_from("activity", acts.map(as_an_entry))
        .json::<record::Line>("budget line")
        .json::<mandates::Stored<mandates::Record>>("mandate")
        .json_from("used model", [in_use])
        .check();
    // The kit has these lines, so a new kind of them leaves the state folder's format as it is.
    let mut in_the_kit = Samples::new("site-kit", 1..=1);
    in_the_kit.json::<UsedModel>("freed model").check();
    // A person writes the policy, and its own tests hold it to the hospital's guide. `Keyed` reads a part of a used model.
    assert_every_type_is_sampled(
        &[samples, in_the_kit],
        &["apps/site", "core/site-machine"],
        &[
            "site::policy::",
            "site::agent::training::line_index::Keyed",
            // The kits of the stored alliances have these.
            "site::studies::listed_folders::StateFolder",
            // Losing its file costs only time.
            "site::studies::ended_runs::End",
        ],
    );
}
