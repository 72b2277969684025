//! An operator changes a study's course, and starts the next with the same sites.

use tokio::time::timeout;
use wardround_model::{DType, Model, Tensor};

use crate::cluster::Cluster;
use crate::office::{GIVE_UP, PARAMETERS, eventually};
use crate::sites::{STEP, run_site};

const SITES: [&str; 4] = ["a", "b", "c", "d"];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_study_is_amended_restored_stopped_and_followed_by_another() {
    let cluster = Cluster::start("1h").await;
    for name in SITES {
        cluster.enrol(name).await;
    }
    cluster.office.write("study.toml", cluster.office.read("study.toml") + "max_rounds = 50\n");
    cluster.start_study().await;
    run_until(&cluster, 3).await;
    let agents = SITES.map(|name| run_site(&cluster, name));
    reach(&cluster, 3).await;

    let study = cluster.office.read("study.toml");
    cluster.office.write("longer.toml", study.replace("rounds = 4", "rounds = 50"));
    cluster.run("study amend longer.toml --kit operator").await;
    cluster.office.write("lax.toml", study.replace("quorum = 4", "quorum = 3"));
    let lax = cluster.office.attempt("study amend lax.toml --kit operator").await;
    assert!(lax.unwrap_err().contains("below the signed least quorum"));

    an_operator_cannot_restore_without_the_root(&cluster).await;
    cluster.restore(1).await;
    run_until(&cluster, 6).await;
    reach(&cluster, 6).await;
    for (version, steps) in [(3, 3.0), (4, 1.0), (6, 3.0)] {
        assert!(
            (first_weight(&cluster, "sepsis", version).await - steps * STEP).abs() < 1e-4,
            "version {version}"
        );
    }

    cluster.run("study stop --now --kit operator").await;
    for agent in agents {
        timeout(GIVE_UP, agent).await.unwrap().unwrap().unwrap();
    }
    cluster
        .office
        .fails("study amend longer.toml --kit operator --timeout 180s", "changes some setting")
        .await;
    assert!(cluster.run("study resume --kit operator").await.contains("finished"));
    start_with_another_model(&cluster).await;
    for agent in SITES.map(|name| run_site(&cluster, name)) {
        timeout(GIVE_UP, agent).await.unwrap().unwrap().unwrap();
    }
    assert!((first_weight(&cluster, "stroke", 4).await - (1.0 + 4.0 * STEP)).abs() < 1e-4);
    assert!((first_weight(&cluster, "sepsis", 2).await - 2.0 * STEP).abs() < 1e-4);

    for kind in ["amended", "restored", "stopped"] {
        assert_eq!(cluster.audit(&format!("--kind {kind}")).await[0]["by"], "operator");
    }
    cluster.office.write("audit.jsonl", &cluster.run("audit export --kit auditor").await);
    cluster.office.run("audit verify audit.jsonl --kit auditor").await;
}

/// With a restore, an independent review isolated one site by a shorter time box, and by revoking three sites.
async fn an_operator_cannot_restore_without_the_root(cluster: &Cluster) {
    let office = &cluster.office;
    office.fails("study restore 1 --kit operator", "1").await;
    let sign = "study sign-restore charter.json --from-version 1 --out restore.json";
    office.fails(&format!("{sign} --at-version 3 --root operator"), "operator").await;
    assert!(
        office.run(&format!("{sign} --at-version 2 --root root")).await.contains("one hospital's update")
    );
    office.fails("study restore restore.json --kit operator", "not signed for version 3").await;
    office.write("restore.json", office.read("restore.json").replace("\"version\": 3", "\"version\": 4"));
    office.fails("study restore restore.json --kit operator", "root did not sign").await;
    assert_eq!(cluster.status("").await.version, 3);
}

async fn run_until(cluster: &Cluster, version: u64) {
    cluster.run(&format!("study pause --at-version {version} --kit operator")).await;
}

async fn reach(cluster: &Cluster, version: u64) {
    eventually("the version is saved", async || (cluster.status("").await.version == version).then_some(()))
        .await;
}

async fn first_weight(cluster: &Cluster, study: &str, version: u64) -> f32 {
    cluster
        .run(&format!(
            "model get --study {study} --version {version} --kit reader --out {version}.safetensors"
        ))
        .await;
    let model =
        Model::parse(std::fs::read(cluster.office.path(&format!("{version}.safetensors"))).unwrap()).unwrap();
    f32::from_le_bytes(model.tensors().next().unwrap().1.as_chunks().0[0])
}

/// Two tensors where there was one, so uploads have another length.
async fn start_with_another_model(cluster: &Cluster) {
    let tensor = |name, len| (Tensor::new(name, [len], DType::F32), 1f32.to_le_bytes().repeat(len));
    let model = Model::from_tensors([tensor("u", 1), tensor("v", PARAMETERS - 1)]).unwrap();
    std::fs::write(cluster.office.path("first.safetensors"), model.bytes()).unwrap();
    cluster.office.write("study.toml", cluster.office.read("study.toml").replace("sepsis", "stroke"));
    for name in SITES {
        std::fs::remove_dir_all(cluster.office.path(&format!("{name}.state"))).unwrap();
    }
    cluster.start_study().await;
}
