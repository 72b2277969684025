//! All that the page draws, but for the audit log's lines.

use serde::Serialize;
use wardround_identity::{Membership, Time};
use wardround_protocol::{Progress, Stage, Status};

use crate::history::History;
use crate::look::NodeView;
use crate::sites::{self, Site};
use crate::verdict::{Scene, Summary, Verdict};
use crate::{Dashboard, Latest};

#[derive(Serialize)]
pub struct View {
    member: Membership,
    verdict: Verdict,
    /// `None` until the cluster has answered once.
    cluster: Option<Cluster>,
}

#[derive(Serialize)]
struct Cluster {
    now: Time,
    studies: Vec<Summary>,
    status: Status,
    round: Option<Round>,
    nodes: Vec<NodeView>,
    sites: Vec<Site>,
    history: History,
    encoding: Encoding,
    /// Who has no team or keeps its mates out, in the words of `wardround status`.
    team_notes: Vec<String>,
}

/// What the encoding has done, in the words of `wardround status`.
#[derive(Serialize)]
struct Encoding {
    clipping: Option<String>,
    repeats: Option<String>,
    uploads: Option<String>,
}

/// [`Progress`] without its lists, which are in the sites' states.
#[derive(Serialize)]
struct Round {
    round: u64,
    began: Time,
    time_box_ms: u64,
    stage: Stage,
    arrived: u32,
    needed: u32,
}

pub fn of(dashboard: &Dashboard, Latest { look, trouble }: Latest) -> View {
    let member = dashboard.member.clone();
    let Some(look) = look else { return View { member, verdict: Verdict::unknown(trouble), cluster: None } };
    let (sites, history) = (
        sites::describe(&look.sites, look.progress.as_ref()),
        dashboard.history.lock().of(look.status.study.clone()),
    );
    let verdict = Scene { look: &look, sites: &sites, history: &history, member: &member }.verdict(trouble);
    let round = look.progress.as_ref().map(
        |&Progress { round, began, time_box_ms, stage, arrived, needed, .. }| Round {
            round,
            began,
            time_box_ms,
            stage,
            arrived,
            needed,
        },
    );
    let (now, status, nodes) = (look.clock, look.status.clone(), look.nodes.clone());
    let encoding = Encoding {
        clipping: status.encoding.describe_clipping(),
        repeats: status.encoding.describe_repeats(),
        uploads: status.encoding.describe_uploads(),
    };
    let studies = look.studies.iter().map(Summary::of).collect();
    let team_notes = status.team_status.iter().flat_map(|it| &it.notes).map(ToString::to_string).collect();
    let cluster = Cluster { now, studies, status, round, nodes, sites, history, encoding, team_notes };
    View { member, verdict, cluster: Some(cluster) }
}
