//! Checks what clients sent and got back in a run against the promises listed in `spec/promises.md`.
//!
//! It was written from the documents and the wire formats, and shares no code or types with the system. The record is
//! trusted, since the simulator wrote it. Whatever a node said, its audit export included, is not.

mod cluster_config;
mod faults;
mod findings;
mod hostile;
mod log;
mod promises;
mod record;
mod rounds;
mod run;
mod signatures;
mod studies;
mod tree;

pub use findings::Violation;
pub use run::{Run, Unreadable};
pub use studies::{check_folder, check_studies};

/// Every promise that one study of a run broke.
pub fn check(run: &Run) -> Vec<Violation> {
    let mut found = findings::Findings::default();
    for promise in promises::ALL {
        promise(run, &mut found);
    }
    found.into_violations()
}
