use std::time::Duration;
use std::time::Instant;

use serde_json::{from_value, json};
use wardround_identity::{Name, SigningKey, Time};
use wardround_protocol::{SiteStatus, Standing};

use super::*;
use crate::look::NodeView;
use crate::sites::describe;

const DAY: Duration = Duration::from_secs(86_400);
const MINUTE: Duration = Duration::from_secs(60);

/// Five minutes into a box of ten, `a` and `b` are accepted, and one of `c` and `d` must follow. `e` did not deal.
fn healthy() -> Look {
    let status = json!({"study": "sepsis", "studies": ["sepsis"], "unfinished": ["sepsis"],
        "version": 6, "rounds": 9, "round": 7,
        "stage": "upload", "invited": 5, "accepted": 2, "quorum": 3, "finished": false, "paused": false,
        "retry_blocked": false, "silent_nodes": [], "sites_enrolled": 6,
        "sites_online": 6, "standings": {"clear": 6}, "node": 1, "leader": 1, "in_touch": true,
        "term": 1, "sick_nodes": []});
    let progress = json!({"study": "sepsis", "round": 7, "base_version": 6, "began": 0, "time_box_ms": 600_000,
        "stage": "upload", "arrived": 2, "needed": 3, "awaited": ["c", "d"], "invited": ["a", "b", "c", "d", "e"],
        "holders": [], "dealt": ["a", "b", "c", "d"], "accepted": ["a", "b"], "withdrawn": []});
    let year = Time(0) + 365 * DAY;
    let health = json!({"node": 1, "release": "", "voter": true, "leads": true, "in_touch": true, "term": 1,
        "clock": 0, "audit_lines": 0, "disk_free_bytes": 1u64 << 40, "bytes_to_come": 0, "peers": [],
        "certificate_not_after": year, "membership_not_after": year, "cluster_key_not_after": year});
    let site = |name| SiteStatus {
        signature: None,
        absence: None,
        failure: None,
        release: None,
        membership: member(name),
        standing: Standing::Clear,
        online: true,
        participation: Default::default(),
        updates: Default::default(),
    };
    Look {
        taken: Instant::now(),
        timing: Default::default(),
        clock: Time(0) + 5 * MINUTE,
        studies: Vec::new(),
        status: from_value(status).unwrap(),
        progress: from_value(progress).unwrap(),
        sites: ["a", "b", "c", "d", "e", "f"].map(site).into(),
        nodes: vec![NodeView {
            id: 1,
            voter: true,
            answers: true,
            health: from_value(health).unwrap(),
            away_for: Duration::ZERO,
        }],
        lost: Vec::new(),
        out_of_touch_for: Duration::ZERO,
    }
}

fn member(name: &str) -> Membership {
    let (name, key): (Name, _) = (name.parse().unwrap(), SigningKey::generate().public());
    from_value(json!({"name": name, "role": "site", "key": key, "not_after": Time(0) + 365 * DAY})).unwrap()
}

fn judge(change: impl FnOnce(&mut Look)) -> Verdict {
    let mut look = healthy();
    change(&mut look);
    let sites = describe(&look.sites, look.progress.as_ref());
    Scene { look: &look, sites: &sites, history: &History::default(), member: &member("olga") }.verdict(None)
}

#[test]
fn a_healthy_round_names_the_sites_that_it_waits_for() {
    let verdict = judge(|look| look.sites[2].online = false);
    assert_eq!(verdict.title, "Healthy");
    assert_eq!(verdict.doing, "Round 7 is waiting for 1 more update, from any of c, d.");
}

#[test]
fn each_site_has_the_state_that_its_part_in_the_round_gives_it() {
    use State::*;
    let mut look = healthy();
    (look.sites[1].standing, look.sites[3].online) = (Standing::Revoked, false);
    let states: Vec<_> =
        describe(&look.sites, look.progress.as_ref()).iter().map(|site| site.state).collect();
    assert_eq!(states, [Accepted, Barred, Awaited, Silent, Missed, Idle]);
}

#[test]
fn a_site_whose_upload_waits_for_its_team_is_left_behind_only_once_the_round_is_sealed() {
    let mut look = healthy();
    let mut progress = look.progress.take().unwrap();
    progress.awaited.retain(|site| site.as_str() != "c");
    assert_eq!(describe(&look.sites, Some(&progress))[2].state, State::Ready);
    progress.stage = wardround_protocol::Stage::Confirm;
    assert_eq!(describe(&look.sites, Some(&progress))[2].state, State::Missed);
}

#[test]
fn each_trouble_raises_its_own_concern_which_the_runbook_explains() {
    type Trouble = (fn(&mut Look), &'static str, Level);
    let troubles: [Trouble; 14] = [
        (
            |look| {
                look.status.failing_sites =
                    from_value(json!([{"site": "f", "failure": {"start": {"cause": "gpu"}}}])).unwrap()
            },
            "SiteFailing",
            Level::Warning,
        ),
        (
            |look| {
                let (cause, detail) = (wardround_protocol::SicknessCause::Disk, String::new());
                look.status.sick_nodes = vec![wardround_protocol::Sickness { node: 2, cause, detail }];
            },
            "NodeSick",
            Level::Warning,
        ),
        (|look| look.status.in_touch = false, "NoLeader", Level::Warning),
        (|look| (look.status.in_touch, look.out_of_touch_for) = (false, MINUTE), "NoLeader", Level::Critical),
        (
            |look| {
                look.status.retry_wait =
                    Some(wardround_protocol::RetryWait::WaiverAfterBackup { restored_at: Default::default() })
            },
            "RetryBlocked",
            Level::Critical,
        ),
        (
            |look| look.sites[2..4].iter_mut().for_each(|site| site.online = false),
            "TooFewSites",
            Level::Critical,
        ),
        (|look| (look.progress, look.status.sites_online) = (None, 2), "TooFewSites", Level::Critical),
        (|look| look.clock = Time(0) + 31 * MINUTE, "StudyStalled", Level::Warning),
        (
            |look| {
                look.status.coverage = from_value(json!({"records_counted": 0.4, "left_out": ["c"]})).unwrap()
            },
            "SitesLeftOut",
            Level::Warning,
        ),
        (
            |look| {
                look.status.stage = wardround_protocol::Stage::Ended;
                look.status.cap_wait = from_value(json!({})).unwrap();
            },
            "UnequalWeights",
            Level::Critical,
        ),
        (|look| look.nodes[0].away_for = MINUTE, "NodeDown", Level::Warning),
        (
            |look| look.nodes[0].health.as_mut().unwrap().bytes_to_come = 1 << 40,
            "DiskWillFill",
            Level::Warning,
        ),
        (|look| look.sites[5].standing = Standing::Convicted, "SitesShutOut", Level::Warning),
        (|look| look.sites[5].membership.not_after = Time(0) + 29 * DAY, "MembershipEnding", Level::Warning),
    ];
    for (trouble, heading, level) in troubles {
        let verdict = judge(trouble);
        let headings: Vec<_> = verdict.concerns.iter().map(|concern| concern.runbook).collect();
        assert_eq!((headings, verdict.level), (vec![heading], level));
        assert!(include_str!("../../../../../docs/runbook.md").contains(&format!("## {heading}\n")));
    }
}

#[test]
fn a_paused_study_is_not_stalled_for_want_of_sites() {
    let verdict =
        judge(|look| (look.progress, look.status.sites_online, look.status.paused) = (None, 0, true));
    assert_eq!(verdict.title, "Paused");
}

#[test]
fn an_old_look_is_never_called_healthy() {
    assert_eq!(judge(|look| look.taken -= 2 * look.timing.outage()).title, "No answer");
}

#[test]
fn a_study_whose_newest_version_no_node_has_is_stalled() {
    let lost = |study: &str| {
        let hash = wardround_identity::Digest::of(b"a model");
        let file = json!({"study": study, "version": 6, "is_optimizer_state": false, "hash": hash});
        judge(|look| look.lost = vec![from_value(file).unwrap()]).title
    };
    assert_eq!([lost("sepsis"), lost("stroke")], ["Stalled", "Healthy"]);
}
