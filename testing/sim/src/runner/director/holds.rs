//! `wait_healthy` and `wait_all_sites_online`, done as an operator would: by pausing the study.

use wardround_protocol::Steering;

use crate::scenario::Scenario;

/// What a version's first round waits for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Hold {
    pub version: u64,
    pub healthy: bool,
    pub sites_online: bool,
    /// The most sites that have been online at once during the wait.
    pub most_online: u32,
}

impl Hold {
    /// The first version waits for everything, so that starting processes is not charged to it.
    pub fn before(scenario: &Scenario, version: u64) -> Option<Self> {
        let mut hold = Self { version, healthy: version == 1, sites_online: version == 1, most_online: 0 };
        for when in scenario.whens().filter(|when| when.rounds.include(version, 0)) {
            hold.healthy |= when.wait_healthy;
            hold.sites_online |= when.wait_all_sites_online;
        }
        ((hold.healthy || hold.sites_online) && version <= scenario.study.rounds).then_some(hold)
    }

    /// Lets the study run on to the next hold. It is one operation, so no round can slip through in between.
    pub fn release(self, scenario: &Scenario) -> Steering {
        let next =
            (self.version + 1..=scenario.study.rounds).find_map(|version| Self::before(scenario, version));
        next.map_or(Steering::Resume, |next| Steering::Pause { at_version: next.version - 1 })
    }
}
