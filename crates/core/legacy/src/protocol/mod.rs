//! The signed statements, the messages in the log, and the audit lines.

pub mod bounded;
mod charter_risks;
pub mod checkpoint;
pub mod cluster_config;
mod cohort;
mod encoding_status;
mod event;
pub mod format;
mod hyperparameters;
mod inquest;
pub mod members;
pub mod numbering;
mod offence;
mod operation;
mod order;
mod refusal;
pub mod release;
pub mod retry;
mod risks;
mod round;
pub mod series;
mod shares;
mod site_events;
mod site_message;
pub mod spelling;
mod standing;
mod status;
mod study;

pub use checkpoint::Checkpoint;
pub use cluster_config::{ClusterConfig, NodeChange, NodeRevocation};
pub use cohort::{Cohort, Member, Placed};

pub use encoding_status::{EncodingStatus, RECENT_VERSIONS, RepeatedRound};
pub use event::{AllianceEvent, Event, Line, Subject};
pub use hyperparameters::{ForbiddenChange, Hyperparameters};
pub use inquest::*;
pub use members::Members;
pub use offence::{Conviction, Offence, Packed};
pub use operation::{Operation, Restoration, Steering};
pub use order::{Act, Order, Proof};
pub use refusal::{AbortReason, Refusal};
pub use retry::RetryWaiver;
pub use risks::{ModelUse, Risk};
pub use round::*;

pub use series::{FirstModel, Series};
pub use shares::{Complaint, Exhibit, Grievance, WrongSecret, WrongShare};

pub use site_events::{Cursor, Stage};
pub use site_message::SiteMessage;

pub use standing::{Mode, Standing};
pub use status::{Participation, PrivacySpent};
pub use study::{Charter, Graph, InvalidStudy, MAX_INVITED, Settings, Target, Version};
