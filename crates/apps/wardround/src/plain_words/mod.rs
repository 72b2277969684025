//! A study's terms and their risks in plain words, for the people who sign, approve or plan it.

pub mod charter;
pub mod choosing;
pub mod code;
pub mod mandate;
pub mod privacy;
mod revision;
mod sums;
pub mod teams;
pub mod weight_cap;
