use std::process::Stdio;

use serde_json::Value;
use tokio::net::TcpStream;
use tokio::process::{Child, Command};

use crate::office::{Office, eventually};

/// Stops `dev` politely even if the test fails, since killing it would leave its nodes running.
struct Dev(Child);

impl Drop for Dev {
    fn drop(&mut self) {
        if let Some(pid) = self.0.id() {
            signal("TERM", pid);
        }
    }
}

fn signal(name: &str, pid: impl std::fmt::Display) -> bool {
    let mut kill = std::process::Command::new("sh");
    kill.args(["-c", &format!("kill -{name} {pid}")]).stderr(Stdio::null()).status().unwrap().success()
}

async fn listens(replica: &Value) -> bool {
    TcpStream::connect(replica["url"].as_str().unwrap().trim_start_matches("https://")).await.is_ok()
}

#[tokio::test]
async fn dev_starts_the_study_describes_its_cluster_and_leaves_nothing_running() {
    let office = Office::new();
    let mut command = office.command("dev --dir dev --replicas 3 --sites 5 --study study.toml");
    let mut dev = Dev(command.kill_on_drop(false).stdout(Stdio::null()).spawn().unwrap());
    eventually("dev is ready", async || office.path("dev/cluster.json").exists().then_some(())).await;
    let cluster: Value = serde_json::from_str(&office.read("dev/cluster.json")).unwrap();
    let (replicas, operator) =
        (cluster["replicas"].as_array().unwrap(), cluster["operator_kit"].as_str().unwrap());
    assert_eq!(office.kit(cluster["site_kits"]["site-4"].as_str().unwrap()).name().as_str(), "site-4");
    office.run(&format!("model get --kit {operator} --version 0 --out got")).await;
    assert_eq!(office.read("got"), office.read("first.safetensors"));

    assert!(signal("KILL", &replicas[0]["pid"]));
    eventually("the replica is reaped", async || (!signal("0", &replicas[0]["pid"])).then_some(())).await;
    let again: Vec<String> = serde_json::from_value(replicas[0]["command"].clone()).unwrap();
    let _again =
        Command::new(&again[0]).args(&again[1..]).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let status = office.run(&format!("status --kit {operator} --replica 1 --timeout 3m")).await;
    assert!(status.contains("sepsis, version 0 of 4") && status.contains("of 5 enrolled"), "{status}");

    signal("TERM", dev.0.id().unwrap());
    assert!(dev.0.wait().await.unwrap().success());
    eventually("the nodes are gone", async || {
        (!listens(&replicas[1]).await && !listens(&replicas[2]).await).then_some(())
    })
    .await;
}
