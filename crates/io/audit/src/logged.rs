//! The one way to read a line of the audit log, whichever release wrote it.
//!
//! A migrated log begins with the lines of release 0.2.0 or 0.3.0. No JSON key ever changes its meaning, so today's types
//! read most of those as they are. The frozen types read the others, which are then translated here. If you change
//! [`Event`](wardround_protocol::Event) so that some old line no longer reads, the test below fails until `translate` has an arm for it.

use wardround_identity::{Name, Time};
use wardround_legacy::protocol as old;
use wardround_protocol::Line;

use crate::withhold::is_withheld;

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
    /// A conviction whose evidence today's types cannot hold.
    Convicted {
        round: u64,
        site: Name,
    },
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
            Err(error) => translate(serde_json::from_slice(text).or(Err(error))?),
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

fn translate(old::Line { seq, at, study, event, salt, proof: _ }: old::Line) -> serde_json::Result<Logged> {
    let retired = |event| Ok(Logged::Retired(Retired { at, study: study.clone(), event }));
    let event = match event {
        old::Event::RetryDeadlinePassed { sites } => {
            return retired(RetiredEvent::RetryDeadlinePassed { sites });
        }
        old::Event::Convicted { site, conviction } => {
            return retired(RetiredEvent::Convicted { round: conviction.round, site });
        }
        old::Event::RetryDeadlineRestarted
        | old::Event::Recalibrated { .. }
        | old::Event::Spoiled { .. }
        | old::Event::Strict { .. }
        | old::Event::Understated { .. }
        | old::Event::SpotCheckRequested { .. }
        | old::Event::InquestOpened { .. }
        | old::Event::Excused { .. }
        | old::Event::Alliance(old::AllianceEvent::FormatRaised { .. }) => {
            return retired(RetiredEvent::Other);
        }
        unchanged => serde_json::from_slice(&serde_json::to_vec(&unchanged)?)?,
    };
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
        let view = SiteView { site: "a".parse().unwrap(), studies: Default::default() };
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
                "convicted",
                "excused",
                "format_raised",
                "inquest_opened",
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
