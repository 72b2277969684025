//! Sites that the simulator sets to lie. The coordinator's promises hold for them too, but not the agent's.

use std::collections::BTreeMap;

use crate::record::{Entry, Fact};

/// The blows after which uploads go out in a site's name that its agent did not send.
const LIES: [&str; 16] = [
    "boosted_update",
    "claims_other_sites_id",
    "endless_body",
    "enrolled_but_not_invited",
    "future_round",
    "one_byte_per_second",
    "one_element_short",
    "one_masked_element_corrupted_before_signing",
    "random_masked_payload",
    "random_protocol_bytes",
    "replay_previous_round",
    "revoke",
    "revoke_and_enrol_new_site",
    "rotate_and_use_both",
    "same_update_to_every_replica",
    "two_different_updates",
];

/// When each first lied.
pub struct Hostile(BTreeMap<String, u64>);

impl Hostile {
    pub fn of(record: &[Entry]) -> Self {
        let liars = record.iter().rev().filter_map(|entry| match &entry.fact {
            Fact::Struck { site, blow } if LIES.contains(&blow.as_str()) => Some((site.clone(), entry.at_us)),
            _ => None,
        });
        Self(liars.collect())
    }

    pub fn includes(&self, party: &str, at_us: u64) -> bool {
        party.starts_with("stranger-") || self.0.get(party).is_some_and(|since_us| *since_us <= at_us)
    }
}
