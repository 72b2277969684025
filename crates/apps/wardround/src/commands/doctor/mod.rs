//! `wardround doctor`: finds what would keep a member from working, and says how to fix it.

mod approval;
mod budget;
mod disk;
mod finding;
mod kit;
mod patients;
mod policy;
mod route;
mod trainer;

use std::ffi::OsString;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use wardround_client::Client;
use wardround_identity::{Name, Role, Time};
use wardround_program::output::Output;
use wardround_protocol::StudyFile;
use wardround_protocol::privacy::Unit;

use self::finding::{Finding, Level};

#[derive(clap::Args)]
#[command(after_help = "Give it what you give `wardround site`. It exits 1 if it finds a problem.")]
pub struct Args {
    /// The folder with your credentials
    #[arg(long, env = "WARDROUND_KIT", value_name = "DIR")]
    kit: PathBuf,
    /// A site's state folder, or a node's data folder
    #[arg(long, visible_alias = "data", value_name = "DIR")]
    state: Option<PathBuf>,
    /// The approved study that a site would work for. It may be left out while only one is approved
    #[arg(long, value_name = "NAME")]
    study: Option<Name>,
    /// Check an agent for all approved studies
    #[arg(long)]
    all: bool,
    /// Let the trainer train once on the first model of this study.toml. The result goes nowhere
    #[arg(long, value_name = "FILE", requires = "trainer")]
    study_file: Option<PathBuf>,
    /// How long to wait for a node's answer
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration, value_name = "TIME")]
    timeout: Duration,
    /// How long the trainer may take to reach its loop
    #[arg(long, default_value = "5min", value_parser = humantime::parse_duration, value_name = "TIME")]
    start_within: Duration,
    /// The command that trains, such as `python train.py`
    #[arg(last = true, value_name = "TRAINER")]
    trainer: Vec<OsString>,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let mut findings = Vec::new();
    let mut report = |found: Vec<Finding>| {
        found.iter().filter(|_| !output.json).for_each(|finding| println!("{finding}"));
        findings.extend(found);
    };
    // A trainer is started only as the agent would start it, and so never without a plan for its confinement.
    let mut trainer = Ok(Vec::new());
    let (kit, found) = kit::load(&args.kit);
    report(found);
    if let Some(kit) = &kit {
        let (found, status) = route::check(kit, args.timeout).await;
        // Asking the cluster has fetched any renewal.
        report(kit::check(kit, &args.kit));
        report(found);
        if kit.role() == Role::Site {
            let client = Client::new(kit).with_timeout(args.timeout);
            let studies =
                if status.is_some() { client.studies().await.unwrap_or_default() } else { Vec::new() };
            report(approval::check(&args, kit, &studies).await);
            report(budget::check(&args.kit));
            let (found, plan) = policy::check(&args.kit, args.state.as_deref(), &args.trainer);
            report(found);
            trainer = plan
                .filter(|_| !args.trainer.is_empty())
                .map_or(Ok(Vec::new()), |plan| plan.command(&args.trainer));
        }
    }
    if let Some(state) = &args.state {
        report(disk::check(state, &args.kit));
    }
    let trainer = trainer.unwrap_or_else(|error| {
        report(vec![trainer::missing(error)]);
        Vec::new()
    });
    if trainer.is_empty()
        && !args.trainer.is_empty()
        && kit.as_ref().is_none_or(|kit| kit.role() != Role::Site)
    {
        let fix = "Run this again with a site's whole kit, whose policy says how to confine the trainer.";
        report(vec![Finding::warning("trainer_not_started", "the trainer was not started", fix)]);
    }
    if !trainer.is_empty() {
        let study = args.study_file.map(|path| StudyFile::load(&path)?.define_as_signed(Time::now()));
        let study = study.transpose()?;
        let variables =
            Vec::from_iter(kit.iter().flat_map(|kit| wardround_site::studies::naming(&kit.name())));
        let found = trainer::check(&trainer, variables.clone(), args.start_within, study.as_ref()).await?;
        let trains = found.iter().all(|finding| finding.level != Level::Problem);
        report(found);
        if let Some(study) = study.filter(|_| trains)
            && let Some(terms) = study.charter.privacy.filter(|terms| terms.unit == Unit::Patient)
        {
            let (confine, own) = trainer.split_at(trainer.len() - args.trainer.len());
            let command = (confine, own, &variables);
            report(vec![patients::check(command, args.start_within, &study, &terms).await]);
        }
    }
    if output.json {
        println!("{}", serde_json::to_string(&findings)?);
    }
    let problems = findings.iter().filter(|finding| finding.level == Level::Problem).count();
    ensure!(problems == 0, "{problems} problem(s) found; fix them, and run this again");
    Ok(())
}
