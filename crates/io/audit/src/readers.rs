//! Which sites may read a line: those of its study, and those that need it to verify their own studies.

use wardround_identity::{Name, Role};

use wardround_protocol::{AllianceEvent, Event, Line};

use crate::logged::{Logged, Retired, RetiredEvent};

pub(crate) enum Readers {
    SitesOf(Name),
    /// This site, and those that share a study with it.
    PeersOf(Name),
    Site(Name),
    EverySite,
    NoSite,
}

/// All that it takes to show a line or to withhold it.
pub(crate) struct Heading {
    pub seq: u64,
    pub readers: Readers,
    pub convicted: Option<Name>,
}

impl Heading {
    pub fn of(text: &[u8]) -> serde_json::Result<Self> {
        match Logged::read(text)? {
            Logged::Line(line) => Ok(Self::of_line(*line)),
            Logged::Retired(line) => Ok(Self::of_retired_line(line)),
            Logged::Withheld => Err(serde::de::Error::custom("the line is withheld already")),
        }
    }

    fn of_line(Line { seq, study, event, .. }: Line) -> Self {
        let readers = match (study, &event) {
            (Some(study), _) => Readers::SitesOf(study),
            (None, Event::Alliance(event)) => readers_of(event),
            (None, Event::Refused { site: Some(site), .. }) => Readers::Site(site.clone()),
            (None, _) => Readers::NoSite,
        };
        let convicted = if let Event::Convicted { site, .. } = event { Some(site) } else { None };
        Self { seq, readers, convicted }
    }

    /// The same as its release decided it, since the frozen rules need those very lines.
    fn of_retired_line(Retired { seq, study, event, .. }: Retired) -> Self {
        let readers = match (study, &event) {
            (Some(study), _) => Readers::SitesOf(study),
            (None, RetiredEvent::FormatRaised) => Readers::EverySite,
            (None, _) => Readers::NoSite,
        };
        let convicted = if let RetiredEvent::Convicted { site, .. } = event { Some(site) } else { None };
        Self { seq, readers, convicted }
    }
}

#[deny(clippy::wildcard_enum_match_arm)]
fn readers_of(event: &AllianceEvent) -> Readers {
    match event {
        AllianceEvent::Enrolled { site, .. }
        | AllianceEvent::Revoked { site, .. }
        | AllianceEvent::StillRevoked { role: Role::Site, name: site }
        | AllianceEvent::Reinstated { site, .. } => Readers::PeersOf(site.clone()),
        AllianceEvent::Checkpoint { .. }
        | AllianceEvent::KeyRotated { .. }
        | AllianceEvent::Founded { .. }
        | AllianceEvent::Migrated { .. }
        | AllianceEvent::Upgraded { .. }
        | AllianceEvent::ClusterRestored
        | AllianceEvent::RestoredClusterFormed => Readers::EverySite,
        AllianceEvent::StaffRevoked { .. }
        | AllianceEvent::StillRevoked { .. }
        | AllianceEvent::RevokedInKit { .. }
        | AllianceEvent::NodeRevoked { .. }
        | AllianceEvent::NodeChangeOrdered { .. }
        | AllianceEvent::NodeChangeCancelled { .. }
        | AllianceEvent::NodesChanged { .. }
        | AllianceEvent::NodeMoveOrdered { .. }
        | AllianceEvent::NodeMoved { .. }
        | AllianceEvent::NodeDestroyed { .. }
        | AllianceEvent::BackedUp { .. } => Readers::NoSite,
    }
}
