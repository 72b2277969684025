//! The parts of a charter, of a study's settings and of an audit line that describe the model.

mod limits;
mod metrics;
mod optimizer;
pub mod tensor_terms;

pub use limits::UpdateLimits;
pub use metrics::{BadMetric, MetricTerms, Metrics, stored as stored_metrics};
pub use optimizer::{Optimizer, Real};

pub use tensor_terms::TensorTerms;
