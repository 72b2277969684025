//! Virtual time.

use wardround_identity::Time;

/// Virtual milliseconds, since the run began or as a span.
pub type Ms = u64;

/// Each machine in turn runs for this long, and then packets are delivered. No packet is faster.
pub const STEP: Ms = 10;

/// Faults are drawn this often.
pub const TICK: Ms = 50;

/// What a right wall clock says when the run begins.
pub const EPOCH: Time = Time(1_800_000_000_000);

pub const TRAINING_MS: u64 = 1_000;
