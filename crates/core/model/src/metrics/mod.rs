//! Metrics: what sites measure on their records, and send under the same mask as their updates.
//!
//! A charter declares them in its [`MetricTerms`]. A trainer's [`Evaluation`] becomes words of its upload, and
//! [`Pooling`] turns the sum of those words into the alliance's [`Metrics`]. `spec/metrics.md` is the specification.

mod ballot;
mod blur;
mod blur_errors;
mod blurred_areas;
mod disclosure;
mod evaluation;
mod limbs;
mod measurement;
mod own_areas;
mod pooled;
mod pooling;
mod scores;
mod tally;
mod terms;
mod unusual;
mod words;

pub use ballot::{Ballot, OwnFigure, Vote};
pub use evaluation::{Evaluation, EvaluationError};
pub use measurement::Measurement;
pub use pooled::{Figure, Metrics, Provenance, SiteMetrics, short};
pub use pooling::Pooling;
pub use terms::{BadMetric, Disclosure, MetricKind, MetricTerms};
pub use words::Reporter;
