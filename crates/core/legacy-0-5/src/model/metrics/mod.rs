//! Metrics: what sites measure on their records, and send under the same mask as their updates.
//!
//! A charter declares them in its `MetricTerms`. A trainer's `Evaluation` becomes words of its upload, and
//! `Pooling` turns the sum of those words into the alliance's `Metrics`. `docs/metrics.md` is the specification.

mod pooled;
mod terms;

pub use pooled::{Metrics, SiteMetrics};
pub use terms::{BadMetric, Disclosure, MetricKind, MetricTerms};
