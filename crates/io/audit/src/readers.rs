//! Which sites may read a line: those of its study, and those that need it to verify their own studies.

use wardround_identity::{Name, Role};
use wardround_legacy::protocol as old;
use wardround_protocol::{AllianceEvent, Event, Line};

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
        match serde_json::from_slice(text) {
            Ok(line) => Ok(Self::of_line(line)),
            Err(error) => serde_json::from_slice(text).map(Self::of_old_line).or(Err(error)),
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

    /// The same as release 0.3.0 decided it. The frozen rules need those very lines, also of kinds that are retired.
    fn of_old_line(old::Line { seq, study, event, .. }: old::Line) -> Self {
        use old::AllianceEvent::*;
        use old::Event::{Alliance, Convicted, Refused};
        let readers = match (study, &event) {
            (Some(study), _) => Readers::SitesOf(study),
            (None, Alliance(Enrolled { site, .. } | Revoked { site, .. } | Reinstated { site, .. })) => {
                Readers::PeersOf(site.clone())
            }
            (
                None,
                Alliance(Checkpoint { .. } | KeyRotated { .. } | Founded { .. } | FormatRaised { .. }),
            )
            | (None, Alliance(ClusterRestored | RestoredClusterFormed)) => Readers::EverySite,
            (None, Refused { site: Some(site), .. }) => Readers::Site(site.clone()),
            (None, _) => Readers::NoSite,
        };
        let convicted = if let Convicted { site, .. } = event { Some(site) } else { None };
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
