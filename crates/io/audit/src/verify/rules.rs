//! Chooses the rules by which each line is judged.
//!
//! A log that release 0.2.0 or 0.3.0 began is read by that release's frozen types and rules. A `migrated` line hands all
//! that those have learned over to today's. There is no way back, so a log has at most one such line.

use std::mem;

use wardround_identity::{Membership, Name, PublicKey, Rotation, Signed, Time};
use wardround_legacy::audit as old_rules;
use wardround_legacy::protocol as old;
use wardround_merkle::Hash;
use wardround_protocol::release::formats;
use wardround_protocol::{AllianceEvent, Checkpoint, Event, Line};

use super::authors::Authors;
use super::flaw::{Flaw, ensure};
use super::history::History;
use super::study::Tally;

/// What the lines so far have shown, as the rules of their format keep it.
pub(super) enum Rules {
    Old(old_rules::History, old_rules::Authors),
    Present(History, Authors),
}

/// A line, as the types of its format read it.
pub(super) enum Parsed {
    Old(Box<old::Line>),
    Present(Box<Line>),
}

/// What a line of any format says about the tree.
pub(super) struct Frame<'a> {
    pub seq: u64,
    pub at: Time,
    pub checkpoint: Option<(Signed<Checkpoint>, &'a Signed<Membership>)>,
    pub rotation: Option<&'a Signed<Rotation>>,
}

/// A log is in format 6 until one of its lines names another.
impl Default for Rules {
    fn default() -> Self {
        Self::Old(Default::default(), Default::default())
    }
}

impl Rules {
    /// Each line has one spelling, so that no other parser can read something else into it. Nothing signs an export's last
    /// line, which is a checkpoint, so none of its fields may be free either.
    pub fn parse(&self, text: &[u8]) -> Result<Parsed, Flaw> {
        if matches!(self, Self::Old(..)) && !leaves_the_old_formats(text) {
            let line: Box<old::Line> = serde_json::from_slice(text)?;
            let is_canonical = match line.event {
                old::Event::Alliance(old::AllianceEvent::Checkpoint { .. }) => {
                    line.salt.is_none() && line.proof.is_none() && line.to_json().as_bytes() == text
                }
                _ => line.is_spelled_as(text),
            };
            return ensure(is_canonical, Flaw::NotCanonical).map(|()| Parsed::Old(line));
        }
        let line: Box<Line> = serde_json::from_slice(text)?;
        let is_canonical = match line.event {
            Event::Alliance(AllianceEvent::Checkpoint { .. }) => {
                line.salt.is_none() && line.authorship.is_none() && line.to_json().as_bytes() == text
            }
            _ => line.is_spelled_as(text),
        };
        ensure(is_canonical, Flaw::NotCanonical).map(|()| Parsed::Present(line))
    }

    /// Judges the line that [`Self::parse`] has just given. `root_after` gives the log's root hash with that line in it.
    pub fn judge(
        &mut self,
        parsed: Parsed,
        root_key: &PublicKey,
        root_after: impl Fn() -> Hash,
    ) -> Result<(), Flaw> {
        if let Parsed::Present(line) = &parsed {
            self.follow_format(line)?;
        }
        match (self, parsed) {
            (Self::Old(history, authors), Parsed::Old(line)) => {
                let signed = authors.check(&line, root_key, root_after);
                history.record(*line, root_key).and(signed).map_err(Flaw::ByOldRules)
            }
            (Self::Present(history, authors), Parsed::Present(line)) => {
                let signed = authors.check(&line, root_key, root_after);
                history.record(*line, root_key).and(signed)
            }
            _ => Err(Flaw::MisplacedFormat),
        }
    }

    /// Takes a line of which a site's export has only the hash, and the site that it convicts.
    pub fn note_withheld_line(&mut self, convicted: Option<&Name>) {
        match self {
            Self::Old(history, authors) => {
                convicted.into_iter().for_each(|site| history.excuse_from_inquests(site));
                authors.note_withheld_line();
            }
            Self::Present(history, authors) => {
                convicted.into_iter().for_each(|site| history.excuse_from_inquests(site));
                authors.note_withheld_line();
            }
        }
    }

    pub fn into_tally(self) -> Tally {
        match self {
            Self::Old(history, _) => history.into_tally().into(),
            Self::Present(history, _) => history.into_tally(),
        }
    }

    /// Goes over to today's rules if this line says so.
    fn follow_format(&mut self, line: &Line) -> Result<(), Flaw> {
        let (from_format, format) = match line.event {
            Event::Alliance(AllianceEvent::Founded { format }) => (None, format),
            Event::Alliance(AllianceEvent::Migrated { from_format, format }) => (Some(from_format), format),
            Event::Alliance(AllianceEvent::Upgraded { format }) => return check_format(format),
            _ => return Ok(()),
        };
        *self = match (mem::take(self), from_format) {
            (Self::Old(..), None) if line.seq == 0 => Self::Present(History::default(), Authors::default()),
            (Self::Old(history, authors), Some(from_format)) if from_format == history.format() => {
                Self::Present(history.try_into()?, authors.into())
            }
            _ => return Err(Flaw::MisplacedFormat),
        };
        check_format(format)
    }
}

fn check_format(format: u32) -> Result<(), Flaw> {
    formats().check(format).map_err(|unknown| Flaw::Unreadable(format!("from here on the log {unknown}")))
}

impl Parsed {
    pub fn frame(&self) -> Frame<'_> {
        let (mut checkpoint, mut rotation) = (None, None);
        let (seq, at) = match self {
            Self::Old(line) => {
                match &line.event {
                    old::Event::Alliance(old::AllianceEvent::Checkpoint { checkpoint: signed, signer }) => {
                        let body = Checkpoint { size: signed.body.size, root: signed.body.root };
                        checkpoint = Some((Signed { body, signature: signed.signature }, signer));
                    }
                    old::Event::Alliance(old::AllianceEvent::KeyRotated { rotation: signed, .. }) => {
                        rotation = Some(&**signed);
                    }
                    _ => {}
                }
                (line.seq, line.at)
            }
            Self::Present(line) => {
                match &line.event {
                    Event::Alliance(AllianceEvent::Checkpoint { checkpoint: signed, signer }) => {
                        checkpoint = Some((signed.clone(), signer));
                    }
                    Event::Alliance(AllianceEvent::KeyRotated { rotation: signed, .. }) => {
                        rotation = Some(&**signed)
                    }
                    _ => {}
                }
                (line.seq, line.at)
            }
        };
        Frame { seq, at, checkpoint, rotation }
    }
}

/// Whether the line begins a later format than the frozen rules know.
fn leaves_the_old_formats(text: &[u8]) -> bool {
    #[derive(serde::Deserialize)]
    struct Opening<'a> {
        kind: &'a str,
        format: u32,
    }
    serde_json::from_slice(text).is_ok_and(|Opening { kind, format }| {
        matches!(kind, "founded" | "migrated") && format > *old::release::FORMATS.end()
    })
}
