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
    studies: Vec<Summary>,
    /// `None` until the cluster has answered once, or if it has no such study.
    cluster: Option<Cluster>,
}

#[derive(Serialize)]
struct Cluster {
    now: Time,
    status: Status,
    round: Option<Round>,
    nodes: Vec<NodeView>,
    sites: Vec<Site>,
    history: History,
    encoding: Encoding,
    /// Who has no team or keeps its mates out, in the words of `wardround status`.
    team_notes: Vec<String>,
    /// Where the time beside training went, in those words too.
    time_spent: String,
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

pub async fn of(dashboard: &Dashboard, study: Option<&str>) -> View {
    let Latest { look, trouble } = dashboard.latest_of(study).await;
    let (member, newest) = (dashboard.member.clone(), dashboard.latest.lock().look.clone());
    let studies = newest.as_ref().map_or(Vec::new(), |newest| {
        let history = dashboard.history.lock();
        let summary = |status: &Status| Summary::of(status, history.was_stopped(status), newest.is_stale());
        newest.studies.iter().map(summary).collect()
    });
    let Some(look) = look else {
        let verdict = match study.zip(newest) {
            Some((study, newest)) if !newest.is_stale() && newest.status_of(study).is_none() => {
                Verdict::no_such_study(study)
            }
            _ => Verdict::unknown(trouble),
        };
        return View { member, verdict, studies, cluster: None };
    };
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
    let time_spent = status.time_spent.to_string();
    let team_notes = status.team_status.iter().flat_map(|it| &it.notes).map(ToString::to_string).collect();
    let cluster = Cluster { now, status, round, nodes, sites, history, encoding, team_notes, time_spent };
    View { member, verdict, studies, cluster: Some(cluster) }
}
