//! The rules by which releases 0.4.0 and 0.5.0 judged audit lines, and what they remember of the lines so far.

pub mod authors;
pub mod flaw;
pub mod history;
pub mod inquests;
pub mod old_ranking;
pub mod retries;
pub mod roster;
pub mod round;
pub mod study;
