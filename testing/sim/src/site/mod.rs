//! A host process: real site agents, each with a simulated trainer and with its links in the simulator's hands.

mod actor;
mod disk;
mod hidden;
mod last_mile;
mod link;
mod mischief;
mod shares;
mod trainer;
mod upload;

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
use wardround_identity::{Approvals, Kit};
use wardround_site::Agent;

use self::actor::Actor;
pub use self::disk::drops_uploads;
use self::last_mile::LastMile;
use self::link::Watched;
use self::trainer::Sleeper;
use crate::control::{Order, Point, SiteOrder, Word};
use crate::folder::RunFolder;
use crate::record::{Fact, Recorder, json_line};
use crate::runner::Usage;
use crate::world::{Updates, World};

/// What the sites of one process share.
struct Host {
    folder: RunFolder,
    world: World,
    updates: Updates,
    recorder: Recorder,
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
    let host = Arc::new(Host::new(folder, Voice(Arc::new(Mutex::new(runner))))?);
    let (mut actors, mut agents) = (BTreeMap::new(), BTreeMap::<usize, JoinHandle<()>>::new());
    let mut orders = BufReader::new(orders).lines();
    while let Some(order) = orders.next_line().await? {
        match serde_json::from_str(&order)? {
            Order::Site { site, order } => {
                let actor =
                    actors.entry(site).or_insert_with(|| Arc::new(Actor::new(host.clone(), site))).clone();
                match order {
                    SiteOrder::Start => _ = agents.insert(site, tokio::spawn(run_agent(actor))),
                    SiteOrder::Stop => _ = tokio::spawn(stop_agent(actor, agents.remove(&site))),
                    SiteOrder::Mischief(order) => _ = host.uploads.spawn(mischief::make(actor, order)),
                    order => actor.obey(order),
                }
            }
            Order::Proceed { ask } => host.answer(ask),
            Order::Finish => {
                agents.values().for_each(JoinHandle::abort);
                let host = host.clone();
                tokio::spawn(async move { host.finish().await });
            }
        }
    }
    Ok(())
}

impl Host {
    fn new(folder: RunFolder, voice: Voice) -> anyhow::Result<Self> {
        let world = folder.world()?;
        let to_runner = voice.clone();
        let recorder = Recorder::new(move |entry| to_runner.say(&Word::Note(Box::new(entry))));
        let (uploads, asked, unanswered) = Default::default();
        Ok(Self { updates: Updates::new(&world), folder, world, recorder, voice, uploads, asked, unanswered })
    }

    /// Waits until the runner lets the site go on.
    async fn ask(&self, site: usize, round: u64, point: Point) {
        let (ask, (answer, answered)) = (self.asked.fetch_add(1, Relaxed), oneshot::channel());
        self.unanswered.lock().insert(ask, answer);
        self.voice.say(&Word::Reached { ask, site, round, point });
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

async fn run_agent(actor: Arc<Actor>) {
    let host = &actor.host;
    let run = async {
        let mut kit = Kit::load(host.folder.kit(&actor.name))?;
        let last_mile = LastMile::lay(&host.world, actor.site, &mut kit.nodes)?;
        actor.state.send_modify(|state| {
            (state.kit, state.backlog_us) = (Some(kit.clone()), last_mile.backlog_us.clone())
        });
        let approval = Approvals::in_kit(host.folder.kit(&actor.name)).choose(None)?;
        actor.state.send_modify(|state| state.study = approval.charter);
        let agent = Agent::new(kit, approval, host.open_disk(&actor)?, Sleeper(actor.clone()));
        anyhow::Ok(agent.map_links(|node| Watched { node, actor: actor.clone() }).run().await?)
    };
    if let Err(error) = run.instrument(tracing::info_span!("site", name = %actor.name)).await {
        host.recorder.note(Fact::Failed { party: actor.name.to_string(), detail: format!("{error:#}") });
    }
}

async fn stop_agent(actor: Arc<Actor>, agent: Option<JoinHandle<()>>) {
    agent.iter().for_each(JoinHandle::abort);
    // The folder stays locked until the agent's last write has returned.
    while agent.as_ref().is_some_and(|agent| !agent.is_finished()) || actor.host.open_disk(&actor).is_err() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    actor.host.voice.say(&Word::Stopped { site: actor.site });
}

impl Voice {
    /// If the runner is gone there is nobody to tell, and the end of its orders is about to end this process.
    fn say(&self, word: &Word) {
        let line = json_line(word);
        let _ = self.0.lock().write_all(&line);
    }
}
