//! What the agent has sent and heard since it started, for its monitoring port. [`crate::activity`] keeps it current.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Instant;

use wardround_identity::{Name, Time};
use wardround_protocol::{Refusal, WithdrawalCause};

#[derive(Default)]
pub struct Vitals {
    own: Mutex<Readings>,
    /// An agent for all studies has readings for each, too.
    studies: Mutex<BTreeMap<Name, Arc<Vitals>>>,
}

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
    /// Why the work for this study has stopped, until it is tried again.
    pub failure: Option<String>,
}

/// Counts the rounds in which something happened, however often its request was repeated.
#[derive(Clone, Copy, Default)]
pub struct Rounds {
    pub count: u64,
    last: Option<u64>,
}

impl Vitals {
    /// The readings of the whole agent. Those of its studies are added up.
    pub fn read(&self) -> Readings {
        let own = self.change(|readings| readings.clone());
        self.read_studies().into_values().fold(own, Readings::with)
    }

    pub fn read_studies(&self) -> BTreeMap<Name, Readings> {
        let studies = self.studies.lock().unwrap_or_else(PoisonError::into_inner);
        studies.iter().map(|(study, vitals)| (study.clone(), vitals.read())).collect()
    }

    pub fn of_study(&self, study: &Name) -> Arc<Self> {
        self.studies.lock().unwrap_or_else(PoisonError::into_inner).entry(study.clone()).or_default().clone()
    }

    pub fn change<T>(&self, change: impl FnOnce(&mut Readings) -> T) -> T {
        change(&mut self.own.lock().unwrap_or_else(PoisonError::into_inner))
    }
}

impl Readings {
    fn with(mut self, study: Self) -> Self {
        if study.heard_at > self.heard_at {
            (self.heard_at, self.is_resting, self.round) = (study.heard_at, study.is_resting, study.round);
        }
        self.refusal = self.refusal.or(study.refusal);
        self.membership_ends = self.membership_ends.max(study.membership_ends);
        self.invitations.count += study.invitations.count;
        self.receipts.count += study.receipts.count;
        self.sent_bytes += study.sent_bytes;
        for (cause, rounds) in study.withdrawals {
            self.withdrawals.entry(cause).or_default().count += rounds.count;
        }
        for (reason, rounds) in study.refusals {
            self.refusals.entry(reason).or_default().count += rounds.count;
        }
        self
    }
}

impl Rounds {
    pub(crate) fn note(&mut self, round: Option<u64>) {
        self.count += u64::from(std::mem::replace(&mut self.last, round) != round);
    }
}
