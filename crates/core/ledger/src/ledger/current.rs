//! Shorthands for the *current* study: the one that is unfinished, or else the one that was started last.
//!
//! They hold only while one study runs at a time. Code that is given a study or a round must ask for that one instead.

use std::collections::BTreeSet;

use wardround_identity::{Name, Time};
use wardround_protocol::{Cursor, RetryWait};
use wardround_secagg::Pass;

use crate::{Ledger, Round, Study, Unmasking};

impl Ledger {
    pub fn study(&self) -> Option<&Study> {
        self.studies.current()
    }

    /// The round under way.
    pub fn round(&self) -> Option<&Round> {
        self.study()?.round()
    }

    pub fn cursor(&self) -> Cursor {
        self.study().map(Study::cursor).unwrap_or_default()
    }

    /// See [`Study::disputes_raised`].
    pub fn disputes_raised(&self) -> u64 {
        self.study().map_or(0, Study::disputes_raised)
    }

    /// See [`Study::suspended`].
    pub fn suspended(&self) -> BTreeSet<&Name> {
        self.study().map(Study::suspended).unwrap_or_default()
    }

    /// Why the retry rule holds the study up, if it does. `online` takes an enrolment number.
    pub fn retry_wait(&self, now: Time, online: impl Fn(u32) -> bool) -> Option<RetryWait> {
        self.study()?.retry_wait(&self.roster, now, online)
    }

    /// See [`Study::can_review_histograms`].
    pub fn can_review_histograms(&self) -> bool {
        self.study().is_some_and(Study::can_review_histograms)
    }

    /// See [`Study::can_unmask`].
    pub fn can_unmask(&self) -> bool {
        self.study().is_some_and(Study::can_unmask)
    }

    /// See [`Study::unmasking`].
    pub fn unmasking(&self) -> Option<Unmasking> {
        self.study()?.unmasking()
    }

    /// See [`Study::unmasking_after`].
    pub fn unmasking_after(&self, pass: Pass) -> Option<Unmasking> {
        self.study()?.unmasking_after(pass)
    }
}
