//! Requests by callers who may not make them at all.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use wardround_coordinator::simulation::peer_route;
use wardround_identity::Name;
use wardround_net::reqwest::Method;
use wardround_protocol::{Refusal, route};

use super::{Attempt, send};
use crate::cast::Outsiders;
use crate::env::{self, Env};

type Route = (Method, &'static str);

const FOR_SITES: [Route; 5] = [
    (Method::POST, route::SPEED_TEST),
    (Method::POST, route::POLL),
    (Method::POST, route::MESSAGE),
    (Method::POST, route::OFFER),
    (Method::PUT, route::UPLOAD),
];
const FOR_OPERATORS: [Route; 4] = [
    (Method::POST, route::OPERATE),
    (Method::POST, route::STUDY),
    (Method::POST, route::ARCHIVE),
    (Method::POST, route::BACKUP),
];
const FOR_NODES: [Route; 25] = [
    (Method::GET, peer_route::ADDRESSES),
    (Method::GET, peer_route::SHARES),
    (Method::PUT, peer_route::SHARES),
    (Method::POST, peer_route::RAFT),
    (Method::POST, peer_route::REPORT),
    (Method::GET, peer_route::BARRIER),
    (Method::GET, peer_route::ROTATION),
    (Method::GET, peer_route::FILE),
    (Method::POST, peer_route::FILE),
    (Method::PUT, peer_route::FILE),
    (Method::PUT, peer_route::HEAD_START),
    (Method::GET, peer_route::BATCH),
    (Method::POST, peer_route::BATCH),
    (Method::GET, peer_route::COPY),
    (Method::PUT, peer_route::COPY),
    (Method::POST, peer_route::UNMASK_RANGE),
    (Method::POST, peer_route::SLICES),
    (Method::POST, peer_route::MAKE_VERSION),
    (Method::GET, peer_route::RELAY),
    (Method::PUT, peer_route::RELAY),
    (Method::GET, peer_route::ECHO),
    (Method::POST, peer_route::ECHO),
    (Method::GET, peer_route::FILES),
    (Method::GET, peer_route::ARCHIVED),
    (Method::GET, peer_route::AUDIT),
];
const FOR_MEMBERS: [Route; 8] = [
    (Method::GET, route::MODEL),
    (Method::GET, route::STUDIES),
    (Method::GET, route::VERSIONS),
    (Method::GET, route::STATUS),
    (Method::GET, route::SITES),
    (Method::GET, route::AUDIT),
    (Method::GET, route::CONSISTENCY),
    (Method::GET, "/no/such/route"),
];

/// More than a caller's burst of audit lines, so that some must wait and share a line.
const FLOOD_REQUESTS: u64 = 150;
/// Longer than the lines of a flood can take to be written.
const FLOOD_DRAINS_IN: Duration = Duration::from_secs(12);

pub(super) fn draw(env: &mut Env) -> Option<Attempt> {
    let (kind, site) = (env.draw(0..6), env.some_site());
    let Outsiders { stranger, unenrolled, former, expired, reader, .. } = &env.cast.outsiders;
    let all = [&FOR_SITES[..], &FOR_OPERATORS, &FOR_NODES, &FOR_MEMBERS];
    let (kit, routes, owed) = match kind {
        0 => (stranger.clone(), &all[..], Refusal::UnknownCredential),
        1 => (unenrolled.clone(), &all[..], Refusal::NotEnrolled),
        2 => (former.clone(), &all[..], Refusal::MembershipEnded),
        3 => (expired.clone(), &all[..], Refusal::CertificateExpired),
        4 => (reader.clone(), &all[..3], Refusal::Forbidden),
        _ => (env.cast.site_kit(site), &all[1..3], Refusal::Forbidden),
    };
    let routes = routes.concat();
    let (method, path) = routes[env.draw(0..routes.len() as u64) as usize].clone();
    let (path, body) = (path.into(), Vec::new().into());
    Some(Attempt {
        flaw: "without the right to",
        kit,
        method,
        path,
        body,
        owed: vec![owed],
        may_be_welcomed: false,
    })
}

/// Many requests at once, which name many rounds. Half of them hang up while they wait for their audit line.
pub(super) async fn flood() {
    sleep(Duration::from_millis(env::with(|env| env.draw(1_000..5_000)))).await;
    let (kit, study, began) =
        env::with(|env| (env.cast.outsiders.flooder.clone(), env.cast.charter.body.digest(), env.now));
    let request = async |number: u64| {
        sleep(Duration::from_millis(3 * number)).await;
        let (round, patience) = (number % 30, if number.is_multiple_of(2) { 300 } else { 10_000 });
        let path = format!("{}?study={study}&round={round}&offset=0", route::UPLOAD);
        let (node, is_a_replica) = env::with(super::some_node);
        _ = timeout(Duration::from_millis(patience), send(&kit, node, Method::PUT, &path, Vec::new().into()))
            .await;
        is_a_replica
    };
    let at_replicas = join_all((0..FLOOD_REQUESTS).map(request)).await;
    sleep(FLOOD_DRAINS_IN).await;
    env::with(|env| {
        let was_quiet = env.has_been_quiet_since(began);
        at_replicas
            .iter()
            .for_each(|&is_owed_a_line| env.note_outsider(&kit.name(), was_quiet && is_owed_a_line));
        was_quiet.then(|| env.coverage.reach("intruder: a flood was counted exactly"));
    });
}

impl Env {
    pub(super) fn note_outsider(&mut self, caller: &Name, was_quiet: bool) {
        if self.cast.number_of(caller).is_none() && *caller != self.cast.outsiders.stranger.name() {
            let requests = self.history.outsiders.entry(caller.clone()).or_default();
            requests.all += 1;
            requests.in_the_quiet += u64::from(was_quiet);
        }
    }
}
