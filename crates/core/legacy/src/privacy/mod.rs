//! A charter's terms for differential privacy, and the budget that an audit line reports as spent.

mod accounting;
mod terms;

pub use accounting::Rho;

pub use terms::{BadPrivacy, Privacy};
