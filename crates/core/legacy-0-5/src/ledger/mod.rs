//! The replicated state machine.
//!
//! A `Ledger` holds what the whole alliance shares: the roster of sites, the nodes and the end of the audit log. All
//! that belongs to one study, such as its versions, its round and its inquests, is one `Study`.
//!
//! Every node applies the same `Entry`s to its own `Ledger` and gets the same state and the same audit lines.
//! Nothing here does I/O.

pub mod alliance;
pub mod command;
pub mod disclosure;
pub mod format;
pub mod ledger;
pub mod outcome;
pub mod round;

pub mod studies;
pub mod study;
pub mod versions;

pub use alliance::audit::Authority;
pub use alliance::nodes::{BootId, NodeId};
pub use alliance::roster::{Enrolment, Roster};
pub use command::deadline::Deadline;
pub use command::proven::ProvenUpload;
pub use command::share_files::{ShareCheck, ShareFile, SharePlace, ShareTable};
pub use command::{Batch, Command, Decision, Entry, Finding, Inquiry, NewVersion, Refused, RelayedSum};

pub use format::import;
pub use ledger::{Applied, Backup, Ledger};

pub use outcome::rejection::Rejection;
pub use outcome::{Outcome, Verdict};

pub use round::{Admission, Round};

pub use studies::Studies;
pub use study::Study;

pub use study::standing::Suspicions;
pub use versions::Versions;
