//! A host process: real site agents, each with a simulated trainer and with its links in the simulator's hands.

mod actor;
mod disk;
mod forge;
mod hospital;
mod inquest;
mod last_mile;
mod link;
mod mischief;
mod shape;
mod shares;
mod trainer;

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, BufReader};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use tokio_util::task::TaskTracker;
use tracing::Instrument;
use wardround_disk::Disk;
use wardround_site::Agent;

use self::actor::Actor;
pub use self::disk::skips_writes;
use self::last_mile::LastMiles;
use self::link::Watched;
use self::trainer::Sleeper;
use crate::control::{Order, Point, SiteOrder, Word};
use crate::folder::RunFolder;
use crate::own_failures;
use crate::record::{Recorder, json_line};
use crate::usage::Usage;
use crate::world::{Updates, World};

/// What the agents of one study in one process share.
struct Host {
    folder: RunFolder,
    world: World,
    recorder: Recorder,
    updates: Arc<Updates>,
    /// These and the fields below, down to `uploads`, are shared with the other studies.
    last_miles: Arc<LastMiles>,
    voice: Voice,
    /// Uploads on their way, which may outlive their agents.
    uploads: TaskTracker,
    asked: AtomicU64,
    unanswered: Mutex<BTreeMap<u64, oneshot::Sender<()>>>,
}

/// The way to the runner.
#[derive(Clone)]
struct Voice(Arc<Mutex<dyn Write + Send>>);

/// How long delayed uploads get to arrive at the end of a run.
const LAST_UPLOADS: Duration = Duration::from_secs(10);

/// Obeys the runner until it says to finish, or is gone.
pub async fn host(
    folder: RunFolder,
    orders: impl AsyncRead + Unpin,
    runner: impl Write + Send + 'static,
) -> anyhow::Result<()> {
    let hosts = Host::for_each_study(&folder, Voice(Arc::new(Mutex::new(runner))))?;
    let voice = hosts[0].voice.clone();
    tokio::spawn(async move { voice.say(&Word::OwnFailure(own_failures::first("a host of sites").await)) });
    let (mut actors, mut agents) = (BTreeMap::new(), BTreeMap::<_, JoinHandle<()>>::new());
    let mut orders = BufReader::new(orders).lines();
    while let Some(order) = orders.next_line().await? {
        let mut actor = |study: usize, site| {
            actors
                .entry((study, site))
                .or_insert_with(|| Arc::new(Actor::new(hosts[study].clone(), site)))
                .clone()
        };
        match serde_json::from_str(&order)? {
            Order::Start { site, studies } => {
                let actors = studies.into_iter().map(|study| actor(study, site)).collect();
                agents.insert(site, tokio::spawn(run_agent(actors)));
            }
            Order::Stop { site, studies } => {
                let actors = studies.into_iter().map(|study| actor(study, site)).collect();
                tokio::spawn(stop_agent(actors, agents.remove(&site)));
            }
            Order::Site { study, site, order: SiteOrder::Mischief(order) } => {
                hosts[study].uploads.spawn(mischief::make(actor(study, site), order));
            }
            Order::Site { study, site, order } => actor(study, site).obey(order),
            Order::Proceed { study, ask } => hosts[study].answer(ask),
            Order::Finish => {
                agents.values().for_each(JoinHandle::abort);
                let host = hosts[0].clone();
                tokio::spawn(async move { host.finish().await });
            }
        }
    }
    Ok(())
}

impl Host {
    fn for_each_study(folder: &RunFolder, voice: Voice) -> anyhow::Result<Vec<Arc<Self>>> {
        let (whole, to_runner) = (folder.whole_scenario()?, voice.clone());
        let folder = RunFolder { has_several_studies: whole.studies().count() > 1, ..folder.clone() };
        let recorder = Recorder::new(move |entry| to_runner.say(&Word::Note(Box::new(entry))));
        let (last_miles, uploads, mut hosts) = (Arc::default(), TaskTracker::new(), Vec::<Arc<Self>>::new());
        for study in 0..whole.studies().count() {
            let world = World::of_study(&whole, study);
            let alike = hosts.iter().find(|host| host.world.scenario.tensors == world.scenario.tensors);
            hosts.push(Arc::new(Self {
                folder: folder.of_study(study),
                recorder: recorder.about(study, &whole),
                updates: alike.map_or_else(|| Arc::new(Updates::new(&world)), |host| host.updates.clone()),
                world,
                last_miles: Arc::clone(&last_miles),
                voice: voice.clone(),
                uploads: uploads.clone(),
                asked: AtomicU64::default(),
                unanswered: Mutex::default(),
            }));
        }
        Ok(hosts)
    }

    /// Waits until the runner lets the site go on.
    async fn ask(&self, site: usize, round: u64, point: Point) {
        let (ask, (answer, answered)) = (self.asked.fetch_add(1, Relaxed), oneshot::channel());
        self.unanswered.lock().insert(ask, answer);
        self.voice.say(&Word::Reached { ask, study: self.folder.study, site, round, point });
        let _ = answered.await;
    }

    fn answer(&self, ask: u64) {
        if let Some(answer) = self.unanswered.lock().remove(&ask) {
            let _ = answer.send(());
        }
    }

    async fn finish(&self) {
        self.uploads.close();
        let _ = tokio::time::timeout(LAST_UPLOADS, self.uploads.wait()).await;
        self.voice.say(&Word::Used(Usage::of(std::process::id())));
        let _whole_lines = self.voice.0.lock();
        std::process::exit(0);
    }

    fn open_disk(&self, actor: &Actor) -> io::Result<Disk> {
        disk::open(&self.world.scenario, &self.folder.site_state(&actor.name))
    }
}

/// `actors` are one site's, for each of its studies.
async fn run_agent(actors: Vec<Arc<Actor>>) {
    let (actor, host) = (&actors[0], &actors[0].host);
    let run = async {
        if host.folder.has_several_studies {
            return hospital::serve(actors.clone()).await;
        }
        let (kit, last_mile) = actor.connect()?;
        let approval = actor.note_start(&kit, &last_mile)?;
        let agent = Agent::new(kit, approval, host.open_disk(actor)?, Sleeper(actor.clone()))
            .with_storage(disk::storage(&host.world.scenario));
        Ok(agent.map_links(|node| Watched { node, actor: actor.clone() }).run().await?)
    };
    if let Err(error) = run.instrument(tracing::info_span!("site", name = %actor.name)).await {
        actor.note_failure(&error);
    }
}

async fn stop_agent(actors: Vec<Arc<Actor>>, agent: Option<JoinHandle<()>>) {
    agent.iter().for_each(JoinHandle::abort);
    // A folder stays locked until the agent's last write has returned.
    let is_locked = |actor: &Arc<Actor>| actor.host.open_disk(actor).is_err();
    while agent.as_ref().is_some_and(|agent| !agent.is_finished()) || actors.iter().any(is_locked) {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    actors[0].host.voice.say(&Word::Stopped);
}

impl Voice {
    /// If the runner is gone there is nobody to tell, and the end of its orders is about to end this process.
    fn say(&self, word: &Word) {
        let line = json_line(word);
        let _ = self.0.lock().write_all(&line);
    }
}
