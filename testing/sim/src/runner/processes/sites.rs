//! The sites' host processes, as the runner sees them.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use futures::future::{OptionFuture, join_all};
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::timeout;
use wardround_faulty_disk as faulty;

use super::disks;
use super::process::{Process, Usage};
use crate::control::{Order, Point, Role, SiteOrder, Word};
use crate::record::{Recorder, json_line};
use crate::runner::observe::footprints::Holders;
use crate::runner::stage::Stage;
use crate::runner::stage::venue::{Fleet, Venue};
use crate::scenario::DiskOnReturn;
use crate::world::site_name;

/// With more sites than this, several share a process.
pub const MOST_PROCESSES: usize = 400;
const SHARED_PROCESSES: usize = 128;
const WINDING_UP: Duration = Duration::from_secs(20);

pub struct Sites {
    stage: Arc<Stage>,
    per_host: usize,
    hosts: BTreeMap<usize, Host>,
    troubles: BTreeMap<usize, Troubles>,
    asks: mpsc::UnboundedSender<Ask>,
    /// By the hosts that have been killed.
    used: Usage,
}

/// A site that waits at a point of its round.
pub struct Ask {
    pub site: usize,
    pub round: u64,
    pub point: Point,
    id: u64,
    host: mpsc::UnboundedSender<Order>,
}

struct Host {
    /// None on another machine.
    process: Option<Process>,
    orders: mpsc::UnboundedSender<Order>,
    /// The site that the host last said it had stopped.
    stopped: watch::Receiver<Option<usize>>,
    /// Ends with the host, and with what it said that it had used.
    listening: JoinHandle<Option<Usage>>,
}

/// Events may overlap, so they are counted.
#[derive(Default)]
struct Troubles {
    down: u32,
    silent: u32,
}

impl Sites {
    /// Waits for a fleet's hosts. Those on this machine are started when they are needed.
    pub async fn gather(stage: Arc<Stage>) -> anyhow::Result<(Self, mpsc::UnboundedReceiver<Ask>)> {
        let sites = stage.world.scenario.study.enrolled;
        let (asks, heard) = mpsc::unbounded_channel();
        let (per_host, hosts) = match &stage.venue {
            Venue::Fleet(fleet) => {
                (sites.div_ceil(fleet.hosts), Host::await_all(&stage, fleet, &asks).await?)
            }
            Venue::Here(_) if sites > MOST_PROCESSES => (sites.div_ceil(SHARED_PROCESSES), BTreeMap::new()),
            Venue::Here(_) => (1, BTreeMap::new()),
        };
        let (troubles, used) = Default::default();
        Ok((Self { stage, per_host, hosts, troubles, asks, used }, heard))
    }

    /// Starts a site's agent, and its host if need be.
    pub fn start(&mut self, site: usize) -> anyhow::Result<()> {
        let first = site - site % self.per_host;
        if let Entry::Vacant(vacant) = self.hosts.entry(site / self.per_host) {
            vacant.insert(Host::spawn(&self.stage, site_name(first).as_str(), self.asks.clone())?);
        }
        let silent = self.troubles.entry(site).or_default().silent > 0;
        self.order(site, SiteOrder::Silence(silent));
        self.order(site, SiteOrder::Start);
        Ok(())
    }

    pub fn order(&self, site: usize, order: SiteOrder) {
        if let Some(host) = self.hosts.get(&(site / self.per_host)) {
            let _ = host.orders.send(Order::Site { site, order });
        }
    }

    pub fn set_silent(&mut self, site: usize, silent: bool) {
        let count = &mut self.troubles.entry(site).or_default().silent;
        *count = if silent { *count + 1 } else { *count - 1 };
        let silent = *count > 0;
        self.order(site, SiteOrder::Silence(silent));
    }

    /// The site loses power: its agent is gone, and so is whatever it had not synced.
    pub async fn power_off(&mut self, site: usize) -> anyhow::Result<()> {
        self.troubles.entry(site).or_default().down += 1;
        if self.per_host == 1 {
            if let Some(process) = self.hosts.remove(&site).and_then(|host| host.process) {
                self.used += process.kill().await;
            }
        } else if let Some(host) = self.hosts.get_mut(&(site / self.per_host)) {
            host.stopped.mark_unchanged();
            let _ = host.orders.send(Order::Site { site, order: SiteOrder::Stop });
            host.stopped.changed().await.context("a host of sites ended by itself")?;
        }
        Ok(())
    }

    pub fn power_on(&mut self, site: usize, disk: DiskOnReturn) -> anyhow::Result<()> {
        let state = self.stage.folder.site_state(&site_name(site));
        faulty::lose_power(&state)?;
        if let DiskOnReturn::Old(version) = disk {
            disks::remember_as_empty(&state, &self.stage.folder.site_state(&site_name(0)), version)?;
        }
        disks::swap(&state, disk)?;
        let down = &mut self.troubles.entry(site).or_default().down;
        *down -= 1;
        if *down == 0 { self.start(site) } else { Ok(()) }
    }

    pub fn remember_disks(&self, version: u64) -> std::io::Result<()> {
        let mut states = self.troubles.keys().map(|site| self.stage.folder.site_state(&site_name(*site)));
        states.try_for_each(|state| disks::remember(&state, version))
    }

    pub fn holders(&self) -> Holders {
        Holders {
            processes: self.hosts.values().filter_map(|host| host.process.as_ref()?.id()).collect(),
            disks: self.troubles.keys().map(|site| self.stage.folder.site_state(&site_name(*site))).collect(),
        }
    }

    pub fn are_all_well(&self) -> bool {
        self.troubles.values().all(|troubles| troubles.down + troubles.silent == 0)
    }

    /// Fails if a host has exited by itself.
    pub fn check_alive(&self) -> anyhow::Result<()> {
        let ended = self.hosts.iter().find(|(_, host)| host.listening.is_finished());
        let Some(name) = ended.map(|(index, _)| site_name(index * self.per_host)) else { return Ok(()) };
        anyhow::bail!("the process of {name} ended by itself; see logs/{name}.log")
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

impl Ask {
    pub fn proceed(self) {
        let _ = self.host.send(Order::Proceed { ask: self.id });
    }
}

impl Host {
    fn spawn(stage: &Stage, name: &str, asks: mpsc::UnboundedSender<Ask>) -> anyhow::Result<Self> {
        let Venue::Here(launcher) = &stage.venue else { anyhow::bail!("{name} has no host") };
        let role = Role::Sites { folder: stage.folder.clone() };
        let mut process = launcher.spawn(&role, &stage.folder.log(name))?;
        let (input, output) = process.take_pipes().context("a new process has no pipes")?;
        Ok(Self { process: Some(process), ..Self::over(stage, input, output, asks) })
    }

    async fn await_all(
        stage: &Stage,
        fleet: &Fleet,
        asks: &mpsc::UnboundedSender<Ask>,
    ) -> anyhow::Result<BTreeMap<usize, Self>> {
        let listener = TcpListener::bind(fleet.listen).await;
        let listener = listener.with_context(|| format!("cannot listen on {}", fleet.listen))?;
        let (sites, mut hosts) = (stage.world.scenario.study.enrolled, BTreeMap::new());
        let per_host = sites.div_ceil(fleet.hosts);
        tracing::info!("waiting for {} hosts at {}", fleet.hosts, fleet.listen);
        for index in 0..fleet.hosts {
            let share = index * per_host..sites.min((index + 1) * per_host);
            let (output, input) = Fleet::welcome(&listener, &stage.folder, share).await?.into_split();
            hosts.insert(index, Self::over(stage, input, output, asks.clone()));
        }
        Ok(hosts)
    }

    fn over(
        stage: &Stage,
        input: impl AsyncWrite + Unpin + Send + 'static,
        output: impl AsyncRead + Unpin + Send + 'static,
        asks: mpsc::UnboundedSender<Ask>,
    ) -> Self {
        let ((orders, queued), (on_stopped, stopped)) = (mpsc::unbounded_channel(), watch::channel(None));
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
    asks: mpsc::UnboundedSender<Ask>,
    host: mpsc::UnboundedSender<Order>,
    stopped: watch::Sender<Option<usize>>,
) -> Option<Usage> {
    let mut lines = BufReader::new(output).lines();
    // A host that is killed may leave half a line.
    while let Some(word) =
        lines.next_line().await.ok().flatten().and_then(|line| serde_json::from_str(&line).ok())
    {
        match word {
            Word::Note(entry) => recorder.add(*entry),
            Word::Reached { ask: id, site, round, point } => {
                _ = asks.send(Ask { site, round, point, id, host: host.clone() })
            }
            Word::Stopped { site } => _ = stopped.send_replace(Some(site)),
            Word::Used(used) => return Some(used),
        }
    }
    None
}
