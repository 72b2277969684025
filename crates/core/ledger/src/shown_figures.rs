//! Which pooled figures the audit log has for each version of a study.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use wardround_model::Metrics;

/// For each figure's name, the versions at which its number of [silent sites](Metrics::silent_sites) has changed. That
/// number is `None` while the figure is not shown.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ShownFigures(BTreeMap<String, Vec<(u64, Option<u32>)>>);

impl ShownFigures {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn silent_sites(&self, name: &str, version: u64) -> Option<u32> {
        let changes = self.0.get(name)?;
        changes[..changes.partition_point(|&(since, _)| since <= version)].last()?.1
    }

    /// `is_again` says that this version has had figures before, which stay in the audit log.
    pub fn note(&mut self, version: u64, metrics: Option<&Metrics>, is_again: bool) {
        for name in metrics.into_iter().flat_map(Metrics::shown) {
            self.0.entry(name.clone()).or_default();
        }
        for (name, changes) in &mut self.0 {
            let (before, now) =
                (changes.last().and_then(|it| it.1), metrics.and_then(|it| it.silent_sites(name)));
            if now != before && (now.is_some() || !is_again) {
                changes.push((version, now));
            }
        }
    }
}
