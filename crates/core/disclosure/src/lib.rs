//! Which sums and figures a study may open.
//!
//! A site's update changes little from one version to the next. So two sums that differ by one site show that site's
//! update to everyone who has both. One rule prevents that:
//!
//! > Every sum that a study opens is over whole teams of at least three sites, and the teams stay the same.
//!
//! - [`Teams`] is a study's list of teams, and checks that a counted set is made of whole ones.
//! - [`Rule`] says what a team must be under a charter. It cuts sites into teams, and mends teams for a revision.
//! - [`Counting`] answers who can be counted, and [`Idleness`] deals with sites whose update is zero.
//! - [`Turnout`] gives the price: the chance that too few teams are whole for the quorum.
//!
//! A study that accepts `changing_sites` or adds noise has *teams of one*: it has no `Rule`, and counts whoever delivers.
//!
//! Pooled figures can also be subtracted across studies, whose teams differ. [`figures`] holds one against another of the
//! same model, and [`combinations`] against several. The small counts within one round are hidden where they are decoded.

pub mod combinations;
mod counting;
mod cutting;
pub mod figures;
mod idleness;
mod mending;
mod rule;
mod teams;
mod turnout;

pub use counting::{Counting, Mates};
pub use idleness::{IdleSites, Idleness};
pub use mending::{BadMending, Mended};
pub use rule::{Form, LEAST_TEAM, Rule, Unfit};
pub use teams::{NotWhole, SiteWeights, Team, Teams};
pub use turnout::{Turnout, USUAL_DROPOUT};
