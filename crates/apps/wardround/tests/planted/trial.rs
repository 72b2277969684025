//! Three nodes and six tapped sites as real processes, all logging at their most talkative.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};
use wardround_fixtures::{define, zeros};
use wardround_identity::{Approvals, Time};
use wardround_local::{LocalAlliance, Plan};
use wardround_protocol::{Operation, Steering};

use crate::plants::{self, Found, PARAMETERS, RECORD, SITES};
use crate::tap::Tap;

const PROGRAM: &str = env!("CARGO_BIN_EXE_wardround");
const ROUNDS: u64 = 5;
/// Only to tell a stall from a slow machine.
const STALL: Duration = Duration::from_secs(600);

/// Submits the file `$0`, of `$1` values. Its first task fails with an error that quotes a record, if `$2` is one.
const TRAINER: &str = r#"
record=$2
while printf '{"kind":"ready","samples":7}\n' >&0; do
    while read -r line; do case $line in *'"task"'*) break;; *'"finish"'*) exit 0;; esac; done
    bytes=${line##*:}; dd bs=1 count="${bytes%\}}" of=/dev/null 2>/dev/null
    if [ -n "$record" ]; then
        printf '{"kind":"exception","message":"ValueError: bad row %s"}\n' "$record" >&0; record=
    else
        printf '{"kind":"update","values":%s}\n' "$1" >&0; cat "$0" >&0
    fi
done"#;

pub struct Trial {
    pub alliance: LocalAlliance,
    nodes: Vec<Child>,
    sites: Vec<Child>,
    taps: Vec<Tap>,
    on_disks: BTreeSet<(String, Found)>,
    folder: TempDir,
}

impl Trial {
    /// The study is paused, and needs all but one site in each round. It accepts the planted updates, which are only signs.
    pub async fn start() -> Self {
        let folder = TempDir::new().unwrap();
        let mut alliance =
            LocalAlliance::create(folder.path(), Path::new(PROGRAM), &Plan::new(3, SITES)).unwrap();
        for replica in &mut alliance.replicas {
            replica.command.splice(..0, ["env", "WARDROUND_LOG=debug"].map(String::from));
        }
        let nodes = alliance.replicas.iter().map(|replica| replica.spawn().unwrap()).collect();
        let study = format!(
            "name = 'planted'\nmodel = 'model'\nrounds = {ROUNDS}\ninvite = {SITES}\nquorum = {}\n\
             expected_training_s = 1\nmax_abs_update = 1.0\nmax_samples = 20000\n\
             accepted_risks = ['few_values']",
            SITES - 1
        );
        alliance.start_study(define(&study, &zeros(PARAMETERS), Time::now())).await.unwrap();
        let taps = alliance.sites.iter().map(|kit| Tap::on(kit, &alliance.root)).collect();
        let mut trial = Self { alliance, nodes, sites: Vec::new(), taps, on_disks: BTreeSet::new(), folder };
        trial.allow(0).await;
        trial.sites = (0..SITES).map(|site| trial.spawn_site(site)).collect();
        trial
    }

    pub async fn run_to(&mut self, version: u64) {
        self.allow(version).await;
        let client = self.alliance.client();
        self.search_until(async |_| client.version(None).await.unwrap().number >= version).await;
    }

    pub async fn run_to_the_end(&mut self) {
        self.run_to(ROUNDS).await;
        self.search_until(async |trial| {
            trial.sites.iter_mut().all(|site| site.try_wait().unwrap().is_some())
        })
        .await;
    }

    pub async fn crash_leader(&mut self) {
        let leader = self.alliance.client().status().await.unwrap().leader.unwrap_or(1);
        self.begin_round().await;
        self.crash_nodes(&[leader as usize - 1]).await;
    }

    pub async fn crash_all_nodes(&mut self) {
        self.begin_round().await;
        self.crash_nodes(&[0, 1, 2]).await;
    }

    pub async fn crash_site_after_its_next_upload(&mut self) {
        let uploaded = self.begin_round().await;
        self.sites[uploaded].kill().await.unwrap();
        self.search_disks();
        self.sites[uploaded] = self.spawn_site(uploaded);
    }

    pub async fn send_as_site(&self, site: usize, headers: &[(&str, &str)], body: Vec<u8>) {
        let kit = &self.taps[site].kit;
        let request = wardround_net::client(kit, None).post(format!("{}/leak", kit.nodes[0].url)).body(body);
        headers
            .iter()
            .fold(request, |request, (name, value)| request.header(*name, *value))
            .send()
            .await
            .unwrap();
    }

    /// All that was ever seen where it must not be, in order. Whatever a node holds in memory came through a tap.
    pub fn found(&mut self) -> Vec<(String, Found)> {
        self.search_disks();
        let sent = self.taps.iter().flat_map(|tap| {
            let found: Vec<_> = tap.requests().iter().flat_map(|request| plants::search(request)).collect();
            found.into_iter().map(|found| (format!("sent by {}", tap.kit.name()), found))
        });
        Vec::from_iter(self.on_disks.iter().cloned().chain(sent).collect::<BTreeSet<_>>())
    }

    pub fn bytes_sent(&self) -> usize {
        self.taps.iter().flat_map(Tap::requests).map(|request| request.len()).sum()
    }

    pub fn state(&self, site: usize) -> PathBuf {
        self.folder.path().join(format!("state-{site}"))
    }

    pub fn site_log(&self, site: usize) -> PathBuf {
        self.folder.path().join(format!("site-{site}.log"))
    }

    async fn allow(&self, version: u64) {
        let (study, act) = ("planted".parse().unwrap(), Steering::Pause { at_version: version });
        self.alliance.client().operate(&Operation::Steer { study, act }).await.unwrap();
    }

    /// Lets one more version be made, and returns the first site to upload for it.
    async fn begin_round(&mut self) -> usize {
        let uploads = |tap: &Tap| tap.requests().iter().filter(|request| request.starts_with(b"PUT")).count();
        let before: Vec<_> = self.taps.iter().map(uploads).collect();
        let first = |trial: &Self| (0..SITES).find(|&site| uploads(&trial.taps[site]) > before[site]);
        self.allow(self.alliance.client().version(None).await.unwrap().number + 1).await;
        self.search_until(async |trial| first(trial).is_some()).await;
        first(self).unwrap()
    }

    async fn crash_nodes(&mut self, nodes: &[usize]) {
        for &node in nodes {
            self.nodes[node].kill().await.unwrap();
        }
        self.search_disks();
        nodes.iter().for_each(|&node| self.nodes[node] = self.alliance.replicas[node].spawn().unwrap());
    }

    /// Searches again and again, since the end of a round erases much of what it stored.
    async fn search_until(&mut self, mut done: impl AsyncFnMut(&mut Self) -> bool) {
        let deadline = Instant::now() + STALL;
        while !done(self).await {
            assert!(Instant::now() < deadline, "the study stalled");
            self.search_disks();
            sleep(Duration::from_millis(5)).await;
        }
    }

    /// Every file but the trainers' own. A site's log may quote its records, since it stays in the hospital.
    fn search_disks(&mut self) {
        let site_logs: Vec<_> = (0..SITES).map(|site| self.site_log(site)).collect();
        for path in
            files(self.folder.path()).iter().filter(|path| path.extension() != Some("update".as_ref()))
        {
            let mut found = plants::search(&fs::read(path).unwrap_or_default());
            found.retain(|found| *found != Found::Record || !site_logs.contains(path));
            self.on_disks.extend(found.into_iter().map(|found| (path.display().to_string(), found)));
        }
    }

    fn spawn_site(&self, site: usize) -> Child {
        let [kit, update] =
            ["kit", "update"].map(|kind| self.folder.path().join(format!("tapped-{site}.{kind}")));
        if !kit.exists() {
            self.taps[site].kit.save_unsynced(&kit).unwrap();
            let approval =
                Approvals::in_kit(self.alliance.kit_dir(&self.taps[site].kit)).choose(None).unwrap();
            Approvals::in_kit(&kit).add_unsynced(&approval.study, approval.charter).unwrap();
            fs::write(&update, plants::floats(site)).unwrap();
        }
        let log = File::options().create(true).append(true).open(self.site_log(site)).unwrap();
        let mut command = Command::new(PROGRAM);
        command.arg("site").arg("--kit").arg(kit).arg("--state").arg(self.state(site));
        command.args(["--", "sh", "-c", TRAINER]).arg(update).arg(PARAMETERS.to_string());
        command.args((site == 0).then_some(RECORD)).env("WARDROUND_LOG", "debug");
        command.stdout(log.try_clone().unwrap()).stderr(log).kill_on_drop(true).spawn().unwrap()
    }
}

fn files(path: &Path) -> Vec<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().flat_map(|entry| files(&entry.path())).collect(),
        Err(_) => vec![path.into()],
    }
}
