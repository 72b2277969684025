//! Reads a sum of metrics for the tests that are not about disclosure.

use wardround_model::{Disclosure, MetricTerms, Metrics, Pooling};

/// Small counts are shown, so that these tests can check them. The test `disclosure` is about hiding them.
pub fn from_sum(words: &[u32], terms: &MetricTerms, counted_sites: u32) -> Option<Metrics> {
    let disclosure = Disclosure { least_cell: 1 };
    Pooling { terms, disclosure, counted_sites, weight: 0, evaluated_version: 0 }.read(words)
}
