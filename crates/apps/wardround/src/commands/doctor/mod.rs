//! `wardround doctor`: finds what would keep a member from working, and says how to fix it.

mod approval;
mod budget;
mod code;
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
use wardround_protocol::privacy::Unit;
use wardround_protocol::{Definition, StudyFile};
use wardround_site::studies::{Recipe, Variables, naming};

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
    #[arg(long, value_name = "FILE")]
    study_file: Option<PathBuf>,
    /// How long to wait for a node's answer
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration, value_name = "TIME")]
    timeout: Duration,
    /// How long the trainer may take to reach its loop
    #[arg(long, default_value = "5min", value_parser = humantime::parse_duration, value_name = "TIME")]
    start_within: Duration,
    /// The command that trains, such as `python train.py`. A study with signed code needs none
    #[arg(last = true, value_name = "TRAINER")]
    trainer: Vec<OsString>,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    let file = args.study_file.as_deref().map(StudyFile::load).transpose()?;
    ensure!(
        !args.trainer.is_empty() || file.as_ref().is_none_or(|file| file.trainer.is_some()),
        "the study file has no [trainer], so give the trainer's command after `--`"
    );
    let (mut findings, mut approvals) = (Vec::new(), Vec::new());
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
            let (found, approved) = approval::check(&args, kit, &studies).await;
            report(found);
            approvals = approved;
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
    let site = kit.filter(|kit| kit.role() == Role::Site).map(|kit| kit.name());
    let study = file.as_ref().map(|file| file.define_as_signed(Time::now())).transpose()?;
    let trials = Trials { start_within: args.start_within, study: study.as_ref() };
    let signed = match (file.and_then(|file| file.trainer), &study) {
        (Some(table), Some(study)) => vec![Ok((study.charter.clone(), table.read()?.code))],
        (None, Some(_)) => Vec::new(),
        (_, None) => code::approved_in(&approvals),
    };
    // The agent would not run the command either, if each of its studies has code.
    let uses_command = signed.is_empty() || study.is_none() && (args.all || signed.len() < approvals.len());
    if let Some(site) = &site {
        if !trainer.is_empty() && uses_command {
            report(trials.run(&trainer, &args.trainer, naming(site)).await?);
        }
        for signed in signed {
            let tried = async {
                let (charter, code) = signed?;
                let unpacked = code::unpack(&charter, code, site, &args.kit, args.state.as_deref()).await?;
                let (Recipe { command, variables, .. }, plan) = (&unpacked.recipe, &unpacked.plan);
                let found = trials.run(&plan.command(command)?, command, variables.clone()).await?;
                Ok(Vec::from_iter([code::fine(&charter, plan)].into_iter().chain(found)))
            };
            report(tried.await.unwrap_or_else(|error| vec![code::problem(error)]));
        }
    }
    if output.json {
        println!("{}", serde_json::to_string(&findings)?);
    }
    let problems = findings.iter().filter(|finding| finding.level == Level::Problem).count();
    ensure!(problems == 0, "{problems} problem(s) found; fix them, and run this again");
    Ok(())
}

/// How each trainer is tried.
struct Trials<'a> {
    start_within: Duration,
    /// The study on whose first model it trains, if any.
    study: Option<&'a Definition>,
}

impl Trials<'_> {
    /// `confined` is the whole command, which ends with the trainer's `own` words.
    async fn run(
        &self,
        confined: &[OsString],
        own: &[OsString],
        variables: Variables,
    ) -> Result<Vec<Finding>> {
        let mut found = trainer::check(confined, variables.clone(), self.start_within, self.study).await?;
        if let Some(study) = self.study.filter(|_| found.iter().all(|it| it.level != Level::Problem))
            && let Some(terms) = study.charter.privacy.filter(|terms| terms.unit == Unit::Patient)
        {
            let command = (&confined[..confined.len() - own.len()], own, &variables);
            found.push(patients::check(command, self.start_within, study, &terms).await);
        }
        Ok(found)
    }
}
