//! Metrics: what sites measure on their records, and send under the same mask as their updates.
//!
//! A charter declares them in its `MetricTerms`. A trainer's `Evaluation` becomes words of its upload, and the sum
//! of those words becomes the alliance's [`Metrics`]. `docs/metrics.md` is the specification.

mod pooled;
pub mod stored;
mod terms;

pub use pooled::{Figure, Metrics, Provenance};
pub use terms::{BadMetric, MetricTerms};
