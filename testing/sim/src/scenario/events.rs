//! The tables of a scenario that make something go wrong.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::fields::{Fields, Parsed};
use super::{Tensor, Until, When};

#[derive(Clone, Debug)]
pub struct CoordinatorFault {
    pub when: When,
    pub target: Target,
    pub action: FaultAction,
    pub disk: DiskOnReturn,
    /// Of all the nodes that the fault stops, only the leader comes back on `disk`. The others keep theirs.
    pub only_leader_loses_disk: bool,
    /// For `slow`: how many times slower the target's links and disk are.
    pub factor: Option<f64>,
    /// For `hang_disk`: the one part of the data folder that hangs, if not all of it does.
    pub folder: Option<String>,
    /// For `shift_clock`: how far the target's wall clock is ahead, or behind if this is negative.
    pub hours: Option<f64>,
    /// For `flip_a_bit`: the kind of sum, if it is not to be the next one that the target uses.
    pub sum: Option<Sum>,
    /// For `fill_disk`: the room that is left at first.
    pub free_mb: Option<f64>,
}

/// The sums that a node holds in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sum {
    /// A sum of uploads, before the node has hashed it.
    NewBatch,
    /// The same, once it has a hash.
    HeldBatch,
    /// Rows of the round's sum without their masks, before they are checked against the commitments.
    Unmasked,
    /// The same, on their way from that check to the decoding.
    Checked,
    /// A slice of the step, on its way to a replica that makes the version.
    Step,
}

/// About 45 years, which keeps a clock that is behind after 1970.
const MOST_HOURS: f64 = 400_000.0;

/// The parts of a node's data folder.
const FOLDERS: [&str; 5] = ["log", "audit", "models", "batches", "shares"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Target {
    Leader,
    Follower,
    LeaderAndOneFollower,
    ThreeFollowers,
    Aggregator,
    All,
    /// The leader and just enough followers for a majority. The other replicas, the laggards, are cut off from the
    /// round's invitation until the fault, so their logs lack what was decided in between.
    AllButLaggards,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Pause,
    PowerLoss,
    Partition,
    PartitionOneWay,
    /// The target reaches the clients and the node that leads when the fault begins, and no other node.
    PartitionFromFollowers,
    /// The target reaches every node, and no site.
    PartitionFromSites,
    /// Nobody can connect to the target, and its own connections work.
    RefuseConnections,
    /// New connections to the target get no answer, and those that are open go on.
    DropNewConnections,
    /// The target can connect to no other node, and the others' connections to it work.
    BlockOutgoing,
    /// The target's writes do not return until the fault ends.
    HangDisk,
    /// Something else takes nearly all the room on the target's disk.
    FillDisk,
    /// The target's links and disk are slower.
    Slow,
    /// The target's wall clock is wrong.
    ShiftClock,
    /// One bit changes in a sum in the target's memory.
    FlipABit,
}

impl FaultAction {
    /// Whether the target's process ends.
    pub fn stops_process(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss)
    }

    /// Whether the target is sure to lose the lead, because it does not run or no peer hears it.
    pub fn silences(self) -> bool {
        self.stops_process() || matches!(self, Self::Pause | Self::Partition | Self::PartitionOneWay)
    }

    /// Whether the fault needs proxies between the nodes.
    pub fn affects_node_links(self) -> bool {
        use FaultAction::*;
        matches!(
            self,
            Partition
                | PartitionOneWay
                | PartitionFromFollowers
                | RefuseConnections
                | DropNewConnections
                | BlockOutgoing
                | Slow
        )
    }

    /// Whether the fault needs proxies between the clients and the nodes.
    pub fn affects_client_links(self) -> bool {
        matches!(
            self,
            Self::PartitionFromSites | Self::RefuseConnections | Self::DropNewConnections | Self::Slow
        )
    }

    /// Whether the fault needs the faulty disk.
    pub fn affects_disk(self) -> bool {
        matches!(self, Self::PowerLoss | Self::HangDisk | Self::FillDisk | Self::Slow)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiskOnReturn {
    Kept,
    Wiped,
    /// As it was when sites were first invited to make this version.
    Old(u64),
}

#[derive(Clone, Debug)]
pub struct SiteEvent {
    pub when: When,
    pub pick: Pick,
    pub action: SiteAction,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SiteAction {
    Offline,
    Reboot(DiskOnReturn),
    SlowTraining { factor: f64 },
    DelayUpload(Until),
    Credential(CredentialAction),
}

/// Which sites an event hits.
#[derive(Clone, Debug)]
pub struct Pick {
    pub count: Option<usize>,
    pub fraction: Option<f64>,
    pub region: Option<String>,
    pub among: Among,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Among {
    Invited,
    Enrolled,
    Uploaded,
    Giants,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CredentialAction {
    Expire { renew_after: Duration },
    Revoke,
    RotateAndUseBoth,
    RevokeAndEnrolNewSite,
}

#[derive(Clone, Debug)]
pub struct ValueEvent {
    pub when: When,
    pub pick: Pick,
    /// `None` means every tensor.
    pub tensors: Option<Vec<String>>,
    pub change: ValueChange,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ValueChange {
    Multiply(f64),
    SetAllSitesTo(f64),
}

impl CoordinatorFault {
    pub(super) fn parse(table: &mut Fields) -> Parsed<Self> {
        let (when, target, action): (_, _, FaultAction) =
            (When::parse(table)?, table.required("target")?, table.required("action")?);
        let only_leader_loses_disk = match table.optional::<String>("disk_lost")?.as_deref() {
            None => false,
            Some("leader") if target == Target::All && !table.has("disk") => true,
            Some(_) => {
                return Err(table.bad("disk_lost", "must be `leader`, with `target = \"all\"` and no `disk`"));
            }
        };
        let disk = if only_leader_loses_disk { DiskOnReturn::Wiped } else { DiskOnReturn::parse(table)? };
        if disk != DiskOnReturn::Kept && !action.stops_process() {
            return Err(
                table.bad("disk", "only a node that was killed or lost power comes back on another disk")
            );
        }
        let (mut factor, mut folder) = (None, None::<String>);
        if action == FaultAction::Slow {
            factor =
                Some(table.within("factor", 1.0, 1e6)?.ok_or_else(|| table.bad("factor", "is missing"))?);
        }
        let mut hours = None;
        if action == FaultAction::ShiftClock {
            let given = table.within("hours", -MOST_HOURS, MOST_HOURS)?;
            hours = Some(given.ok_or_else(|| table.bad("hours", "is missing"))?);
        }
        if action == FaultAction::HangDisk {
            folder = table.optional("folder")?;
        }
        if folder.as_deref().is_some_and(|folder| !FOLDERS.contains(&folder)) {
            return Err(table.bad("folder", &format!("must be one of {FOLDERS:?}")));
        }
        let sum = if action == FaultAction::FlipABit { table.optional("sum")? } else { None };
        let mut free_mb = None;
        if action == FaultAction::FillDisk {
            let given = table.within("free_mb", 0.0, 1e9)?;
            free_mb = Some(given.ok_or_else(|| table.bad("free_mb", "is missing"))?);
        }
        Ok(Self { when, target, action, disk, only_leader_loses_disk, factor, folder, hours, sum, free_mb })
    }
}

impl DiskOnReturn {
    fn parse(table: &mut Fields) -> Parsed<Self> {
        match table.optional::<String>("disk")?.as_deref() {
            None | Some("kept") => Ok(Self::Kept),
            Some("wiped") => Ok(Self::Wiped),
            Some("old") => table.required("disk_from_round").map(Self::Old),
            Some(other) => Err(table.bad("disk", &format!("unknown disk `{other}`"))),
        }
    }
}

impl SiteEvent {
    pub(super) fn parse(table: &mut Fields) -> Parsed<Self> {
        let action = match table.required::<String>("action")?.as_str() {
            "offline" => SiteAction::Offline,
            "reboot" => SiteAction::Reboot(DiskOnReturn::parse(table)?),
            "slow_training" => SiteAction::SlowTraining {
                factor: table.amount("factor")?.ok_or_else(|| table.bad("factor", "is missing"))?,
            },
            "delay_upload" => SiteAction::DelayUpload(table.required("until")?),
            other => return Err(table.bad("action", &format!("unknown action `{other}`"))),
        };
        Ok(Self { when: When::parse(table)?, pick: Pick::parse(table)?, action })
    }

    pub(super) fn parse_credential(table: &mut Fields) -> Parsed<Self> {
        let (when, pick) = (When::parse(table)?, Pick::parse(table)?);
        let action = match table.required::<String>("action")?.as_str() {
            "expire" => {
                let renew_after = table.amount("renew_after_s")?.map(Duration::from_secs_f64);
                CredentialAction::Expire { renew_after: renew_after.or(when.duration).unwrap_or_default() }
            }
            "revoke" => CredentialAction::Revoke,
            "rotate_and_use_both" => CredentialAction::RotateAndUseBoth,
            "revoke_and_enrol_new_site" => CredentialAction::RevokeAndEnrolNewSite,
            other => return Err(table.bad("action", &format!("unknown action `{other}`"))),
        };
        Ok(Self { when, pick, action: SiteAction::Credential(action) })
    }
}

impl Pick {
    pub fn is_everyone(&self) -> bool {
        let is_a_group = self.region.is_some() || self.among == Among::Giants;
        self.count.is_none() && self.fraction.is_none() && !is_a_group
    }

    /// With no count and no fraction, an event hits every candidate. However small a fraction, it hits one.
    pub fn how_many(&self, candidates: usize) -> usize {
        let share =
            |fraction: f64| ((fraction * candidates as f64).round() as usize).max((fraction > 0.0).into());
        self.count.or(self.fraction.map(share)).unwrap_or(candidates)
    }

    fn parse(table: &mut Fields) -> Parsed<Self> {
        Ok(Self {
            count: table.optional("count")?,
            fraction: table.share("fraction")?,
            region: table.optional("region")?,
            among: table.or("among", Among::Invited)?,
        })
    }
}

impl ValueEvent {
    pub fn changes(&self, tensor: &str) -> bool {
        self.tensors.as_ref().is_none_or(|names| names.iter().any(|name| name == tensor))
    }

    pub(super) fn parse(table: &mut Fields, known: &[Tensor]) -> Parsed<Self> {
        let tensors: Option<Vec<String>> = table.optional("tensors")?;
        let is_unknown = |name: &&String| known.iter().all(|tensor| tensor.name != **name);
        if let Some(name) = tensors.iter().flatten().find(is_unknown) {
            return Err(table.bad("tensors", &format!("the model has no tensor `{name}`")));
        }
        let change = match (table.optional("multiply")?, table.optional("set_all_sites_to")?) {
            (Some(factor), None) => ValueChange::Multiply(factor),
            (None, Some(value)) => ValueChange::SetAllSitesTo(value),
            _ => return Err(table.bad("multiply", "give either `multiply` or `set_all_sites_to`")),
        };
        Ok(Self { when: When::parse(table)?, pick: Pick::parse(table)?, tensors, change })
    }
}
