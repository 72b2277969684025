//! The process that plays a scenario: it starts all the others, injects the faults and keeps the record.
//!
//! [`stage`] is what stays the same for a run, and [`processes`] are the nodes and sites on it. The [`director`] follows
//! the study and says when each event is due, [`inject`] carries it out, and [`observe`] notes what came of it.

mod director;
mod inject;
mod observe;
mod processes;
mod stage;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use self::director::Director;
pub use self::observe::footprints::{Footprint, Held};
use self::observe::lookout::Lookout;
use self::observe::{aftermath, readers};
use self::processes::cluster::Cluster;
pub use self::processes::process::{Launcher, Usage};
pub use self::processes::sites::MOST_PROCESSES;
use self::processes::sites::Sites;
use self::stage::Stage;
pub use self::stage::venue::{Fleet, Venue};
use crate::folder::RunFolder;
use crate::record::now_us;
use crate::world::seconds;

/// What the runner knows that is not in the record.
#[derive(Debug, Default)]
pub struct Outcome {
    pub violations: Vec<String>,
    pub not_run: Vec<String>,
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

/// Fails only if the run could not begin. Whatever goes wrong after that is a violation.
pub async fn play(folder: RunFolder, venue: Venue, settings: toml::Table) -> anyhow::Result<Outcome> {
    wardround_net::raise_open_file_limit();
    let stage = Arc::new(Stage::new(folder, venue, settings)?);
    let cluster = Arc::new(Cluster::start(stage.clone())?);
    open_study(&stage, &cluster).await?;

    let scenario = &stage.world.scenario;
    let (mut sites, mut asks) = Sites::gather(stage.clone()).await?;
    (0..scenario.study.enrolled).try_for_each(|site| sites.start(site))?;
    let (lookout, mut lines) = Lookout::start(&stage);
    let mut reading = JoinSet::new();
    for reader in 0..scenario.readers.count {
        reading.spawn(readers::read(stage.clone(), stage.reader_kit(reader)?, reader, lookout.hurrier()));
    }
    for replica in (0..stage.replicas().len()).filter(|_| scenario.readers.count > 0) {
        let kit = stage.reader_kit(scenario.readers.count + replica)?;
        reading.spawn(readers::pry(stage.clone(), kit, replica));
    }

    let mut director = Director::new(stage.clone(), cluster.clone(), sites, lookout);
    let limit_s = scenario.expect.give_up_after_s;
    let played = timeout(seconds(limit_s), director.run(&mut asks, &mut lines)).await;
    let played =
        played.unwrap_or_else(|_| Err(anyhow!("stalled: the study had not finished after {limit_s} s")));
    let releasing = tokio::spawn(async move {
        while let Some(ask) = asks.recv().await {
            ask.proceed();
        }
    });
    let outcome = wind_up(&stage, director, reading, played).await;
    releasing.abort();
    cluster.stop().await;
    Ok(outcome)
}

async fn open_study(stage: &Stage, cluster: &Cluster) -> anyhow::Result<()> {
    let a_node_fails = async {
        loop {
            cluster.check_alive().await?;
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        opened = timeout(STARTING, stage.open_study()) => opened.context("the coordinator did not start")?,
        failed = a_node_fails => failed,
    }
}

async fn wind_up(
    stage: &Stage,
    mut director: Director,
    mut reading: JoinSet<()>,
    played: anyhow::Result<()>,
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
    results.push(aftermath::fetch_models(stage, &members, director.saved, timeout).await);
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
    notes.extend(director.script.notes().chain(scenario.garbage.iter().flat_map(|event| event.notes())));
    Outcome {
        violations,
        not_run: [scenario.not_run.clone(), missed, director.script.senders.never_found(scenario)].concat(),
        notes,
        broke_off_us,
        coordinator,
        unmask_cpu_s: director.meter.unmask_cpu_s,
        peak_scratch_mb: director.meter.peak_scratch_mb(),
        sites,
        footprints: director.footprints.all().await,
    }
}
