//! Plays a scenario against real coordinator and site processes, and judges the result. See `testing/sim/README.md`.
//!
//! [`scenario`] parses the file and [`world`] makes its draws. The runner starts the nodes and the sites' hosts, follows
//! the study, injects each event at its moment and writes the [`record`]. The verdict is worked out afterwards.

mod child;
pub mod clock;
mod control;
pub mod fleet;
mod flip;
mod folder;
mod garbage;
mod network;
mod own_failures;
mod random;
pub mod record;
mod runner;
pub mod scenario;
mod site;
mod tally;
mod usage;
mod verdict;
pub mod world;

use std::path::Path;

use anyhow::Context;
pub use child::Child;
pub use folder::RunFolder;
pub use random::{RandomScenario, any_scenario};
pub use runner::{Fleet, Footprint, Held, Launcher, Venue};
pub use verdict::{
    Auroc, CoordinatorReport, FaultReport, Growth, KindCost, Report, SiteReport, StudyReport, VersionReport,
    broken_promises,
};

/// Plays the scenario in `text`. All that the run leaves behind is in `folder`, which must be new or empty.
///
/// `settings` are lines of `study.toml`, for trying other values than the defaults.
pub async fn run(text: &str, settings: &str, folder: &Path, venue: Venue) -> anyhow::Result<Report> {
    let scenario = scenario::Scenario::parse(text)?;
    let agents: usize = scenario.studies().map(|it| it.study.enrolled).sum();
    let many_sites = agents > runner::MOST_PROCESSES;
    let settings =
        settings.parse().context("a setting is not a line of study.toml; write it as key=value")?;
    let mut folder = RunFolder::fresh(folder)?;
    folder.has_several_studies = scenario.studies().count() > 1;
    // Thousands of hospitals do not share one disk's fsyncs.
    let in_memory = (many_sites && matches!(venue, Venue::Here(_)))
        .then(|| tempfile::tempdir_in("/dev/shm").ok())
        .flatten();
    in_memory.iter().for_each(|states| folder.site_states = states.path().into());
    folder.create(text).with_context(|| format!("cannot write to {}", folder.root.display()))?;
    let outcome = tokio::select! {
        outcome = runner::play(folder.clone(), venue, settings) => outcome?,
        _ = tokio::signal::ctrl_c() => anyhow::bail!("interrupted"),
    };
    tokio::task::spawn_blocking(move || verdict::judge(&folder, outcome)).await?
}
