//! The process that plays a scenario: it starts all the others, injects the faults and keeps the record.
//!
//! [`stage`] is what stays the same for a run, and [`processes`] are the nodes and sites on it. The [`director`] follows
//! the study and says when each event is due, [`inject`] carries it out, and [`observe`] notes what came of it.

mod director;
mod inject;
mod observe;
mod process;
mod processes;
mod stage;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, anyhow};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use self::director::Director;
use self::director::further::FurtherStudy;
pub use self::observe::footprints::{Footprint, Held};
use self::observe::load::Load;
use self::observe::lookout::Lookout;
use self::observe::{aftermath, readers};
pub use self::process::{Launcher, MOST_PROCESSES};
use self::processes::cluster::Cluster;
use self::processes::sites::{Ask, Sites};
use self::stage::Stage;
pub use self::stage::venue::{Fleet, Venue};
use crate::folder::RunFolder;
use crate::own_failures;
use crate::record::now_us;
use crate::usage::Usage;
use crate::world::seconds;

/// What the runner knows that is not in the record.
#[derive(Debug, Default)]
pub struct Outcome {
    pub violations: Vec<String>,
    pub not_run: Vec<String>,
    pub own_failures: Vec<String>,
    /// How the venue differed from the real thing, or limited what could be measured.
    pub notes: Vec<String>,
    /// When the runner gave up on a study that had not finished.
    pub broke_off_us: Option<u64>,
    pub coordinator: Usage,
    pub unmask_cpu_s: f64,
    pub peak_scratch_mb: f64,
    pub sites: Usage,
    pub footprints: Vec<Footprint>,
}

const STARTING: Duration = Duration::from_secs(120);
/// How long a fault is left in place once the study has finished.
const LAST_FAULTS: Duration = Duration::from_secs(10);
/// How long healed nodes get to catch up.
const CATCHING_UP: Duration = Duration::from_secs(60);

/// Fails only if the run could not begin. Whatever goes wrong after that is a violation, unless the simulator itself failed.
pub async fn play(folder: RunFolder, venue: Venue, settings: toml::Table) -> anyhow::Result<Outcome> {
    wardround_net::raise_open_file_limit();
    let stage = Arc::new(Stage::new(folder, venue, settings)?);
    let cluster = Arc::new(Cluster::start(stage.clone())?);
    open_studies(&stage, &cluster).await?;

    let scenario = &stage.world.scenario;
    let (mut sites, mut asks) = Sites::gather(stage.clone()).await?;
    (0..scenario.study.enrolled).try_for_each(|site| sites.start(site))?;
    let (lookout, mut lines) = Lookout::start(&stage);
    let reading = start_readers(&stage, &lookout)?;

    let (mut further, mut further_saved) = (JoinSet::new(), Vec::new());
    for ((stage, mut asks), lines) in stage.further.iter().zip(asks.split_off(1)).zip(lines.split_off(1)) {
        let study = FurtherStudy::new(stage.clone(), sites.agents.clone(), lookout.hurrier());
        further_saved.push(study.saved.clone());
        further.spawn(async move {
            let played = study.run(&mut asks, lines).await;
            tokio::spawn(release_all(asks));
            played
        });
    }
    let mut director = Director::new(stage.clone(), cluster.clone(), sites, lookout);
    let (limit_s, mut asks) = (scenario.expect.give_up_after_s, asks.remove(0));
    let mut load = Load::default();
    let played = tokio::select! {
        played = director.run(&mut asks, &mut lines[0], &mut further) => played,
        () = sleep(seconds(limit_s)) => Err(anyhow!("stalled: the study had not finished after {limit_s} s")),
        Err(error) = inject::root::attend(&stage) => Err(error),
        _ = own_failures::first("the runner") => Err(anyhow!("the run was broken off")),
        never = load.watch() => match never {},
    };
    further.shutdown().await;
    let releasing = tokio::spawn(release_all(asks));
    let saved =
        [director.saved].into_iter().chain(further_saved.iter().map(|saved| saved.load(Relaxed))).collect();
    let mut outcome = wind_up(&stage, director, reading, played, saved).await;
    outcome.notes.extend(load.note());
    releasing.abort();
    cluster.stop().await;
    Ok(outcome)
}

/// Every study has the scenario's readers.
fn start_readers(first: &Arc<Stage>, lookout: &Lookout) -> anyhow::Result<JoinSet<()>> {
    let (count, mut reading) = (first.world.scenario.readers.count, JoinSet::new());
    for stage in [first].into_iter().chain(&first.further).filter(|_| count > 0) {
        for reader in 0..count {
            reading.spawn(readers::read(stage.clone(), stage.reader_kit(reader)?, reader, lookout.hurrier()));
        }
        for replica in 0..stage.replicas().len() {
            reading.spawn(readers::pry(stage.clone(), stage.reader_kit(count + replica)?, replica));
        }
    }
    Ok(reading)
}

/// For a study that is over: no site has to wait any more.
async fn release_all(mut asks: UnboundedReceiver<Ask>) {
    while let Some(ask) = asks.recv().await {
        ask.proceed();
    }
}

async fn open_studies(stage: &Stage, cluster: &Cluster) -> anyhow::Result<()> {
    let a_node_fails = async {
        loop {
            cluster.check_alive().await?;
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        opened = timeout(STARTING, stage.open_studies()) => opened.context("the coordinator did not start")?,
        failed = a_node_fails => failed,
    }
}

/// `saved` is the newest version of each study.
async fn wind_up(
    stage: &Stage,
    mut director: Director,
    mut reading: JoinSet<()>,
    played: anyhow::Result<()>,
    saved: Vec<u64>,
) -> Outcome {
    let (cluster, scenario) = (director.cluster.clone(), &stage.world.scenario);
    let finished = played.is_ok();
    let broke_off_us = (!finished).then(now_us);
    let coordinator = cluster.usage().await;
    let timeout = if finished { CATCHING_UP } else { CATCHING_UP / 10 };
    let mut results = vec![played, director.wind_up(), director.faults.heal_all(LAST_FAULTS).await];
    results.push(director.upkeep.finish(timeout).await);
    let members = cluster.members().await;
    let (sites, ()) = tokio::join!(director.sites.finish(), director.strikes.mischiefs.finish());
    // A study that broke off may go on, and a line seen after the export would seem lost from it.
    drop(director.lookout);
    for (stage, newest) in stage.all().zip(saved) {
        results.push(aftermath::fetch_models(stage, &members, newest, timeout).await);
    }
    // A reader that was refused after the export would name a line that the export lacks.
    reading.shutdown().await;
    results.push(aftermath::export_audits(stage, &members, Instant::now() + timeout).await);
    results.push(cluster.check_alive().await);
    let mut violations: Vec<_> =
        results.into_iter().filter_map(|result| Some(format!("{:#}", result.err()?))).collect();
    violations.dedup();
    // A study that broke off has missed its later events, which says nothing new.
    let missed = if finished { director.script.missed(scenario.whens(), director.saved) } else { Vec::new() };
    let mut notes = stage.venue.notes(scenario);
    notes.extend(stage.all().flat_map(Stage::notes));
    notes.dedup();
    notes.extend(director.script.notes().chain(scenario.garbage.iter().flat_map(|event| event.notes())));
    Outcome {
        violations,
        not_run: [scenario.not_run.clone(), missed, director.script.senders.never_found(scenario)].concat(),
        own_failures: own_failures::all(),
        notes,
        broke_off_us,
        coordinator,
        unmask_cpu_s: director.meter.unmask_cpu_s,
        peak_scratch_mb: director.meter.peak_scratch_mb(),
        sites,
        footprints: director.footprints.all().await,
    }
}
