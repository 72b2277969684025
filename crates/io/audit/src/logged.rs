//! The one way to read a line of the audit log, whichever release wrote it.
//!
//! An upgraded log begins with the lines of earlier releases. No JSON key ever changes its meaning, so today's types
//! read most of those as they are. The frozen types read the others, which are then translated here. If you change
//! [`Event`](wardround_protocol::Event) so that some old line no longer reads, the test below fails until it has an arm here.

use wardround_identity::{Name, Time};
use wardround_legacy::protocol as v0_3;
use wardround_legacy_0_5::protocol as v0_5;
use wardround_protocol::Line;

use crate::line::is_withheld;

/// What a line says. This is for showing and counting, and proves nothing: only [`verify`](crate::verify()) does.
#[derive(Clone, Debug, PartialEq)]
pub enum Logged {
    /// The line in today's terms. It lacks its `proof`, whose bytes only the rules of its own format can read.
    Line(Box<Line>),
    Retired(Retired),
    /// A site's export has only the hash of this line.
    Withheld,
}

/// A line that only an earlier release could write.
#[derive(Clone, Debug, PartialEq)]
pub struct Retired {
    pub seq: u64,
    pub at: Time,
    pub study: Option<Name>,
    pub event: RetiredEvent,
}

/// As much of such a line as readers need.
#[derive(Clone, Debug, PartialEq)]
pub enum RetiredEvent {
    /// A deadline of release 0.2.0 took the retry rule's protection from these sites.
    RetryDeadlinePassed {
        sites: Vec<Name>,
    },
    /// A waiver of the retry rule, which releases up to 0.5.0 had, named these sites.
    RetryAllowed {
        sites: Vec<Name>,
    },
    /// That rule aborted a round.
    AbortedByRetryRule {
        round: u64,
    },
    /// A conviction whose evidence today's types cannot hold.
    Convicted {
        round: u64,
        site: Name,
    },
    FormatRaised,
    Other,
}

impl Logged {
    /// Fails if the line is damaged, or is of a kind that only a later release knows.
    pub fn read(text: &[u8]) -> serde_json::Result<Self> {
        if is_withheld(text) {
            return Ok(Self::Withheld);
        }
        match serde_json::from_slice::<Line>(text) {
            Ok(line) => Ok(Self::Line(Box::new(Line { authorship: None, ..line }))),
            Err(error) => serde_json::from_slice(text)
                .and_then(translate_0_5)
                .or_else(|_| serde_json::from_slice(text).and_then(translate_0_3))
                .or(Err(error)),
        }
    }

    /// The line in today's terms, for a reader that passes over all the others.
    pub fn line(text: &[u8]) -> Option<Line> {
        Self::read(text).ok()?.into_line()
    }

    pub fn into_line(self) -> Option<Line> {
        match self {
            Self::Line(line) => Some(*line),
            Self::Retired(_) | Self::Withheld => None,
        }
    }
}

fn translate_0_5(v0_5::Line { seq, at, study, event, salt, .. }: v0_5::Line) -> serde_json::Result<Logged> {
    use v0_5::Event::*;
    let event = match event {
        RetryAllowed { waiver, .. } => {
            RetiredEvent::RetryAllowed { sites: waiver.body.sites.into_iter().collect() }
        }
        Aborted { round, reason: v0_5::AbortReason::RetryRule } => RetiredEvent::AbortedByRetryRule { round },
        Convicted { site, conviction } => RetiredEvent::Convicted { round: conviction.round, site },
        CapAllowed { .. } | CapLowered { .. } | CapRaised { .. } | CapRestored { .. } => RetiredEvent::Other,
        unchanged => return in_todays_terms(seq, at, study, &unchanged, salt),
    };
    Ok(Logged::Retired(Retired { seq, at, study, event }))
}

fn translate_0_3(v0_3::Line { seq, at, study, event, salt, .. }: v0_3::Line) -> serde_json::Result<Logged> {
    use v0_3::Event::*;
    let event = match event {
        RetryDeadlinePassed { sites } => RetiredEvent::RetryDeadlinePassed { sites },
        RetryAllowed { waiver, .. } => {
            RetiredEvent::RetryAllowed { sites: waiver.body.sites.into_iter().collect() }
        }
        Aborted { round, reason: v0_3::AbortReason::RetryRule } => RetiredEvent::AbortedByRetryRule { round },
        Convicted { site, conviction } => RetiredEvent::Convicted { round: conviction.round, site },
        Alliance(v0_3::AllianceEvent::FormatRaised { .. }) => RetiredEvent::FormatRaised,
        RetryDeadlineRestarted
        | Recalibrated { .. }
        | Spoiled { .. }
        | Strict { .. }
        | Understated { .. }
        | SpotCheckRequested { .. }
        | InquestOpened { .. }
        | Excused { .. } => RetiredEvent::Other,
        unchanged => return in_todays_terms(seq, at, study, &unchanged, salt),
    };
    Ok(Logged::Retired(Retired { seq, at, study, event }))
}

fn in_todays_terms(
    seq: u64,
    at: Time,
    study: Option<Name>,
    event: &impl serde::Serialize,
    salt: Option<String>,
) -> serde_json::Result<Logged> {
    let event = serde_json::from_slice(&serde_json::to_vec(event)?)?;
    Ok(Logged::Line(Box::new(Line { seq, at, study, event, authorship: None, salt })))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use serde_json::Value;
    use wardround_samples::released;

    use super::*;
    use crate::SiteView;

    #[test]
    fn samples_of_every_kind_of_line_that_a_release_wrote_are_read() {
        let as_a_line = |event: String| event.replacen('{', r#"{"seq":1,"at":2,"#, 1);
        let mut lines = released("documents", "audit line");
        lines.extend(released("documents", "audit event").into_iter().map(as_a_line));
        let view = SiteView { site: "a".parse().ok(), studies: Default::default() };
        let mut retired = BTreeSet::new();
        for text in lines {
            let logged = Logged::read(text.as_bytes()).unwrap_or_else(|error| panic!("{error}: {text}"));
            if logged.into_line().is_none() {
                retired.insert(
                    serde_json::from_str::<Value>(&text).unwrap()["kind"].as_str().unwrap().to_owned(),
                );
            }
            view.of(text.as_bytes()).unwrap_or_else(|error| panic!("{error}: {text}"));
        }
        assert_eq!(
            Vec::from_iter(retired),
            [
                "aborted",
                "cap_allowed",
                "cap_lowered",
                "cap_raised",
                "cap_restored",
                "convicted",
                "excused",
                "format_raised",
                "inquest_opened",
                "retry_allowed",
                "retry_deadline_passed",
                "retry_deadline_restarted",
                "spoiled",
                "spot_check_requested",
                "strict",
                "understated"
            ]
        );
    }
}
