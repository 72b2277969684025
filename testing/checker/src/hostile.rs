//! Sites that the simulator sets to lie. The coordinator's promises hold for them too, and so do the agent's in every
//! round but those of the lie.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use crate::record::{Entry, Fact, Upload};

/// By site: when each lie began, and the rounds for which it sends uploads that the agent did not.
pub struct Hostile(BTreeMap<String, Vec<(u64, RangeInclusive<u64>)>>);

impl Hostile {
    pub fn of(record: &[Entry]) -> Self {
        let mut lies = BTreeMap::<_, Vec<_>>::new();
        for entry in record {
            if let Fact::Struck { site, round, blow } = &entry.fact
                && let Some(rounds) = forged_rounds(blow, *round)
            {
                lies.entry(site.clone()).or_default().push((entry.at_us, rounds));
            }
        }
        Self(lies)
    }

    pub fn may_have_forged(&self, party: &str, upload: &Upload, at_us: u64) -> bool {
        let mut lies = self.0.get(party).into_iter().flatten();
        party.starts_with("stranger-")
            || lies.any(|(since_us, rounds)| *since_us <= at_us && rounds.contains(&upload.round))
    }
}

fn forged_rounds(blow: &str, round: u64) -> Option<RangeInclusive<u64>> {
    match blow {
        "boost_behind_honest_commitments"
        | "boosted_update"
        | "claims_other_sites_id"
        | "endless_body"
        | "enrolled_but_not_invited"
        | "false_size_report"
        | "one_byte_per_second"
        | "one_element_short"
        | "one_masked_element_corrupted_before_signing"
        | "random_masked_payload"
        | "rotate_and_use_both"
        | "same_update_to_every_replica"
        | "spike"
        | "two_different_updates" => Some(round..=round),
        "future_round" => Some(round + 1..=round + 1),
        "replay_previous_round" => Some(0..=round),
        // The agent is shut out, and the simulator goes on sending in its name.
        "revoke" | "revoke_and_enrol_new_site" => Some(round..=u64::MAX),
        _ => None,
    }
}
