//! Several studies at once on one cluster, and attacks on one from within another.

use std::fs;

use serde_json::Value;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use wardround_client::{Client, Error};
use wardround_disk::Disk;
use wardround_fixtures::Steady;
use wardround_identity::{Approvals, Digest, Name, Signed};
use wardround_model::{DType, Model, Tensor};
use wardround_protocol::{Charter, ModelQuery, Offer, Poll, Refusal, Stage, Status, Upload};
use wardround_site::{Agent, Stopped};
use wardround_trainer::{Failure, Task, Trained, Trainer};

use crate::cluster::Cluster;
use crate::office::{GIVE_UP, PARAMETERS, eventually};
use crate::sites::SAMPLES;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn studies_run_side_by_side_past_a_stalled_one_and_a_dead_leader_and_are_all_restored() {
    let mut cluster = cluster_of(["a", "b", "c", "d", "e"]).await;
    let studies = [("sepsis", ["a", "b", "c", "d"], 0.125), ("stroke", ["b", "c", "d", "e"], -0.5)];
    let mut agents = Vec::new();
    for (study, sites, step) in studies {
        sign(&cluster, study, &format!("sites = {sites:?}"), &sites).await;
        agents.extend(sites.map(|site| run_agent(&cluster, site, study, step)));
    }
    let leader = cluster.leader().await;
    // Its round can never finish, because the agents of its four sites only ever poll.
    let stalled = start_and_stall(&cluster, "stalled").await;
    for (study, ..) in studies {
        start(&cluster, study).await;
    }
    cluster.kill(leader).await;
    for agent in agents {
        timeout(GIVE_UP, agent).await.unwrap().unwrap().unwrap();
    }
    stalled.iter().for_each(JoinHandle::abort);

    let listed: Vec<Status> =
        serde_json::from_str(&cluster.run("study list --json --kit operator").await).unwrap();
    let listed = listed.iter().map(|it| (it.study.as_ref().unwrap().as_str(), it.version, it.sites_enrolled));
    assert_eq!(Vec::from_iter(listed), [("stalled", 0, 5), ("sepsis", 4, 4), ("stroke", 4, 4)]);
    let saved = cluster.audit("--kind saved").await;
    for (study, sites, _) in studies {
        let saved = Vec::from_iter(saved.iter().filter(|line| line["study"] == study));
        assert!(saved.iter().all(|line| line["sites"] == Value::from(sites.to_vec())), "{saved:?}");
        let listed = cluster.run(&format!("model list --json --study {study} --kit reader")).await;
        let listed: Vec<Value> = serde_json::from_str(&listed).unwrap();
        assert!(listed[1..].iter().map(|it| &it["hash"]).eq(saved.iter().map(|line| &line["hash"])));
    }

    cluster.run("cluster backup backup --kit operator").await;
    cluster.office.run("audit verify backup/audit.jsonl --kit auditor").await;
    for id in cluster.running() {
        cluster.kill(id).await;
    }
    (1..=3).for_each(|id| fs::remove_dir_all(cluster.office.path(&format!("data-{id}"))).unwrap());
    cluster.office.run("cluster restore backup --kit node-1 --data data-1").await;
    (1..=3).for_each(|id| cluster.start_node(id));
    for (study, _, step) in studies {
        assert!((weight(&cluster, study).await - 4.0 * step).abs() < 0.01, "{study}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn sites_and_readers_get_nothing_of_a_study_that_does_not_name_them() {
    let cluster = cluster_of(["a", "b", "c", "d", "e"]).await;
    sign(&cluster, "closed", "sites = ['a', 'b', 'c', 'd']\nreaders = ['rita']", &[]).await;
    sign(&cluster, "open", "", &[]).await;
    for study in ["open", "closed"] {
        start(&cluster, study).await;
    }
    cluster.office.run("alliance issue reader rita --root root --out rita").await;
    cluster.office.fails("approve closed.json --kit e", "does not name e").await;
    for kit in ["rita", "a", "operator"] {
        cluster.run(&format!("model get --study closed --out got --kit {kit}")).await;
        cluster.office.fails(&format!("model get --out got --kit {kit}"), "choose one with --study").await;
    }

    let closed = cluster.status("--study closed").await.charter.unwrap();
    for kit in ["reader", "e"] {
        assert!(!cluster.run(&format!("study list --kit {kit}")).await.contains("closed"));
        assert!(cluster.run(&format!("model get --json --out got --kit {kit}")).await.contains("open"));
        let client = Client::new(&cluster.office.kit(kit)).about(&called("closed"));
        for node in client.nodes() {
            for compact in [false, true] {
                let download = node.model(ModelQuery { version: 0, compact, offset: 0 }).await;
                assert_eq!(refusal(download), Refusal::NotInStudy);
            }
            assert_eq!(refusal(node.version(None).await), Refusal::NotInStudy);
            assert_eq!(refusal(node.versions().await), Refusal::NotInStudy);
            assert_eq!(refusal(node.status().await), Refusal::NotInStudy);
        }
    }
    let outsider = Client::new(&cluster.office.kit("e"));
    assert_eq!(
        refusal(outsider.nodes()[0].poll(&Poll { study: closed, ..Poll::default() }).await),
        Refusal::NotInStudy
    );
    let refused = cluster.audit("--kind refused").await;
    // Only the poll shows that its sender knows the charter. The other requests might be guesses at the name.
    let (poll, by_name) = refused.split_last().unwrap();
    assert_eq!(poll["study"], "closed");
    assert!(by_name.iter().all(|line| line["study"].is_null()), "{refused:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_poll_that_is_held_while_a_study_starts_without_its_site_is_refused() {
    let cluster = cluster_of(["a", "b", "c", "d", "e"]).await;
    sign(&cluster, "open", "", &[]).await;
    start(&cluster, "open").await;
    sign(&cluster, "closed", "sites = ['a', 'b', 'c', 'd']", &[]).await;
    let charter: Signed<Charter> = serde_json::from_str(&cluster.office.read("closed.json")).unwrap();
    let poll = Poll { study: charter.body.digest(), hold_ms: 2000, ..Poll::default() };
    let outsider = Client::new(&cluster.office.kit("e"));
    cluster.status("--replica 1").await;
    let polling = async {
        loop {
            match outsider.nodes()[0].poll(&poll).await {
                // Only an answer about a study that has not been started lists the others.
                Ok(heard) => assert!(!heard.other_studies.is_empty(), "it was told of the study"),
                Err(Error::Refused { reason, .. }) => return assert_eq!(reason, Refusal::NotInStudy),
                Err(_) => {}
            }
        }
    };
    tokio::join!(timeout(GIVE_UP, polling), start(&cluster, "closed")).0.unwrap();

    let unknown = Poll { study: Default::default(), hold_ms: 0, ..poll };
    let heard = eventually("a node answers", async || outsider.nodes()[0].poll(&unknown).await.ok()).await;
    assert_eq!(Vec::from_iter(heard.other_studies.iter().map(|(name, _)| name.as_str())), ["open"]);
}

/// The age is not in the log, and a new leader's closing rule rests on it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_that_restarts_learns_the_age_of_each_studys_round_from_its_peers() {
    const HEAD_START_MS: u64 = 1000;
    let mut cluster = cluster_of(["a", "b", "c", "d"]).await;
    let (mut agents, mut polls) = (Vec::new(), Vec::new());
    for study in ["first", "second"] {
        sign(&cluster, study, "", &["a", "b", "c", "d"]).await;
        start(&cluster, study).await;
        agents.extend(["a", "b", "c", "d"].map(|site| run_agent_with(&cluster, site, study, Endless)));
        let study = cluster.status(&format!("--study {study}")).await.charter.unwrap();
        polls.push(Poll { study, ..Poll::default() });
    }
    let site = Client::new(&cluster.office.kit("a"));
    let age_ms = async |node: usize, poll| site.nodes()[node].poll(poll).await.ok()?.round_age_ms;
    for poll in &polls {
        eventually("the round has aged", async || age_ms(0, poll).await.filter(|&age| age > HEAD_START_MS))
            .await;
    }
    cluster.kill(3).await;
    cluster.start_node(3);
    for poll in &polls {
        eventually("the restarted node agrees", async || {
            let (told, learned) = (age_ms(0, poll).await?, age_ms(2, poll).await?);
            (learned + HEAD_START_MS / 2 > told).then_some(())
        })
        .await;
    }
}

/// The two studies have the same sites, first model and round number, so only the study tells their uploads apart.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upload_for_one_study_is_not_taken_for_the_same_round_of_another() {
    let sites = ["a", "b", "c", "d"];
    let cluster = cluster_of(sites).await;
    let mut agents = Vec::new();
    for study in ["sepsis", "stroke"] {
        sign(&cluster, study, "", &sites).await;
        agents.extend(sites[1..].iter().map(|site| run_agent(&cluster, site, study, 0.125)));
    }
    // Site a joins the cohort of stroke, and never trains for it. So that round waits for its upload.
    let approval = Approvals::in_kit(cluster.office.path("a")).choose(Some(&called("stroke"))).unwrap();
    let disk = Disk::open(cluster.office.path("a.stroke")).unwrap();
    agents.push(tokio::spawn(Agent::new(cluster.office.kit("a"), approval, disk, Endless).run()));
    agents.push(run_agent(&cluster, "a", "sepsis", 0.125));
    start(&cluster, "sepsis").await;
    let is_wanted = |line: &Value| line["site"] == "a" && line["study"] == "sepsis" && line["round"] == 1;
    let line = eventually("sepsis accepts an upload", async || {
        cluster.audit("--kind accepted").await.into_iter().find(is_wanted)
    })
    .await;
    let file = cluster.office.read("stroke.toml");
    cluster.office.write("stroke.toml", file.replace("expected_training_s = 1", "expected_training_s = 600"));
    start(&cluster, "stroke").await;
    let stroke = eventually("stroke takes uploads", async || {
        Some(cluster.status("--study stroke").await).filter(|status| status.stage == Stage::Upload)
    })
    .await;
    assert_eq!(stroke.round, 1);

    let digest = |field: &str| line[field].as_str().unwrap().parse::<Digest>().unwrap();
    let study = stroke.charter.unwrap();
    let upload =
        Upload { study, round: 1, site: called("a"), context: digest("context"), hash: digest("hash") };
    let relabelled =
        Signed { body: upload.clone(), signature: line["signature"].as_str().unwrap().parse().unwrap() };
    let kit = cluster.office.kit("a");
    let client = Client::new(&kit);
    for node in client.nodes() {
        assert_eq!(refusal::<Offer>(node.offer(&relabelled).await), Refusal::BadSignature);
        assert_eq!(refusal(node.offer(&kit.key.sign(upload.clone())).await), Refusal::WrongContext);
    }
    let accepted = cluster.audit("--kind accepted").await;
    assert!(!accepted.iter().any(|line| line["study"] == "stroke" && line["site"] == "a"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_signature_and_one_approval_cover_a_series_within_its_ranges() {
    let sites = ["a", "b", "c", "d"];
    let cluster = cluster_of(sites).await;
    for run in 1..=2 {
        let weights =
            (Tensor::new("w", [PARAMETERS], DType::F32), (run as f32).to_le_bytes().repeat(PARAMETERS));
        cluster
            .office
            .write(&format!("first-{run}.safetensors"), Model::from_tensors([weights]).unwrap().bytes());
    }
    let terms = cluster.office.read("study.toml").replace("first.", "first-{run}.");
    cluster.office.write("study.toml", terms);
    let rates = "runs = 2\n[optimizer]\nname = 'FedAvgM'\nmomentum = 0.0\n[amendable]\noptimizer.momentum = [0.0, 0.5]";
    sign(&cluster, "sweep", rates, &sites).await;
    let terms = cluster.office.read("sweep.toml");
    let start = |run: &str| format!("study start sweep.toml --charter sweep.json --kit operator {run}");
    cluster.office.fails(&start(""), "choose a run from 1 to 2").await;
    let widened = terms.replace("momentum = 0.0", "momentum = 0.9").replace("0.5]", "0.9]");
    cluster.office.write("sweep.toml", widened);
    cluster.office.fails(&start("--run 2"), "from 0 to 0.5").await;

    for (run, momentum) in [(1, "0.0"), (2, "0.5")] {
        cluster
            .office
            .write("sweep.toml", terms.replace("momentum = 0.0", &format!("momentum = {momentum}")));
        cluster.run(&start(&format!("--run {run}"))).await;
        for agent in sites.map(|site| run_agent(&cluster, site, &format!("sweep-{run}"), 0.125)) {
            timeout(GIVE_UP, agent).await.unwrap().unwrap().unwrap();
        }
    }
    assert!((weight(&cluster, "sweep-1").await - 1.5).abs() < 0.01);
    assert!(weight(&cluster, "sweep-2").await > 2.6, "momentum carries it further than four steps");
    cluster.office.write("audit.jsonl", cluster.run("audit export --kit auditor").await);
    cluster.office.run("audit verify audit.jsonl --kit auditor").await;
    cluster.office.run("approve --withdraw sweep --kit a").await;
    cluster.office.fails("site --kit a --state s --study sweep-2 -- true", "has not approved").await;
}

/// A trainer that never finishes.
pub struct Endless;

impl Trainer for Endless {
    async fn samples(&mut self) -> Result<u64, Failure> {
        Ok(SAMPLES.into())
    }

    async fn train(&mut self, _: Task) -> Result<Trained, Failure> {
        std::future::pending().await
    }
}

async fn cluster_of<const N: usize>(sites: [&str; N]) -> Cluster {
    let cluster = Cluster::start("1h").await;
    for site in sites {
        cluster.enrol(site).await;
    }
    cluster
}

/// Writes `{study}.toml` with these further terms, signs it as `{study}.json`, and has the sites approve it. All
/// these studies start from one model.
async fn sign(cluster: &Cluster, study: &str, terms: &str, sites: &[&str]) {
    let office = &cluster.office;
    let shared = office.read("study.toml").replace("sepsis", study) + "accepted_risks = ['same_model']\n";
    office.write(&format!("{study}.toml"), shared + terms);
    office.run(&format!("study sign {study}.toml --root root --out {study}.json")).await;
    for site in sites {
        office.run(&format!("approve {study}.json --kit {site}")).await;
    }
}

async fn start(cluster: &Cluster, study: &str) {
    cluster.run(&format!("study start {study}.toml --charter {study}.json --kit operator")).await;
}

/// Starts a study whose sites are online and never answer, and returns their polling tasks once it has invited them.
async fn start_and_stall(cluster: &Cluster, name: &str) -> [JoinHandle<()>; 4] {
    sign(cluster, name, "", &[]).await;
    start(cluster, name).await;
    let status = async || cluster.status(&format!("--study {name}")).await;
    let study = status().await.charter.unwrap();
    let poll = Poll { study, hold_ms: 200, weight: Some(100), ..Poll::default() };
    let polling = ["a", "b", "c", "d"].map(|site| {
        let client = Client::new(&cluster.office.kit(site));
        tokio::spawn(async move {
            let mut poll = poll;
            while let Ok(heard) = client.retry(GIVE_UP, |node| node.poll(&poll)).await {
                poll.after = heard.cursor;
            }
        })
    });
    eventually("its round begins", async || (status().await.round > 0).then_some(())).await;
    polling
}

fn run_agent(cluster: &Cluster, site: &str, study: &str, step: f32) -> JoinHandle<Result<(), Stopped>> {
    run_agent_with(cluster, site, study, Steady { samples: 100, step })
}

fn run_agent_with(
    cluster: &Cluster,
    site: &str,
    study: &str,
    trainer: impl Trainer,
) -> JoinHandle<Result<(), Stopped>> {
    let approval = Approvals::in_kit(cluster.office.path(site)).choose(Some(&called(study))).unwrap();
    let disk = Disk::open(cluster.office.path(&format!("{site}.{study}"))).unwrap();
    tokio::spawn(Agent::new(cluster.office.kit(site), approval, disk, trainer).run())
}

/// One weight of the study's newest version.
async fn weight(cluster: &Cluster, study: &str) -> f32 {
    cluster.run(&format!("model get --study {study} --kit reader --out got")).await;
    let model = Model::parse(fs::read(cluster.office.path("got")).unwrap()).unwrap();
    f32::from_le_bytes(model.tensors().next().unwrap().1.as_chunks().0[0])
}

fn refusal<T>(answer: Result<T, Error>) -> Refusal {
    match answer {
        Err(Error::Refused { reason, .. }) => reason,
        Err(other) => panic!("no refusal: {other}"),
        Ok(_) => panic!("it was served"),
    }
}

fn called(name: &str) -> Name {
    name.parse().unwrap()
}
