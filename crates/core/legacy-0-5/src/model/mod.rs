//! What a study trains: the model's file, how a mean update moves it, and how good it is.
//!
//! An `Update` is a site's new weights minus the old ones. A `ServerStep` makes the next version from their sum.

mod limits;
mod metrics;
mod optimizer;
mod schedule;
mod sums;

pub use wardround_legacy::model::tensor_terms;

pub use self::tensor_terms::TensorTerms;
pub use limits::UpdateLimits;
pub use metrics::{BadMetric, Disclosure, MetricKind, MetricTerms, Metrics, SiteMetrics};
pub use optimizer::{Optimizer, Real};
pub use schedule::{BadSchedule, Schedule};
pub use sums::{BadSums, SumTerms};
