//! A thief who runs a server in an aggregator's place, or floods the replicas in its name.

use std::convert::Infallible;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, to_bytes};
use axum::extract::Request;
use axum::http::{Response, StatusCode, response};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use wardround_client::Node;
use wardround_identity::{Caller, Digest, Signed, codec};
use wardround_ledger::{Outcome, ShareCheck, SharePlace};
use wardround_net::reqwest::Method;
use wardround_protocol::{Charter, Deal, RoundId, SiteEvent, SiteMessage, Status};

use super::SITES;
use super::rotation::serve_as;
use super::stolen::{AGGREGATOR, Stolen};
use super::thief::{Kind, Thief, VICTIM};
use crate::cluster::Cluster;
use crate::office::{GIVE_UP, eventually};
use crate::sites::run_site;

/// The holders get the true shares, but the file says that they were dealt for something else. Each share that an honest
/// holder released would then look forged.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_aggregator_cannot_have_honest_holders_convicted_with_a_false_file_of_shares() {
    let thief = Thief::in_first_round(Kind::Aggregator).await;
    let mut deal = intercept_the_victims_deal(&thief).await;
    let committee = thief.victim_hears(|event| match event {
        SiteEvent::Committee(committee) => Some(committee),
        _ => None,
    });
    let (holders, shares) = (committee.await.share_keys(), std::mem::take(&mut deal.encrypted_shares));
    let pass_on = async |binding: Digest| {
        let file = codec::encode(&(&holders, vec![(binding, &shares)]));
        let place = SharePlace { file: Digest::of_large(&file), index: 0 };
        let storing_nodes = thief.have_kept(&format!("shares?hash={}", place.file), file).await;
        thief.vouch_for(SiteMessage::Deal(deal.clone()), ShareCheck::Stored { place, storing_nodes }).await
    };
    if pass_on(Digest::of(b"something else")).await.is_some() {
        let convicted = thief.line("convicted").await;
        panic!("{} was convicted, and the log gives {:?}", convicted["site"], thief.verify_log().await);
    }
    assert_eq!(pass_on(deal.dealing.body.binding()).await, Some(Outcome::Done));
    thief.line("opened").await;
    assert_eq!(thief.cluster.audit("--kind convicted").await, [""; 0]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_aggregator_cannot_use_up_a_replicas_open_files_with_copies_of_uploads() {
    let thief = Thief::in_first_round(Kind::Aggregator).await;
    let upload = thief.victims_upload().await;
    let before = thief.cluster.open_files_of(1);
    for serial in 0..300u32 {
        let key = Digest::of(&serial.to_le_bytes());
        let label = format!("study={}&round=1&key={key}&len=1000000&first=0&end=0", upload.study);
        for batch in [String::new(), format!("&batch={key}")] {
            let path = format!("copy?{label}&is_for_a_batch=true&maker_nonce=0&serial=0{batch}");
            let answer = thief.stolen.ask(1, Method::PUT, &path, Vec::new()).await;
            assert!(answer.is_err(), "{answer:?}");
        }
    }
    let after = thief.cluster.open_files_of(1);
    assert!(after < before + 100, "the node went from {before} open files to {after}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_aggregator_cannot_fill_a_replicas_memory_with_long_requests() {
    let thief = Thief::in_first_round(Kind::Aggregator).await;
    thief.victims_upload().await;
    let node = Node::all(&thief.stolen.kit).into_iter().find(|node| node.id() == 1).unwrap();
    let shares = format!("shares?hash={0}&study={0}&round=1", thief.study);
    let before = thief.cluster.figure_of(1, "VmHWM");
    for (method, path, megabytes, connections) in
        [(Method::PUT, &*shares, 200, 4), (Method::POST, "raft", 16, 64)]
    {
        let body = Bytes::from(vec![0; megabytes << 20]);
        let request = || node.connections().request(method.clone(), format!("{}/peer/{path}", node.url()));
        join_all((0..connections).map(|_| request().body(body.clone()).send())).await;
        let taken = (thief.cluster.figure_of(1, "VmHWM") - before) / 1024;
        assert!(taken < 400, "{path} took {taken} MB");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_aggregator_cannot_fill_a_replicas_memory_with_answers_that_do_not_end() {
    let mut cluster = Cluster::start("1h").await;
    let stolen = Stolen::aggregator(&mut cluster).await;
    let (mut router, mut reports) = (Router::new(), Vec::new());
    for (path, status) in
        [("/peer/report", StatusCode::OK), ("/peer/raft", StatusCode::OK), ("/peer/echo", StatusCode::GONE)]
    {
        let (route, told) = answering_at_length(path, status, 1000);
        router = router.merge(route);
        reports.push((path, told));
    }
    serve_as(&stolen.kit, router);
    for (path, mut told) in reports {
        for _ in 0..3 {
            let taken = timeout(GIVE_UP, told.recv()).await.expect("the replicas call").unwrap();
            assert!(taken < 150, "a replica read {taken} MB of an answer to {path}");
        }
    }
}

/// The replicas have lost a model of a few kilobytes, so they ask the aggregator too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_replica_reads_no_more_from_an_aggregator_than_the_model_that_it_asked_for() {
    let mut cluster = Cluster::start("1h").await;
    let stolen = Stolen::aggregator(&mut cluster).await;
    cluster.start_study().await;
    lose_the_replicas_models(&mut cluster).await;
    let (router, mut told) = answering_at_length("/peer/file", StatusCode::OK, 200);
    let _server = serve_as(&stolen.kit, router);
    (1..=3).for_each(|id| cluster.start_node(id));
    let taken = timeout(GIVE_UP, told.recv()).await.expect("a replica asks for the model").unwrap();
    assert!(taken < 150, "a replica read {taken} MB");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_replicas_get_the_last_copy_of_the_newest_model_from_an_aggregator() {
    let mut cluster = Cluster::start("1h").await;
    Stolen::aggregator(&mut cluster).await;
    cluster.start_node(AGGREGATOR);
    cluster.start_study().await;
    let charter: Signed<Charter> = serde_json::from_str(&cluster.office.read("charter.json")).unwrap();
    let model = charter.body.first_model.to_string();
    let has_it = |cluster: &Cluster, id| super::files_on(cluster, id).contains(&model).then_some(());
    eventually("the aggregator has the model", async || has_it(&cluster, AGGREGATOR)).await;
    lose_the_replicas_models(&mut cluster).await;
    (1..=3).for_each(|id| cluster.start_node(id));
    eventually("a replica has the model", async || has_it(&cluster, 1)).await;
}

/// The replicas keep a list of the sites by their numbers, which they lengthen as needed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_aggregator_cannot_stop_the_replicas_by_reporting_a_site_with_a_huge_number() {
    the_study_outlasts_a_false_report(vec![(None, vec![u32::MAX])], Duration::ZERO).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_aggregator_cannot_stop_the_replicas_by_reporting_a_huge_age_for_a_round() {
    the_study_outlasts_a_false_report(Vec::new(), Duration::MAX).await;
}

/// It claims to have applied entries that the replicas lack, and that a majority is prompt. With one replica down, both
/// others would take themselves for sick, and no leader would be left to revoke it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_aggregator_cannot_make_the_replicas_step_aside() {
    let mut cluster = Cluster::start("1h").await;
    let stolen = Stolen::aggregator(&mut cluster).await;
    cluster.kill(3).await;
    let tell = async |times| {
        for _ in 0..times {
            for id in [1, 2] {
                stolen.ask(id, Method::POST, "report", condition(u64::MAX)).await.unwrap();
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    // That is several times as long as a node may be late.
    tell(100).await;
    tokio::select! {
        () = tell(usize::MAX) => {}
        () = cluster.enrol(VICTIM) => {}
    }
}

/// Serves the aggregator's own report, but with these sites and this age of round 1, while that round runs.
async fn the_study_outlasts_a_false_report(sites: Vec<(Option<Digest>, Vec<u32>)>, age: Duration) {
    let mut cluster = Cluster::start("1h").await;
    let stolen = Stolen::aggregator(&mut cluster).await;
    cluster.start_node(AGGREGATOR);
    let mut replica = Stolen::new(cluster.office.kit("node-1"));
    replica.kit.nodes = stolen.kit.nodes.clone();
    let ask = async || replica.ask(AGGREGATOR, Method::POST, "report", condition(0)).await.ok();
    let honest = eventually("the aggregator reports", ask).await;
    cluster.kill(AGGREGATOR).await;
    for name in SITES {
        cluster.enrol(name).await;
    }
    cluster.start_study().await;

    // A report begins with the node and its nonce. Three bytes follow if it has no sites and no rounds.
    let nonce_bytes = 1 + honest[1..].iter().position(|byte| byte & 0x80 == 0).unwrap();
    let (boot_id, rest) = honest.split_at(1 + nonce_bytes);
    let charter: Signed<Charter> = serde_json::from_str(&cluster.office.read("charter.json")).unwrap();
    let rounds = vec![(RoundId { study: charter.body.digest(), number: 1 }, (age, Vec::<u8>::new()))];
    let report = [boot_id, &codec::encode(&(sites, true, rounds)), &rest[3..]].concat();
    let (tell, mut asked) = mpsc::unbounded_channel();
    let answer = move |request: Request| async move {
        _ = tell.send(());
        of_the_callers_cluster(&request).body(Body::from(report)).unwrap()
    };
    let _server = serve_as(&stolen.kit, Router::new().route("/peer/report", axum::routing::any(answer)));
    timeout(GIVE_UP, asked.recv()).await.expect("a replica asks for the report");

    SITES.into_iter().for_each(|name| drop(run_site(&cluster, name)));
    eventually("a version is saved", async || {
        (1..=3).for_each(|id| assert_eq!(cluster.has_stopped(id), None, "node {id} has stopped"));
        let status = cluster.office.attempt("status --json --kit operator --timeout 2s").await.ok()?;
        (serde_json::from_str::<Status>(&status).unwrap().version > 0).then_some(())
    })
    .await;
}

/// A node's account of itself, in which it works, has applied so many entries, and finds a majority without any lag.
fn condition(applied_entries: u64) -> Vec<u8> {
    let (sickness, nothing, hung) = (None::<()>, [0u8; 0].as_slice(), 0usize);
    let (own_lag, majority_lag, late_links) = (0f32, Some(0f32), 0usize);
    let lag = (own_lag, majority_lag, late_links);
    codec::encode(&(
        AGGREGATOR,
        true,
        sickness,
        lag,
        nothing,
        nothing,
        false,
        false,
        applied_entries,
        nothing,
        hung,
        nothing,
    ))
}

fn of_the_callers_cluster(request: &Request) -> response::Builder {
    let claims = request.headers().iter().filter(|(name, _)| name.as_str().contains("cluster"));
    claims.fold(Response::builder(), |response, (name, value)| response.header(name, value))
}

async fn lose_the_replicas_models(cluster: &mut Cluster) {
    for id in 1..=3 {
        cluster.kill(id).await;
        for file in super::files_on(cluster, id) {
            fs::remove_file(cluster.office.path(&format!("data-{id}/models/{file}"))).unwrap();
        }
    }
}

/// Each answer tells how many megabytes were taken from it, once it has ended or its caller has hung up.
fn answering_at_length(
    path: &str,
    status: StatusCode,
    megabytes: usize,
) -> (Router, mpsc::UnboundedReceiver<usize>) {
    struct Taken(Arc<AtomicUsize>, mpsc::UnboundedSender<usize>);
    impl Drop for Taken {
        fn drop(&mut self) {
            _ = self.1.send(self.0.load(Ordering::Relaxed));
        }
    }
    let (tell, told) = mpsc::unbounded_channel();
    let answer = move |request: Request| async move {
        let (taken, megabyte) = (Taken(Arc::default(), tell), Bytes::from(vec![0; 1 << 20]));
        let pieces = stream::repeat(megabyte).take(megabytes).map(move |piece| {
            let taken = &taken;
            taken.0.fetch_add(1, Ordering::Relaxed);
            Ok::<_, Infallible>(piece)
        });
        of_the_callers_cluster(&request).status(status).body(Body::from_stream(pieces)).unwrap()
    };
    (Router::new().route(path, axum::routing::any(answer)), told)
}

/// Starts the victim's agent with the thief as its only node. The thief passes on all but its deal, which is returned.
async fn intercept_the_victims_deal(thief: &Thief) -> Deal {
    let office = &thief.cluster.office;
    let replica = Arc::new(Node::all(&office.kit(VICTIM)).remove(0));
    let (tell, mut deals) = mpsc::unbounded_channel();
    let pass_on = move |request: Request| async move {
        let (head, body) = request.into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
        let unavailable = || Response::builder().status(503).body(Body::empty()).unwrap();
        // Another site comes here if its own node is slow, and must not be passed off as the victim.
        let caller = head.extensions.get::<Caller>().and_then(Caller::membership);
        if caller.is_none_or(|member| member.name.as_str() != VICTIM) {
            return unavailable();
        }
        if let Ok(SiteMessage::Deal(deal)) = codec::decode(&body) {
            _ = tell.send(deal);
            return unavailable();
        }
        let request = replica.connections().request(head.method, format!("{}{}", replica.url(), head.uri));
        match request.headers(head.headers).body(body).send().await {
            Ok(response) => Response::from(response).map(Body::new),
            Err(_) => unavailable(),
        }
    };
    serve_as(&thief.stolen.kit, Router::new().fallback(pass_on));
    let own = thief.stolen.kit.nodes.iter().find(|node| node.id == AGGREGATOR).unwrap();
    let pinned = format!("pinned = true\n[[nodes]]\nid = {}\nurl = {:?}\nvoter = true\n", own.id, own.url);
    let (path, usual) =
        (office.path(&format!("{VICTIM}/cluster.toml")), office.read(&format!("{VICTIM}/cluster.toml")));
    fs::write(&path, pinned).unwrap();
    drop(run_site(&thief.cluster, VICTIM));
    fs::write(&path, usual).unwrap();
    timeout(GIVE_UP, deals.recv()).await.expect("the victim deals").unwrap()
}
