//! What the agent has sent and heard since it started, for its monitoring port. [`crate::activity`] keeps it current.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use wardround_identity::Time;
use wardround_protocol::{Refusal, WithdrawalCause};

#[derive(Default)]
pub struct Vitals(Mutex<Readings>);

#[derive(Clone, Default)]
pub struct Readings {
    /// When a node last answered a poll, or sent a heartbeat in one.
    pub heard_at: Option<Instant>,
    /// Why the latest poll that got a verdict was refused, if it was.
    pub refusal: Option<Refusal>,
    pub is_resting: bool,
    pub round: u64,
    pub membership_ends: Option<Time>,
    pub invitations: Rounds,
    pub receipts: Rounds,
    pub withdrawals: BTreeMap<WithdrawalCause, Rounds>,
    pub refusals: BTreeMap<Refusal, Rounds>,
    pub sent_bytes: u64,
}

/// Counts the rounds in which something happened, however often its request was repeated.
#[derive(Clone, Copy, Default)]
pub struct Rounds {
    pub count: u64,
    last: Option<u64>,
}

impl Vitals {
    pub fn read(&self) -> Readings {
        self.change(|readings| readings.clone())
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut Readings) -> T) -> T {
        change(&mut self.0.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl Rounds {
    pub(crate) fn note(&mut self, round: Option<u64>) {
        self.count += u64::from(std::mem::replace(&mut self.last, round) != round);
    }
}
