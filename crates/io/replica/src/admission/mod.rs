//! Whether a disk may vote: one pure function, [`judge`], of all the evidence that a starting node has.
//!
//! The recovery gate makes sure that a node has heard enough logs. That is safe while only a minority has lost data. When
//! most disks are empty or old, no log knows what it lacks, so the owner adds evidence from outside the logs:
//!
//! - The *cluster id* says whose data a folder holds.
//! - A node does not start from logs that end before anybody's [`Milestone`]. That never holds up a sound cluster, because
//!   its best log has every entry that was ever committed.
//! - A kit may have missed entries: it is read-only or a copy, or a power cut took its last notes back. So a majority with
//!   empty folders starts only if each of its milestones is *exact*. Otherwise an operator must accept the loss.
//! - Empty folders look the same at a first start and when no volume is mounted. So only an operator founds a cluster.

mod milestone;

use std::collections::BTreeMap;

use wardround_planted::{Bug, is_planted};

pub use self::milestone::{Milestone, Record};
use crate::{Logs, NodeId};

/// All that a node knows once the recovery gate has heard enough voters.
pub struct Evidence<'a> {
    pub node: NodeId,
    pub folder: Folder<'a>,
    pub logs: &'a Logs,
    /// The record of this node's kit, and that of each voter that has answered.
    pub kits: BTreeMap<NodeId, &'a Record>,
}

/// What a node's own data folder shows.
#[derive(Clone, Copy, Default)]
pub struct Folder<'a> {
    pub id: Id<'a>,
    /// Whether it has audit lines or models, which a new cluster would disown.
    pub has_data: bool,
    /// Whether a migration has given it its log, and no operator has vouched for it since.
    pub is_migrated: bool,
}

/// A folder's cluster id.
#[derive(Clone, Copy)]
pub enum Id<'a> {
    /// A new cluster needs all its voters. So the first of them `may_draw` its id, unless a peer has one.
    Missing {
        may_draw: bool,
    },
    /// It has only just taken a peer's, so the gate may have counted the answers of another cluster's nodes.
    JustBorrowed,
    Held(&'a str),
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    /// Raft may run on this disk.
    Start,
    /// Draw a new cluster's id, and ask again.
    Found,
    /// Ask again after another round of probes.
    ProbeAgain,
    /// The same, but it may take an operator to change the answer. Without any objection it takes only a peer.
    Wait(Objections),
    /// The folder has data, and no node has the log that belongs to them.
    Refuse,
}

/// What keeps a node from starting.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Objections {
    /// The nodes whose milestones are beyond the best log.
    pub ahead: Vec<NodeId>,
    /// The furthest of those milestones.
    pub missed: Option<Milestone>,
    /// The nodes that are among a majority with empty folders, and whose milestones are not exact.
    pub unsure: Vec<NodeId>,
    /// The nodes whose milestones are damaged or of another cluster, if too few other kits speak for these logs.
    pub foreign: Vec<NodeId>,
    /// Every folder is empty, and no operator has asked for a new cluster.
    pub is_unfounded: bool,
}

pub fn judge(evidence: &Evidence) -> Verdict {
    let Evidence { folder, logs, kits, .. } = evidence;
    if logs.is_new && folder.has_data {
        return Verdict::Refuse;
    }
    let (mut objections, if_none_objects) = match folder.id {
        Id::Held(cluster) => (objections_of_kits(evidence, cluster), Verdict::Start),
        Id::Missing { may_draw } if logs.is_new => {
            // An operator who gives up what every kit records asks for a new cluster too.
            let is_asked_for =
                kits.values().any(|it| it.is_told_to_found) || kits.values().all(|it| it.is_given_up());
            let objections = Objections { is_unfounded: !is_asked_for, ..objections_of_kits(evidence, "") };
            (objections, if may_draw { Verdict::Found } else { Verdict::Wait(Objections::default()) })
        }
        Id::Missing { .. } | Id::JustBorrowed => return Verdict::ProbeAgain,
    };
    if objections == Objections::default() {
        return if_none_objects;
    }
    // This wait needs no operator, since it ends when that replica has copied the restored log.
    if logs.emptied.iter().any(|node| kits.get(node).is_some_and(|it| it.follows_a_restore)) {
        objections.unsure.clear();
    }
    Verdict::Wait(objections)
}

impl Default for Id<'_> {
    fn default() -> Self {
        Self::Missing { may_draw: false }
    }
}

/// Why the kits do not show that these logs of `cluster` have all that was confirmed.
fn objections_of_kits(Evidence { node, folder, logs, kits }: &Evidence, cluster: &str) -> Objections {
    // The bugs that are planted in the rules for growth and removal would otherwise be hidden by this second defence.
    if [Bug::NoMilestones, Bug::GrowthNotHeld, Bug::FormerReplicasForgotten, Bug::RemovedNodeVotes]
        .into_iter()
        .any(is_planted)
    {
        return Objections::default();
    }
    let beyond: BTreeMap<_, _> =
        kits.iter().filter_map(|(&node, it)| Some((node, it.beyond(cluster, logs)?))).collect();
    // A cluster that has had no leader, as one that was just restored, has confirmed nothing.
    let is_unled = logs.last.term == 0;
    let is_sure = |node: &NodeId| is_unled || kits.get(node).is_some_and(|it| it.is_exact_for(cluster));
    let mut unsure = Vec::from_iter(logs.emptied.iter().copied().filter(|node| !is_sure(node)));
    // A migration gives a majority the same log. One that is alone may have come from reports that were out of date.
    if folder.is_migrated && is_unled && logs.are_most_lost {
        unsure.push(*node);
    }
    Objections {
        ahead: beyond.keys().copied().collect(),
        missed: beyond.into_values().max_by_key(|milestone| milestone.place()).cloned(),
        unsure,
        foreign: foreign_kits(kits, cluster, logs),
        is_unfounded: false,
    }
}

/// The nodes whose kits show that another cluster than this one may be the real one.
///
/// One such kit forbids a founding, and none forbids the first start of a restored cluster. Afterwards a node that has
/// missed that start still has such a kit, so they count only if they outnumber the kits of this cluster.
fn foreign_kits(records: &BTreeMap<NodeId, &Record>, cluster: &str, logs: &Logs) -> Vec<NodeId> {
    let counts = |it: &Record| it.is_foreign_to(cluster) && (logs.is_new || !it.is_read_only);
    let foreign = Vec::from_iter(records.iter().filter(|(_, it)| counts(it)).map(|(&node, _)| node));
    let own = records.values().filter(|it| it.is_of(cluster) || it.is_given_up()).count();
    if logs.is_new || logs.last.term > 0 && foreign.len() > own { foreign } else { Vec::new() }
}
