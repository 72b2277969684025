//! The one failover client: which nodes there are, which of them to ask, and when to try another.
//!
//! [`Nodes`] holds what a caller knows of the cluster, and a [`Route`] takes one request from node to node until it has
//! a verdict. Both renew the certificate and follow changes of the cluster on the way. A site's agent uses them
//! directly. Commands and the dashboard use them through [`Client`](crate::Client).
//!
//! The two kinds of caller differ in how they tell that a node is dead:
//!
//! - A site keeps a long poll open (`poll`), and its requests follow that poll from node to node. It never gives up, and
//!   its tasks in [`upkeep`] run beside the requests.
//! - A `Client` has no poll and no task of its own. It gives each try a time limit, and gives up after its timeout.

mod addresses;
mod aggregators;
mod allowance;
mod backoff;
mod link;
mod nodes;
mod picker;
mod poll;
mod renewal;
mod route;
mod silence;
pub mod upkeep;

pub use self::backoff::Backoff;
pub use self::link::{Link, ModelPieces, UploadPieces};
pub use self::nodes::{Nodes, ShutOut};
pub use self::picker::Picker;
pub use self::route::{Activity, Outcome, Route};
