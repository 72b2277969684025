//! Differential privacy with noise that is split among the sites: the distributed discrete Gaussian mechanism of
//! Kairouz, Liu and Steinke (ICML 2021).
//!
//! The alliance's root signs a study's [`Privacy`] terms. In each round a site draws its share of the [`Noise`], and commits
//! to it. `wardround-encoding` clips, rotates and rounds the update that is added to it. Each upload spends some [`Rho`] of the
//! hospital's budget. `spec/privacy.md` has the whole argument.

mod accounting;
mod noise;
mod terms;

pub use accounting::Rho;
pub use noise::Noise;
pub use terms::{BadPrivacy, Privacy, Request, StudySize, Unit};
