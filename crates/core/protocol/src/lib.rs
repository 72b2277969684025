//! What sites, readers, operators and the coordinator say to each other. `wardround-client` carries it over HTTP.

mod api;
mod bounded;
mod checkpoint;
mod cohort;
mod event;
mod inquest;
mod lineup;
mod news;
mod offence;
mod operation;
mod receipt;
mod recipe;
mod refusal;
mod retry;
mod round;
mod shares;
mod site_message;
mod standing;
mod status;
mod study;
mod study_file;
mod timing;

pub use api::*;
pub use checkpoint::Checkpoint;
pub use cohort::{Cohort, Member, Placed, Placement, weights_of};
pub use event::{Event, Line, Subject};
pub use inquest::*;
pub use lineup::{ClusterStatus, Lineup, NodeChange, NodeStatus, Recovery};
pub use news::{Cursor, Holding, KeepUp, News, Notice, Poll, Stage};
pub use offence::{Conviction, Offence, Packed};
pub use operation::{NewStudy, Operation, Restoration, Steering};
pub use receipt::{BadReceipt, Receipt};
pub use recipe::{ForbiddenChange, Range, Recipe};
pub use refusal::{AbortReason, Problem, Refusal};
pub use retry::{RetryWait, RetryWaiver};
pub use round::*;
pub use shares::{Complaint, DealtShare, Exhibit, Grievance, WrongSecret, WrongShare};
pub use site_message::SiteMessage;
pub use standing::{Mode, Standing};
pub use status::{Health, PeerHealth, Progress, SiteStatus, Status, Turnout};
pub use study::{
    Charter, Graph, InvalidStudy, MAX_COLLUDERS, MAX_INVITED, MAX_MODEL_BYTES, Settings, Target, Version,
    usual_colluders,
};
pub use study_file::{BadLimits, Definition, StudyFile, StudyFileError, TargetTable, read_clip_norm};
pub use timing::Timing;
