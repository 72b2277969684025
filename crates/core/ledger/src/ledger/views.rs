//! The questions that nodes ask of the ledger about a study. Each is passed on to that study.

use std::collections::BTreeSet;

use wardround_identity::{Name, Signed, Time};
use wardround_protocol::{Cursor, News, Poll, Refusal, RetryWait, SiteMessage, Standing, Testimony, Upload};
use wardround_secagg::Pass;

use crate::{Admission, Enrolment, Examination, Ledger, Round, Study, Unmasking};

impl Ledger {
    /// What `site` has yet to hear, or `None` if nothing since the poll's cursor and docket concerns it.
    pub fn news(&self, site: &Name, poll: Poll) -> Option<News> {
        self.study()?.news(&self.roster, site, poll)
    }

    /// Whether the message is worth an entry. It is not if it comes too late, or if the log has it already.
    pub fn screen(&self, sender: &Name, message: &SiteMessage) -> Result<bool, Refusal> {
        self.study().ok_or(Refusal::WrongRound)?.screen(sender, message)
    }

    /// For bytes that come without an offer: why no offer for that round could succeed, if none could.
    pub fn screen_upload(&self, site: &Name, round: u64) -> Result<(), Refusal> {
        self.study().ok_or(Refusal::WrongRound)?.screen_upload(site, round)
    }

    /// What the log would say to this upload now.
    pub fn admit(&self, upload: &Signed<Upload>, now: Time) -> Result<Admission, Refusal> {
        self.study().ok_or(Refusal::WrongRound)?.admit(upload, &self.roster, now)
    }

    /// The slow part of checking a site's answer to an inquest, or `None` if it is not wanted any more.
    pub fn examination<'a>(
        &self,
        sender: &Name,
        testimony: &'a Testimony,
    ) -> Result<Option<Examination<'a>>, Refusal> {
        self.study().ok_or(Refusal::WrongRound)?.examination(sender, testimony)
    }

    /// How much longer than other messages an answer to an inquest may now be.
    pub fn answer_allowance(&self) -> usize {
        self.study().map_or(0, Study::answer_allowance)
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

    /// Every site that was ever enrolled, with its standing.
    pub fn standings(&self, now: Time) -> Vec<(&Name, &Enrolment, Standing)> {
        match self.study() {
            Some(study) => study.standings(&self.roster, now).collect(),
            None => self.roster.standings(now).collect(),
        }
    }

    /// See [`Study::suspended`].
    pub fn suspended(&self) -> BTreeSet<&Name> {
        self.study().map(Study::suspended).unwrap_or_default()
    }

    /// Why the retry rule holds the study up, if it does. `online` takes an enrolment number.
    pub fn retry_wait(&self, now: Time, online: impl Fn(u32) -> bool) -> Option<RetryWait> {
        self.study()?.retry_wait(&self.roster, now, online)
    }

    /// See [`Study::can_review_votes`].
    pub fn can_review_votes(&self) -> bool {
        self.study().is_some_and(Study::can_review_votes)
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
