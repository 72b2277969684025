//! When an event happens: in which rounds, at which moment, and for how long.

use std::time::Duration;

use serde::Deserialize;

use super::fields::{Fields, Parsed};

#[derive(Clone, Debug)]
pub struct When {
    /// Names the event in reports and seeds its draws, such as `site_event[2]`.
    pub label: String,
    pub rounds: Rounds,
    pub at: Moment,
    pub duration: Option<Duration>,
    pub wait_healthy: bool,
    pub wait_all_sites_online: bool,
}

/// A scenario's "round n" is the work towards version n, however many attempts that takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rounds {
    FirstAttempt { version: u64, every: Option<u64> },
    EveryAttempt { first: u64, last: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(try_from = "String")]
pub enum Moment {
    Invited,
    BeforeKeys,
    AfterSharingKeys,
    KeysShared,
    MidUpload,
    AfterUpload,
    Uploads(usize),
    IntakeClosed,
    OpeningHistograms,
    Unmasking,
    BeforeSaved,
    Saved,
}

/// When the network delivers a delayed upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Until {
    Moment(Moment),
    NextVersionInvited,
}

impl When {
    pub(super) fn parse(table: &mut Fields) -> Parsed<Self> {
        let rounds = match (table.optional("round")?, table.optional::<[u64; 2]>("rounds")?) {
            (Some(version), None) => Rounds::FirstAttempt { version, every: table.optional("every")? },
            (None, Some([first, last])) => Rounds::EveryAttempt { first, last },
            _ => return Err(table.bad("round", "give either `round = n` or `rounds = [a, b]`")),
        };
        Ok(Self {
            label: table.label(),
            rounds,
            at: table.or("at", Moment::Invited)?,
            duration: table.amount("duration_s")?.map(Duration::from_secs_f64),
            wait_healthy: table.or("wait_healthy", false)?,
            wait_all_sites_online: table.or("wait_all_sites_online", false)?,
        })
    }
}

impl Rounds {
    /// Attempts count from 0.
    pub fn include(self, version: u64, attempt: u64) -> bool {
        match self {
            Self::FirstAttempt { version: first, every } => {
                let since = version.checked_sub(first);
                attempt == 0 && since.is_some_and(|since| since.is_multiple_of(every.unwrap_or(0)))
            }
            Self::EveryAttempt { first, last } => (first..=last).contains(&version),
        }
    }
}

impl Moment {
    /// The moments that each site reaches by itself, in order, with their names.
    pub const OF_A_SITE: [(&str, Self); 4] = [
        ("before_keys", Self::BeforeKeys),
        ("after_sharing_keys", Self::AfterSharingKeys),
        ("mid_upload", Self::MidUpload),
        ("after_upload", Self::AfterUpload),
    ];

    const OF_THE_COORDINATOR: [(&str, Self); 7] = [
        ("invited", Self::Invited),
        ("keys_shared", Self::KeysShared),
        ("intake_closed", Self::IntakeClosed),
        ("opening_histograms", Self::OpeningHistograms),
        ("unmasking", Self::Unmasking),
        ("before_saved", Self::BeforeSaved),
        ("saved", Self::Saved),
    ];

    pub fn is_of_a_site(self) -> bool {
        Self::OF_A_SITE.iter().any(|(_, moment)| *moment == self)
    }

    fn named() -> impl Iterator<Item = (&'static str, Self)> {
        Self::OF_A_SITE.into_iter().chain(Self::OF_THE_COORDINATOR)
    }
}

impl std::fmt::Display for Moment {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Uploads(count) => write!(f, "uploads:{count}"),
            _ => {
                Self::named().filter(|(_, moment)| moment == self).try_for_each(|(name, _)| f.write_str(name))
            }
        }
    }
}

impl TryFrom<String> for Moment {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let uploads = text.strip_prefix("uploads:").and_then(|count| count.parse().ok()).map(Self::Uploads);
        let named = Self::named().find(|(name, _)| *name == text).map(|(_, moment)| moment);
        uploads.or(named).ok_or_else(|| format!("unknown moment `{text}`"))
    }
}

impl TryFrom<String> for Until {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        if text == "next_version_invited" {
            Ok(Self::NextVersionInvited)
        } else {
            text.try_into().map(Self::Moment)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_means_the_first_attempt_and_rounds_means_every_attempt() {
        let versions =
            |rounds: Rounds, attempt| (1..15).filter(|v| rounds.include(*v, attempt)).collect::<Vec<_>>();
        assert_eq!(versions(Rounds::FirstAttempt { version: 3, every: None }, 0), [3]);
        assert_eq!(versions(Rounds::FirstAttempt { version: 3, every: Some(5) }, 0), [3, 8, 13]);
        assert!(versions(Rounds::FirstAttempt { version: 3, every: Some(5) }, 1).is_empty());
        assert_eq!(versions(Rounds::EveryAttempt { first: 2, last: 4 }, 1), [2, 3, 4]);
    }
}
