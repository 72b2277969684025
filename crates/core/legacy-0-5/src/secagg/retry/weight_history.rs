//! The weights in all of a study's opened sums, in little more room than their changes take.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Each site's declared weight in each *period*. A period lasts until an opened sum has a site with a new weight, or a
/// site gets a new key.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct WeightHistory {
    period: u32,
    /// By the site's number, each of its weights with the first period that had it.
    changes: BTreeMap<u32, Vec<(u32, u32)>>,
    /// The first period of each site's latest key, if it has had another.
    new_keys: BTreeMap<u32, u32>,
}

impl WeightHistory {
    /// Takes the weights of a sum, by the sites' numbers. Returns the period under which they can be looked up.
    pub fn note(&mut self, weights: &BTreeMap<u32, u32>) -> u32 {
        let latest = |site| self.weight(site, self.period);
        if weights.iter().any(|(&site, &weight)| latest(site).is_some_and(|before| before != weight)) {
            self.period += 1;
        }
        for (&site, &weight) in weights {
            if self.weight(site, self.period) != Some(weight) {
                self.changes.entry(site).or_default().push((self.period, weight));
            }
        }
        self.period
    }

    pub fn note_new_key(&mut self, site: u32) {
        self.period += 1;
        self.new_keys.insert(site, self.period);
    }

    pub fn has_new_key_since(&self, site: u32, period: u32) -> bool {
        self.new_keys.get(&site).is_some_and(|&since| since > period)
    }

    pub fn weight(&self, site: u32, period: u32) -> Option<u32> {
        let changes = self.changes.get(&site)?;
        let known = &changes[..changes.partition_point(|&(since, _)| since <= period)];
        known.last().map(|&(_, weight)| weight)
    }
}
