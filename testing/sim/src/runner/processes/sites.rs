//! The sites' host processes, as the runner sees them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::{OptionFuture, join_all};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use wardround_faulty_disk as faulty;

use super::disks;
use crate::control::{Order, Point, Role, SiteOrder, Word};
use crate::own_failures;
use crate::record::{Recorder, json_line};
use crate::runner::process::{MOST_PROCESSES, Process, note_if_the_machine_ended};
use crate::runner::stage::Stage;
use crate::runner::stage::venue::{Fleet, Venue};
use crate::scenario::DiskOnReturn;
use crate::usage::{Holders, Usage};
use crate::world::site_name;

const SHARED_PROCESSES: usize = 128;
const WINDING_UP: Duration = Duration::from_secs(20);

pub struct Sites {
    stage: Arc<Stage>,
    pub agents: Agents,
    hosts: BTreeMap<usize, Host>,
    /// By site, how many events keep it switched off. They may overlap.
    down: BTreeMap<usize, u32>,
    /// By study.
    asks: Vec<mpsc::UnboundedSender<Ask>>,
    /// By the hosts that have been killed.
    used: Usage,
}

/// The way to give orders to any site's agent for any study. Clones share it.
#[derive(Clone)]
pub struct Agents {
    /// How many hosts the sites take turns at. With `None`, each site has its own.
    shared_hosts: Option<usize>,
    /// By host.
    orders: Arc<Mutex<BTreeMap<usize, mpsc::UnboundedSender<Order>>>>,
    /// By study and site, how many events keep the agent silent.
    silences: Arc<Mutex<BTreeMap<(usize, usize), u32>>>,
}

/// An agent that waits at a point of its round.
pub struct Ask {
    pub site: usize,
    pub round: u64,
    pub point: Point,
    study: usize,
    id: u64,
    host: mpsc::UnboundedSender<Order>,
}

struct Host {
    /// None on another machine.
    process: Option<Process>,
    orders: mpsc::UnboundedSender<Order>,
    /// How many agents the host has said that it has stopped.
    stopped: watch::Receiver<usize>,
    /// Ends with the host, and with what it said that it had used.
    listening: JoinHandle<Option<Usage>>,
}

impl Sites {
    /// Waits for a fleet's hosts. Those on this machine are started when they are needed. Each study gets its agents'
    /// asks from a channel of its own.
    pub async fn gather(stage: Arc<Stage>) -> anyhow::Result<(Self, Vec<mpsc::UnboundedReceiver<Ask>>)> {
        let (asks, heard): (Vec<_>, _) = stage.all().map(|_| mpsc::unbounded_channel()).unzip();
        let (shared_hosts, hosts) = match &*stage.venue {
            Venue::Fleet(fleet) => (Some(fleet.hosts), Host::await_all(&stage, fleet, &asks).await?),
            Venue::Here(_) => (
                (stage.world.scenario.study.enrolled > MOST_PROCESSES).then_some(SHARED_PROCESSES),
                BTreeMap::new(),
            ),
        };
        let orders = Mutex::new(hosts.iter().map(|(&index, host)| (index, host.orders.clone())).collect());
        let agents = Agents { shared_hosts, orders: Arc::new(orders), silences: Arc::default() };
        Ok((Self { stage, agents, hosts, down: BTreeMap::new(), asks, used: Usage::default() }, heard))
    }

    /// Starts a site's agent, and its host if need be.
    pub fn start(&mut self, site: usize) -> anyhow::Result<()> {
        let index = self.agents.host_of(site);
        if let Entry::Vacant(vacant) = self.hosts.entry(index) {
            let host = vacant.insert(Host::spawn(&self.stage, site_name(index).as_str(), self.asks.clone())?);
            self.agents.orders.lock().insert(index, host.orders.clone());
        }
        self.down.entry(site).or_default();
        self.studies_of(site).for_each(|study| self.agents.add_silences(study, site, 0));
        self.agents.send(site, Order::Start { site, studies: self.studies_of(site).collect() });
        Ok(())
    }

    /// For the site's agent in the first study.
    pub fn order(&self, site: usize, order: SiteOrder) {
        self.agents.order(0, site, order);
    }

    /// For all of the site's agents.
    pub fn order_all(&self, site: usize, order: &SiteOrder) {
        self.studies_of(site).for_each(|study| self.agents.order(study, site, order.clone()));
    }

    /// Cuts the whole hospital off, or connects it again.
    pub fn set_silent(&self, site: usize, silent: bool) {
        self.studies_of(site).for_each(|study| self.agents.set_silent(study, site, silent));
    }

    /// The site loses power: its agents are gone, and so is whatever they had not synced.
    pub async fn power_off(&mut self, site: usize) -> anyhow::Result<()> {
        *self.down.entry(site).or_default() += 1;
        if self.agents.shared_hosts.is_none() {
            if let Some(process) = self.hosts.remove(&site).and_then(|host| host.process) {
                self.used += process.kill().await;
            }
        } else if let Some(host) = self.hosts.get(&self.agents.host_of(site)) {
            let (mut stopped, all) = (host.stopped.clone(), *host.stopped.borrow() + 1);
            self.agents.send(site, Order::Stop { site, studies: self.studies_of(site).collect() });
            stopped.wait_for(|&stopped| stopped >= all).await.context("a host of sites ended by itself")?;
        }
        Ok(())
    }

    pub fn power_on(&mut self, site: usize, disk: DiskOnReturn) -> anyhow::Result<()> {
        for Stage { folder, .. } in self.stage.of_site(site) {
            let state = folder.site_state(&site_name(site));
            faulty::lose_power(&state)?;
            if let DiskOnReturn::Old(version) = disk {
                disks::remember_as_empty(&state, &folder.site_state(&site_name(0)), version)?;
            }
            disks::swap(&state, disk)?;
        }
        let down = self.down.entry(site).or_default();
        *down -= 1;
        if *down == 0 { self.start(site) } else { Ok(()) }
    }

    pub fn remember_disks(&self, version: u64) -> std::io::Result<()> {
        self.states().try_for_each(|state| disks::remember(&state, version))
    }

    pub fn holders(&self) -> Holders {
        Holders {
            processes: self.hosts.values().filter_map(|host| host.process.as_ref()?.id()).collect(),
            disks: self.states().collect(),
        }
    }

    /// Whether no site is switched off, and no agent of the first study is silent.
    pub fn are_all_well(&self) -> bool {
        self.down
            .values()
            .chain(self.agents.silences.lock().range(..(1, 0)).map(|(_, count)| count))
            .all(|&count| count == 0)
    }

    /// Fails if a host has exited by itself.
    pub async fn check_alive(&mut self) -> anyhow::Result<()> {
        let Some((&index, host)) = self.hosts.iter_mut().find(|(_, host)| host.listening.is_finished())
        else {
            return Ok(());
        };
        let name = site_name(index);
        match &mut host.process {
            Some(process) => {
                let status = timeout(WINDING_UP, process.wait()).await??;
                note_if_the_machine_ended(
                    &format!("the process of {name}"),
                    status,
                    &self.stage.folder.log(name.as_str()),
                );
            }
            None => anyhow::bail!("the host of {name} hung up; see its output"),
        }
        anyhow::bail!("the process of {name} ended by itself; see logs/{name}.log")
    }

    fn studies_of(&self, site: usize) -> impl Iterator<Item = usize> {
        self.stage.of_site(site).map(|stage| stage.folder.study)
    }

    /// The state folder of every agent.
    fn states(&self) -> impl Iterator<Item = PathBuf> {
        let states =
            |&site| self.stage.of_site(site).map(move |stage| stage.folder.site_state(&site_name(site)));
        self.down.keys().flat_map(states)
    }

    /// Ends every host, and says what they all used.
    pub async fn finish(&mut self) -> Usage {
        let finish = async |host: Host| {
            let _ = host.orders.send(Order::Finish);
            let said = timeout(WINDING_UP, host.listening).await.ok().and_then(|said| said.ok()?);
            let seen = OptionFuture::from(host.process.map(Process::kill)).await;
            said.or(seen).unwrap_or_default()
        };
        for used in join_all(std::mem::take(&mut self.hosts).into_values().map(finish)).await {
            self.used += used;
        }
        self.used
    }
}

impl Agents {
    pub fn order(&self, study: usize, site: usize, order: SiteOrder) {
        self.send(site, Order::Site { study, site, order });
    }

    fn send(&self, site: usize, order: Order) {
        if let Some(host) = self.orders.lock().get(&self.host_of(site)) {
            let _ = host.send(order);
        }
    }

    /// Begins or ends one silence of one agent.
    pub fn set_silent(&self, study: usize, site: usize, silent: bool) {
        self.add_silences(study, site, if silent { 1 } else { -1 });
    }

    /// The lock is held until the order is on its way, so that the last order tells the last count.
    fn add_silences(&self, study: usize, site: usize, change: i32) {
        let mut silences = self.silences.lock();
        let count = silences.entry((study, site)).or_default();
        *count = count.strict_add_signed(change);
        self.order(study, site, SiteOrder::Silence(*count > 0));
    }

    /// Sites take turns, so that the first few, which may have the most studies, are spread over all hosts.
    fn host_of(&self, site: usize) -> usize {
        self.shared_hosts.map_or(site, |hosts| site % hosts)
    }
}

impl Ask {
    pub fn proceed(self) {
        let _ = self.host.send(Order::Proceed { study: self.study, ask: self.id });
    }
}

impl Host {
    fn spawn(stage: &Stage, name: &str, asks: Vec<mpsc::UnboundedSender<Ask>>) -> anyhow::Result<Self> {
        let Venue::Here(launcher) = &*stage.venue else { anyhow::bail!("{name} has no host") };
        let role = Role::Sites { folder: stage.folder.clone() };
        let mut process = launcher.spawn(&role, &stage.folder.log(name))?;
        let (input, output) = process.take_pipes().context("a new process has no pipes")?;
        Ok(Self { process: Some(process), ..Self::over(stage, input, output, asks) })
    }

    async fn await_all(
        stage: &Stage,
        fleet: &Fleet,
        asks: &[mpsc::UnboundedSender<Ask>],
    ) -> anyhow::Result<BTreeMap<usize, Self>> {
        let listener = TcpListener::bind(fleet.listen).await;
        let listener = listener.with_context(|| format!("cannot listen on {}", fleet.listen))?;
        let (sites, mut hosts) = (stage.world.scenario.study.enrolled, BTreeMap::new());
        tracing::info!("waiting for {} hosts at {}", fleet.hosts, fleet.listen);
        for index in 0..fleet.hosts {
            let share = (index..sites).step_by(fleet.hosts);
            let (output, input) = Fleet::welcome(&listener, &stage.folder, share).await?.into_split();
            hosts.insert(index, Self::over(stage, input, output, asks.to_vec()));
        }
        Ok(hosts)
    }

    fn over(
        stage: &Stage,
        input: impl AsyncWrite + Unpin + Send + 'static,
        output: impl AsyncRead + Unpin + Send + 'static,
        asks: Vec<mpsc::UnboundedSender<Ask>>,
    ) -> Self {
        let ((orders, queued), (on_stopped, stopped)) = (mpsc::unbounded_channel(), watch::channel(0));
        tokio::spawn(speak(input, queued));
        let listening =
            tokio::spawn(listen(output, stage.recorder.clone(), asks, orders.clone(), on_stopped));
        Self { process: None, orders, stopped, listening }
    }
}

async fn speak(mut input: impl AsyncWrite + Unpin, mut orders: mpsc::UnboundedReceiver<Order>) {
    while let Some(order) = orders.recv().await {
        if input.write_all(&json_line(&order)).await.is_err() {
            return;
        }
    }
}

async fn listen(
    output: impl AsyncRead + Unpin,
    recorder: Recorder,
    asks: Vec<mpsc::UnboundedSender<Ask>>,
    host: mpsc::UnboundedSender<Order>,
    stopped: watch::Sender<usize>,
) -> Option<Usage> {
    let mut lines = BufReader::new(output).lines();
    // A host that is killed may leave half a line.
    while let Some(word) =
        lines.next_line().await.ok().flatten().and_then(|line| serde_json::from_str(&line).ok())
    {
        match word {
            Word::Note(entry) => recorder.add(*entry),
            Word::Reached { ask: id, study, site, round, point } => {
                _ = asks[study].send(Ask { site, round, point, study, id, host: host.clone() })
            }
            Word::Stopped => stopped.send_modify(|count| *count += 1),
            Word::OwnFailure(failure) => own_failures::note(failure),
            Word::Used(used) => return Some(used),
        }
    }
    None
}
