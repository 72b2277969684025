//! One study in a few words, for the list of studies. Little but its status is known here.

use serde::Serialize;
use wardround_identity::Name;
use wardround_protocol::Status;

use super::Level;
use super::concerns::MANY_ABORTS;

#[derive(Serialize)]
pub struct Summary {
    name: Option<Name>,
    version: u64,
    rounds: u64,
    level: Level,
    state: &'static str,
}

impl Summary {
    pub fn of(status: &Status, was_stopped: bool, is_stale: bool) -> Self {
        let keeps_aborting = status.aborts.as_ref().is_some_and(|aborts| aborts.rounds >= MANY_ABORTS);
        let (level, state) = match status {
            _ if was_stopped => (Level::Neutral, "stopped"),
            Status { finished: true, .. } => (Level::Neutral, "finished"),
            _ if is_stale => (Level::Critical, "no answer"),
            Status { in_touch: false, .. } => (Level::Critical, "no majority"),
            _ if status.spoiled_wait().is_some() => (Level::Critical, "version spoiled"),
            Status { paused: true, .. } => (Level::Neutral, "paused"),
            Status { retry_blocked: true, .. } => (Level::Critical, "retry blocked"),
            _ if status.room_wait.is_some() => (Level::Critical, "disks nearly full"),
            _ if status.weights_wait().is_some() => (Level::Critical, "unequal weights"),
            _ if status.team_wait().is_some() => (Level::Critical, "waits for its teams"),
            _ if status.sites_online < status.quorum => (Level::Critical, "too few sites"),
            _ if keeps_aborting => (Level::Warning, "rounds abort"),
            _ if status.failing_sites.iter().any(|it| it.failure.is_lasting()) => {
                (Level::Warning, "sites failing")
            }
            _ => (Level::Healthy, "running"),
        };
        Self { name: status.study.clone(), version: status.version, rounds: status.rounds, level, state }
    }
}
