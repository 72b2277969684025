//! Keeps Raft safe when a disk comes back old or empty. `journal/recovery-gate.md` has the argument.
//!
//! - [`gate`] keeps a starting voter silent until its [`survey`] shows the most that it may have promised before;
//! - [`lives`] and [`tally`] keep others from counting on what it said in an earlier life.

pub(crate) mod gate;
pub(crate) mod lives;
mod survey;
pub(crate) mod tally;
