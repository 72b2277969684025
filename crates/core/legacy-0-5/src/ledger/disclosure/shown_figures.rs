//! Which figures the audit log has for each version of a study, and which records are behind them.

use std::collections::{BTreeMap, BTreeSet};

use crate::model::{Metrics, SiteMetrics};
use serde::{Deserialize, Serialize};
use wardround_identity::Digest;

use crate::ledger::Roster;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShownFigures {
    pub pooled: Figures<Extent>,
    /// For each site that shows its own figures, their numbers of records.
    pub own: BTreeMap<String, Figures<u64>>,
    /// The hash of each site's key, cut short, by its enrolment number. The blur of its counts follows from that key.
    pub keys: BTreeMap<u32, Changes<[u8; 8]>>,
    /// The weight that each site has declared. When it changes, so have the site's records.
    pub weights: BTreeMap<u32, Changes<u32>>,
    pub blurred: Changes<bool>,
    pub evaluated_twice: BTreeSet<u64>,
}

/// One evaluation of a version. A version that was scored is evaluated again if its study goes on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Occasion {
    pub version: u64,
    pub is_again: bool,
}

/// What a pooled figure covers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Extent {
    /// The number of silent sites.
    pub silent: u32,
    pub records: Option<u64>,
}

/// Each figure by its name. It is `None` while that figure is not shown.
type Figures<T> = BTreeMap<String, Changes<Option<T>>>;

/// When something has changed, each time with the new value.
type Changes<T> = Vec<(Occasion, T)>;

impl Extent {
    /// Figures of format 6 have no provenance, and are taken to cover every counted site.
    pub fn of_each(metrics: &Metrics) -> BTreeMap<String, Self> {
        if metrics.provenance.is_none() {
            let values = [("loss", metrics.loss()), ("auroc", metrics.auroc()), ("auprc", metrics.auprc())];
            let named = metrics.named.iter().filter(|it| it.1.is_some()).map(|it| it.0.as_str());
            let names = values.into_iter().filter(|it| it.1.is_some()).map(|it| it.0).chain(named);
            return names
                .map(|it| (it.into(), Self { silent: 0, records: metrics.records_of(it) }))
                .collect();
        }
        let of = |name| Some(Self { silent: metrics.silent_sites(name)?, records: metrics.records_of(name) });
        metrics.shown().filter_map(|name| Some((name.clone(), of(name)?))).collect()
    }
}

impl ShownFigures {
    pub fn is_empty(&self) -> bool {
        self.pooled.is_empty() && self.own.is_empty()
    }

    pub fn occasions(&self, version: u64) -> impl Iterator<Item = Occasion> {
        let again = self.evaluated_twice.contains(&version).then_some(true);
        [false].into_iter().chain(again).map(move |is_again| Occasion { version, is_again })
    }

    pub fn extent(&self, name: &str, occasion: Occasion) -> Option<Extent> {
        value_at(self.pooled.get(name)?, occasion)?
    }

    pub fn own_records(&self, site: &str, name: &str, occasion: Occasion) -> Option<u64> {
        value_at(self.own.get(site)?.get(name)?, occasion)?
    }

    /// The records behind this figure at each site that shows its own.
    pub fn all_own_records(&self, name: &str, occasion: Occasion) -> BTreeMap<&String, u64> {
        self.own.keys().filter_map(|site| Some((site, self.own_records(site, name, occasion)?))).collect()
    }

    pub fn was_blurred(&self, occasion: Occasion) -> bool {
        value_at(&self.blurred, occasion) == Some(true)
    }

    /// The last weight that each site had declared by then.
    pub fn weights(&self, occasion: Occasion) -> impl Iterator<Item = (u32, u32)> {
        self.weights.iter().filter_map(move |(&site, changes)| Some((site, value_at(changes, occasion)?)))
    }

    /// The sites that had another key then than they have in `keys`.
    pub fn rekeyed(&self, occasion: Occasion, keys: &[(u32, [u8; 8])]) -> impl Iterator<Item = u32> {
        let earlier = move |site| {
            let changes = self.keys.get(site)?;
            // Format 8 noted no keys, so the first that is known stands for those before.
            value_at(changes, occasion).or(changes.first().map(|it| it.1))
        };
        keys.iter().filter(move |(site, key)| earlier(site).is_some_and(|it| it != *key)).map(|it| it.0)
    }

    pub fn note_sites(&mut self, occasion: Occasion, keys: &[(u32, [u8; 8])], weights: &BTreeMap<u32, u32>) {
        for &(site, key) in keys {
            note_change(self.keys.entry(site).or_default(), occasion, key);
        }
        for (&site, &weight) in weights {
            note_change(self.weights.entry(site).or_default(), occasion, weight);
        }
    }

    /// `is_again` says that this version has had figures before, which stay in the audit log.
    pub fn note(&mut self, version: u64, metrics: Option<&Metrics>, is_again: bool) {
        let (occasion, none) = (Occasion { version, is_again }, Metrics::default());
        let metrics = metrics.unwrap_or(&none);
        self.evaluated_twice.extend(is_again.then_some(version));
        if metrics.provenance.is_some() {
            note_change(&mut self.blurred, occasion, metrics.is_blurred());
        }
        note_figures(&mut self.pooled, occasion, Extent::of_each(metrics));
        metrics.by_site.keys().for_each(|site| _ = self.own.entry(site.clone()).or_default());
        for (site, figures) in &mut self.own {
            let records = metrics.by_site.get(site).map(SiteMetrics::records_of_each);
            note_figures(figures, occasion, records.unwrap_or_default());
        }
    }
}

fn note_figures<T: Copy + PartialEq>(figures: &mut Figures<T>, occasion: Occasion, now: BTreeMap<String, T>) {
    now.keys().for_each(|name| _ = figures.entry(name.clone()).or_default());
    for (name, changes) in figures {
        note_change(changes, occasion, now.get(name).copied());
    }
}

fn note_change<T: PartialEq>(changes: &mut Changes<T>, occasion: Occasion, value: T) {
    if changes.last().is_none_or(|(_, last)| *last != value) {
        changes.push((occasion, value));
    }
}

fn value_at<T: Copy>(changes: &Changes<T>, occasion: Occasion) -> Option<T> {
    changes[..changes.partition_point(|&(since, _)| since <= occasion)].last().map(|&(_, value)| value)
}

pub fn keys(roster: &Roster) -> impl Iterator<Item = (u32, [u8; 8])> {
    roster.sites().map(|(_, site)| {
        let hash = Digest::of_value("wardround site key v1", &site.membership.body.key);
        (site.number, *hash.as_bytes().first_chunk().expect("a digest has 32 bytes"))
    })
}
