//! Which pooled figures the audit log has for each version of a study.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use wardround_identity::Digest;
use wardround_model::Metrics;

use crate::Roster;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ShownFigures {
    /// Each figure's number of [silent sites](Metrics::silent_sites), which is `None` while the figure is not shown.
    silent: BTreeMap<String, Changes<Option<u32>>>,
    /// The hash of each site's key, cut short, by its enrolment number. The blur of its counts follows from that key.
    keys: BTreeMap<u32, Changes<[u8; 8]>>,
    /// The weight that each site has declared. When it changes, so have the site's records.
    weights: BTreeMap<u32, Changes<u32>>,
    /// Each figure's number of records, in a study that trains nothing.
    records: BTreeMap<String, Changes<u64>>,
}

/// The versions at which something has changed, each with the new value.
type Changes<T> = Vec<(u64, T)>;

impl ShownFigures {
    pub fn is_empty(&self) -> bool {
        self.silent.is_empty()
    }

    pub fn silent_sites(&self, name: &str, version: u64) -> Option<u32> {
        value_at(self.silent.get(name)?, version)?
    }

    /// Notes the keys with which the sites have evaluated this version.
    pub fn note_keys(&mut self, version: u64, roster: &Roster) {
        for (site, key) in keys(roster) {
            note_change(self.keys.entry(site).or_default(), version, key);
        }
    }

    pub fn note_weights(&mut self, version: u64, weights: &BTreeMap<u32, u32>) {
        for (&site, &weight) in weights {
            note_change(self.weights.entry(site).or_default(), version, weight);
        }
    }

    /// Those of these sites that had declared another weight when they evaluated this version. Two studies may cap their
    /// weights differently, so they are compared only up to `cap`.
    pub fn other_weights(&self, version: u64, weights: &BTreeMap<u32, u32>, cap: u32) -> BTreeSet<u32> {
        let earlier = |site| value_at(self.weights.get(site)?, version);
        let changed = weights
            .iter()
            .filter(|&(site, &now)| earlier(site).is_some_and(|it| it.min(cap) != now.min(cap)));
        changed.map(|(&site, _)| site).collect()
    }

    pub fn note_records(&mut self, version: u64, metrics: &Metrics) {
        for (name, records) in metrics.shown().filter_map(|name| Some((name, metrics.records_of(name)?))) {
            note_change(self.records.entry(name.clone()).or_default(), version, records);
        }
    }

    pub fn records(&self, name: &str, version: u64) -> Option<u64> {
        value_at(self.records.get(name)?, version)
    }

    /// Each site that has had another key than it has now, with the first version that it may have evaluated under this one.
    pub fn new_keys(&self, roster: &Roster) -> Vec<(u32, u64)> {
        let since = |(site, key)| match self.keys.get(&site)?[..] {
            [.., (_, last)] if last != key => Some((site, u64::MAX)),
            [.., _, (since, _)] => Some((site, since)),
            _ => None,
        };
        keys(roster).filter_map(since).collect()
    }

    /// `is_again` says that this version has had figures before, which stay in the audit log.
    pub fn note(&mut self, version: u64, metrics: Option<&Metrics>, is_again: bool) {
        for name in metrics.into_iter().flat_map(Metrics::shown) {
            self.silent.entry(name.clone()).or_default();
        }
        for (name, changes) in &mut self.silent {
            let (before, now) =
                (changes.last().and_then(|it| it.1), metrics.and_then(|it| it.silent_sites(name)));
            if now != before && (now.is_some() || !is_again) {
                changes.push((version, now));
            }
        }
    }
}

fn note_change<T: PartialEq>(changes: &mut Changes<T>, version: u64, value: T) {
    if changes.last().is_none_or(|(_, last)| *last != value) {
        changes.push((version, value));
    }
}

fn value_at<T: Copy>(changes: &Changes<T>, version: u64) -> Option<T> {
    changes[..changes.partition_point(|&(since, _)| since <= version)].last().map(|&(_, value)| value)
}

fn keys(roster: &Roster) -> impl Iterator<Item = (u32, [u8; 8])> {
    roster.sites().map(|(_, site)| {
        let hash = Digest::of_value("wardround site key v1", &site.membership.body.key);
        (site.number, *hash.as_bytes().first_chunk().expect("a digest has 32 bytes"))
    })
}
