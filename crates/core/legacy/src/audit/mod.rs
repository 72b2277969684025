//! The rules by which release 0.3.0 judged the lines of an audit log in format 6 or 7.
//!
//! The running verifier checks the Merkle tree and its signatures, which are the same in every format, and passes each old
//! line here. At a `migrated` line it takes over what these rules have learned, which is why their fields are public.

mod authors;
mod flaw;
mod history;
mod inquests;
mod retries;
mod roster;
mod round;
mod study;

pub use authors::Authors;
pub use flaw::Flaw;
pub use history::History;
pub use inquests::Inquests;
pub use retries::{Era, Retries};
pub use roster::Roster;
pub use round::Round;
pub use study::{Study, Tally};
