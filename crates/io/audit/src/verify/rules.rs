//! Chooses the rules by which each line is judged.
//!
//! A log that an earlier release began is read by that release's frozen types and rules. The line `migrated` hands all that
//! those of 0.3.0 have learned over to those of 0.5.0, and the line `upgraded` to format 10 hands it on to today's.

use std::mem;

use serde::Deserialize;
use wardround_identity::{Membership, Name, PublicKey, Rotation, Signed, Time};
use wardround_legacy as v0_3;
use wardround_legacy_0_5 as v0_5;
use wardround_merkle::Hash;
use wardround_protocol as present;
use wardround_protocol::Checkpoint;
use wardround_protocol::release::formats;

use super::authors::Authors;
use super::flaw::{Flaw, ensure};
use super::history::History;
use super::study::Tally;

/// What the lines so far have shown, as the rules of their format keep it.
pub(super) enum Rules {
    V0_3(v0_3::audit::History, v0_3::audit::Authors),
    V0_5(v0_5::audit::history::History, v0_5::audit::authors::Authors),
    Present(History, Authors),
}

/// A line, as the types of its format read it.
pub(super) enum Parsed {
    V0_3(Box<v0_3::protocol::Line>),
    V0_5(Box<v0_5::protocol::Line>),
    Present(Box<present::Line>),
}

/// What a line of any format says about the tree.
pub(super) struct Frame<'a> {
    pub seq: u64,
    pub at: Time,
    pub checkpoint: Option<(Signed<Checkpoint>, &'a Signed<Membership>)>,
    pub rotation: Option<&'a Signed<Rotation>>,
}

/// A line that begins a format.
#[derive(Deserialize)]
struct Opening<'a> {
    seq: u64,
    kind: &'a str,
    format: u32,
    from_format: Option<u32>,
}

/// Reads a line with the types of one release. `$signature` names the field in which it has its author's signature.
///
/// Each line has one spelling, so that no other parser can read something else into it. Nothing signs an export's last line,
/// which is a checkpoint, so none of its fields may be free either.
macro_rules! parse {
    ($text:ident, $($types:ident)::+, $signature:ident) => {{
        use $($types)::+::{AllianceEvent, Event, Line};
        let line: Box<Line> = serde_json::from_slice($text)?;
        let is_canonical = match line.event {
            Event::Alliance(AllianceEvent::Checkpoint { .. }) => {
                line.salt.is_none() && line.$signature.is_none() && line.to_json().as_bytes() == $text
            }
            _ => line.is_spelled_as($text),
        };
        ensure(is_canonical, Flaw::NotCanonical).map(|()| line)
    }};
}

/// The [`Frame`] of a line that has the types of one release.
macro_rules! frame {
    ($line:ident, $($types:ident)::+) => {{
        use $($types)::+::{AllianceEvent, Event};
        let mut frame = Frame { seq: $line.seq, at: $line.at, checkpoint: None, rotation: None };
        match &$line.event {
            Event::Alliance(AllianceEvent::Checkpoint { checkpoint, signer }) => {
                let body = Checkpoint { size: checkpoint.body.size, root: checkpoint.body.root };
                frame.checkpoint = Some((Signed { body, signature: checkpoint.signature }, signer));
            }
            Event::Alliance(AllianceEvent::KeyRotated { rotation, .. }) => frame.rotation = Some(&**rotation),
            _ => {}
        }
        frame
    }};
}

/// A log is in format 6 until one of its lines names another.
impl Default for Rules {
    fn default() -> Self {
        Self::V0_3(Default::default(), Default::default())
    }
}

impl Rules {
    /// Reads the next line, and first goes over to later rules if that line says so.
    pub fn parse(&mut self, text: &[u8]) -> Result<Parsed, Flaw> {
        // Few lines have this key, so the others are parsed only once.
        if String::from_utf8_lossy(text).contains(r#""format":"#)
            && let Ok(opening @ Opening { kind: "founded" | "migrated" | "upgraded", .. }) =
                serde_json::from_slice(text)
        {
            self.follow_format(opening)?;
        }
        match self {
            Self::V0_3(..) => parse!(text, v0_3::protocol, proof).map(Parsed::V0_3),
            Self::V0_5(..) => parse!(text, v0_5::protocol, authorship).map(Parsed::V0_5),
            Self::Present(..) => parse!(text, present, authorship).map(Parsed::Present),
        }
    }

    /// Judges the line that [`Self::parse`] has just given. `root_after` gives the log's root hash with that line in it.
    pub fn judge(
        &mut self,
        parsed: Parsed,
        root_key: &PublicKey,
        root_after: impl Fn() -> Hash,
    ) -> Result<(), Flaw> {
        match (self, parsed) {
            (Self::V0_3(history, authors), Parsed::V0_3(line)) => {
                let signed = authors.check(&line, root_key, root_after);
                history.record(*line, root_key).and(signed).map_err(Flaw::ByRulesOf0_3)
            }
            (Self::V0_5(history, authors), Parsed::V0_5(line)) => {
                let signed = authors.check(&line, root_key, root_after);
                history.record(*line, root_key).and(signed).map_err(Flaw::ByRulesOf0_5)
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
            Self::V0_3(history, authors) => {
                convicted.into_iter().for_each(|site| history.excuse_from_inquests(site));
                authors.note_withheld_line();
            }
            Self::V0_5(history, authors) => {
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
            Self::V0_3(history, _) => v0_5::audit::study::Tally::from(history.into_tally()).into(),
            Self::V0_5(history, _) => history.into_tally().into(),
            Self::Present(history, _) => history.into_tally(),
        }
    }

    fn follow_format(&mut self, Opening { seq, kind, format, from_format }: Opening) -> Result<(), Flaw> {
        use v0_5::protocol::release::Format;
        let is_of_0_3 = format <= *v0_3::protocol::release::FORMATS.end();
        let is_present = format > Format::NEWEST.0;
        *self = match (mem::take(self), kind) {
            (rules @ Self::V0_3(..), "founded") if is_of_0_3 => rules,
            (Self::V0_3(..), "founded") if seq == 0 && is_present => {
                Self::Present(Default::default(), Default::default())
            }
            (Self::V0_3(..), "founded") if seq == 0 => {
                Self::V0_5(v0_5::audit::history::History::new(Format(format)), Default::default())
            }
            (Self::V0_3(history, authors), "migrated")
                if from_format == Some(history.format()) && Format(format) == Format::OLDEST =>
            {
                Self::V0_5(history.try_into().map_err(Flaw::ByRulesOf0_5)?, authors.into())
            }
            (rules @ Self::V0_5(..), "upgraded") if !is_present => rules,
            (Self::V0_5(history, authors), "upgraded") if history.format == Format::NEWEST => {
                Self::Present(history.try_into()?, authors.into())
            }
            (rules, "upgraded") if format > formats().newest => rules,
            _ => return Err(Flaw::MisplacedFormat),
        };
        match formats().check(format) {
            Err(unknown) if !is_of_0_3 => Err(Flaw::Unreadable(format!("from here on the log {unknown}"))),
            _ => Ok(()),
        }
    }
}

impl Parsed {
    pub fn frame(&self) -> Frame<'_> {
        match self {
            Self::V0_3(line) => frame!(line, v0_3::protocol),
            Self::V0_5(line) => frame!(line, v0_5::protocol),
            Self::Present(line) => frame!(line, present),
        }
    }
}
