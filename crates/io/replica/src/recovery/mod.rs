//! Keeps Raft safe when a disk comes back old or empty. `journal/recovery-gate.md` has the argument.
//!
//! - [`gate`] keeps a starting voter silent until its [`survey`] shows the most that it may have promised before;
//! - [`crate::peers::incarnations`] and [`crate::peers::tally`] keep others from counting on what it said in an earlier incarnation;
//! - [`claim`] lets a voter start with a bare majority, if its witness or its [`farewell`] shows that it has lost nothing.
//!
//! [`progress`] says what a voter may do until it has caught up. The tests in `model` check these rules together, in
//! every order of events on small clusters.

mod claim;
pub(crate) mod farewell;
mod founding;
pub(crate) mod gate;
#[cfg(test)]
mod model;
mod progress;
mod survey;
