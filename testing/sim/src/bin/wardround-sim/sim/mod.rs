//! `wardround sim`: plays a scenario against real processes.

mod chart;
mod html;

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_identity::Root;
use wardround_program::files;
use wardround_program::output::Output;
use wardround_sim::{Fleet, KindCost, Launcher, RandomScenario, Report, StudyReport, Venue, VersionReport};

#[derive(clap::Args)]
pub struct Args {
    /// The scenario file; testing/sim/README.md describes its words
    #[arg(required_unless_present_any = ["random", "any", "check"], conflicts_with_all = ["random", "any", "replicas", "faults", "print"])]
    scenario: Option<PathBuf>,
    /// Write the report here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Write the report here, as a web page with plots that needs no other file
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    /// Run in this new folder and keep it. Otherwise a run's folder is kept only if the run fails
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
    /// Use this line of study.toml in place of the default, as in `--set inclusion=5`
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// Count sites in fixed teams, as a study does by default and as `teams = true` in `[declared]` does
    #[arg(long)]
    teams: bool,
    /// Play the random fault scenario with this seed
    #[arg(long, value_name = "SEED")]
    random: Option<u64>,
    /// Play the scenario with this seed, drawn from the whole vocabulary
    #[arg(long, value_name = "SEED", conflicts_with_all = ["random", "replicas", "faults"])]
    any: Option<u64>,
    /// Replicas in the random scenario
    #[arg(long, default_value_t = 3)]
    replicas: u64,
    /// Coordinator faults in the random scenario, one for each version. For every ten, two more lose a disk while a majority is down
    #[arg(long, default_value_t = 25)]
    faults: u64,
    /// Print the random scenario instead of playing it
    #[arg(long)]
    print: bool,
    /// Start no nodes, and play against the running ones of this new alliance; see testing/sim/README.md
    #[arg(long, value_name = "DIR", requires = "listen")]
    root: Option<PathBuf>,
    /// With --root: where to wait for `wardround fleet host`. Whoever connects is given sites' keys
    #[arg(long, value_name = "IP:PORT", requires = "root")]
    listen: Option<SocketAddr>,
    /// With --root: how many hosts share the sites
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    hosts: u16,
    /// Play nothing, and check the record in this kept run's folder against the promises
    #[arg(long, value_name = "DIR", conflicts_with_all = ["scenario", "random", "any", "report", "html", "keep", "settings", "root", "print", "teams"])]
    check: Option<PathBuf>,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    if let Some(folder) = &args.check {
        return check(folder, output);
    }
    let written = args.scenario_text()?;
    let scenario = if args.teams { wardround_sim::scenario::with_teams(&written)? } else { written };
    if args.print {
        print!("{scenario}");
        return Ok(());
    }
    let name = wardround_sim::scenario::Scenario::parse(&scenario)?.name;
    args.report.iter().try_for_each(|path| {
        files::check_replaceable(path, |file| {
            serde_json::from_reader::<_, serde_json::Value>(file)
                .is_ok_and(|it| it.get("violations").is_some())
        })
    })?;
    args.html.iter().try_for_each(|path| files::check_begins_with(path, b"<!DOCTYPE html>"))?;
    let folder = match &args.keep {
        Some(folder) => folder.clone(),
        None => tempfile::Builder::new().prefix("wardround-sim-").tempdir()?.keep(),
    };
    let report = wardround_sim::run(&scenario, &args.settings.join("\n"), &folder, args.venue()?).await;
    let report = report.with_context(|| format!("the run in {} broke off", folder.display()))?;
    output.print(&report, summary(&report))?;
    args.report.iter().try_for_each(|path| write(&report, path))?;
    args.html
        .iter()
        .try_for_each(|path| files::write(path, html::page(&name, &scenario, &report).as_bytes()))?;
    write(&report, &folder.join("report.json"))?;
    ensure!(report.passed(), "the scenario did not pass; its record and logs are in {}", folder.display());
    if args.keep.is_none() {
        fs::remove_dir_all(&folder)?;
    }
    Ok(())
}

impl Args {
    fn venue(&self) -> Result<Venue> {
        Ok(match self.root.as_ref().zip(self.listen) {
            Some((root, listen)) => {
                Venue::Fleet(Fleet { root: Root::load(root)?, listen, hosts: self.hosts.into() }.into())
            }
            None => Venue::Here(Launcher {
                program: std::env::current_exe()?,
                arguments: vec!["sim-child".into()],
            }),
        })
    }

    fn scenario_text(&self) -> Result<String> {
        if let Some(seed) = self.any {
            return Ok(wardround_sim::any_scenario(seed));
        }
        let Some(path) = &self.scenario else {
            let (seed, replicas, faults) = (self.random.unwrap_or_default(), self.replicas, self.faults);
            return Ok(RandomScenario { seed, replicas, faults }.to_toml());
        };
        fs::read_to_string(path).with_context(|| format!("cannot read {}; check the path", path.display()))
    }
}

fn check(folder: &Path, output: Output) -> Result<()> {
    let broken = wardround_sim::broken_promises(folder)?;
    let violations: Vec<_> = broken.iter().map(|violation| format!("violation: {violation}")).collect();
    let text =
        if broken.is_empty() { "the record keeps every promise".into() } else { violations.join("\n") };
    output.print(json!({ "violations": broken }), text)?;
    ensure!(broken.is_empty(), "the run broke promises; spec/promises.md lists them");
    Ok(())
}

fn write(report: &Report, path: &Path) -> Result<()> {
    let json = serde_json::to_string_pretty(report)? + "\n";
    files::write(path, json.as_bytes())
}

fn summary(report: &Report) -> String {
    let Report { saved_versions, aborted_rounds, wall_s, ideal_s, max_rel_l2_error, .. } = report;
    let mut lines = vec![format!(
        "{saved_versions} versions saved in {wall_s:.1} s (ideal {ideal_s:.1} s), {aborted_rounds} rounds aborted, \
         largest error {max_rel_l2_error:.1e}"
    )];
    for StudyReport { study, saved_versions, wall_s, ideal_s, .. } in
        report.by_study.iter().filter(|_| report.by_study.len() > 1)
    {
        lines.push(format!("{study}: {saved_versions} versions in {wall_s:.1} s (ideal {ideal_s:.1} s)"));
    }
    lines.extend(report.versions.last().map(|VersionReport { version, bits_up, bits_down, .. }| {
        format!("version {version} took {bits_up:.1} bits up and {bits_down:.1} down for each parameter")
    }));
    lines.extend(slowest_versions(&report.versions));
    lines.extend(
        report.repeated_rounds.iter().map(|(cause, rounds)| format!("{rounds} rounds repeated: {cause}")),
    );
    let (repeated, own) = (report.trainings_repeated, report.trainings_repeated_after_own_restart);
    lines.extend(
        (repeated > 0)
            .then(|| format!("{repeated} trainings repeated, {own} after their own site's restart")),
    );
    lines.extend(report.training_kept.map(|kept| format!("{:.0}% of the training was kept", 100.0 * kept)));
    for (kind, KindCost { faults, median_s, worst_s, trainings_lost }) in &report.fault_costs {
        lines.push(format!(
            "{kind}, {faults} times: cost {median_s:.1} s in the median and {worst_s:.1} s at worst, and \
             {trainings_lost} trainings"
        ));
    }
    lines.extend(report.node_growth.map(|growth| growth.to_string()));
    lines.extend(report.notes.iter().map(|note| format!("note: {note}")));
    lines.extend(report.violations.iter().map(|violation| format!("violation: {violation}")));
    lines.extend(report.not_run.iter().map(|item| format!("not run: {item}")));
    lines.extend(
        report.unconfirmed.iter().map(|item| format!("unconfirmed, since the simulator failed: {item}")),
    );
    lines.join("\n")
}

/// Only for a run that is long enough to have a slowest 1%.
fn slowest_versions(versions: &[VersionReport]) -> Option<String> {
    let mut seconds = Vec::from_iter(versions.iter().map(|version| version.overhead_s));
    seconds.sort_by(|a, b| b.total_cmp(a));
    let slowest = seconds[(seconds.len() / 100).checked_sub(1)?];
    let (median, worst) = (seconds[seconds.len() / 2], seconds[0]);
    Some(format!(
        "beyond its training, a version took {median:.2} s in the median, {slowest:.2} s or more in the slowest 1%, and \
         {worst:.2} s at worst"
    ))
}
