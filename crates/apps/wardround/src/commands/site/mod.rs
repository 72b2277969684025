//! `wardround site`: runs a hospital's agent, with its trainer.

mod ended_runs;
mod monitor;
mod series;

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::fs::{FileType, fstat};
use wardround_disk::Disk;
use wardround_identity::{Approvals, Kit, Name, Role};
use wardround_site::activity::Activity;
use wardround_site::budget::Budget;
use wardround_site::policy::Policy;
use wardround_site::vitals::Vitals;
use wardround_site::{Agent, Stopped, check_state_owner};

use crate::assignment::Assignment;
use crate::confined_trainer::{self, Recipe};
use crate::left_studies;
use crate::spent_by_the_log::charge_forgotten_uploads;
use crate::state_folders::{self, StateFolder, folder_of_run};

#[derive(clap::Args)]
pub struct Args {
    /// The folder with this site's credentials
    #[arg(long, env = "WARDROUND_KIT", value_name = "DIR")]
    kit: PathBuf,
    /// Where the site keeps the round's secrets and its receipts. Keep it across reboots, and never restore it
    /// from a backup
    #[arg(long, value_name = "DIR")]
    state: PathBuf,
    /// The approved study to work for. It may be left out while only one is approved, or once --state serves it. Given the
    /// name of a series, it works for the runs in the order in which they are started, with a subfolder of --state for each
    #[arg(long, value_name = "NAME")]
    study: Option<Name>,
    /// The longest that a connection is left silent. Lower it if a firewall cuts idle connections sooner
    #[arg(long, default_value = "20s", value_parser = humantime::parse_duration, value_name = "TIME")]
    longest_poll: Duration,
    /// Serve /metrics, /healthz and /readyz here, in plain HTTP and to anyone. Keep it inside the hospital
    #[arg(long, value_name = "IP:PORT")]
    monitor: Option<SocketAddr>,
    /// The command that trains, such as `python train.py`
    #[arg(last = true, required = true, value_name = "TRAINER")]
    trainer: Vec<OsString>,
}

pub async fn run(Args { kit: kit_dir, state, study, longest_poll, monitor, trainer }: Args) -> Result<()> {
    ensure!(longest_poll >= Duration::from_secs(1), "--longest-poll is too short; set it to 1s or more");
    // A file has no reader to wait for. Written directly, it has the last lines even of an agent that is killed.
    if !fstat(std::io::stderr()).is_ok_and(|log| FileType::from_raw_mode(log.st_mode).is_file()) {
        wardround_program::log_queue::start();
    }
    wardround_program::log_queue::start_for_childrens_output();
    let kit = Kit::load(&kit_dir)?;
    wardround_net::check_proxy(&kit)?;
    ensure!(kit.role() == Role::Site, Stopped::NotASite(kit.role()));
    ensure!(
        !wardround_coordinator::holds_a_clusters_data(&state),
        "{} holds a node's data or a backup, and is left as it is; give --state a folder of its own",
        state.display()
    );
    let vitals = Arc::new(Vitals::default());
    vitals.change(|now| now.membership_ends = Some(kit.membership().body.not_after));
    if let Some(address) = monitor {
        monitor::start(address, vitals.clone(), longest_poll).await?;
    }
    left_studies::erase_secrets(&kit_dir);
    let approvals = Approvals::in_kit(&kit_dir);
    let work_for = async |study: &Name, series: Option<&Name>, folder: &Path| -> Result<()> {
        let policy = Policy::in_kit(&kit_dir)?;
        // This comes before the kit lists the folder, or `report` would give its receipts to this study.
        let approval = approvals.choose(Some(study))?;
        check_state_owner(folder, &kit, approval.charter)?;
        if series.is_some() {
            state_folders::leave_run_to_its_folder(&approval, &state)?;
        }
        Disk::open(folder)?;
        // While it waits for its folder to be hidden, it must not keep out an agent that returns to its own.
        drop(state_folders::become_the_agent_for(&approval)?);
        // The agent follows no symbolic link from here on, since the trainer could point it elsewhere.
        let (kit_dir, folder) = (kit_dir.canonicalize()?, folder.canonicalize()?);
        let state = state.canonicalize()?;
        let recipe = Recipe {
            command: &trainer,
            rules: policy.trainer.clone(),
            kit: &kit_dir,
            state: &state,
            variables: confined_trainer::naming(&kit.name()),
        };
        recipe.check()?;
        confined_trainer::claim(&kit_dir, &StateFolder::new(study.clone(), folder.clone())?).await?;
        let (approval, disk) = (Approvals::in_kit(&kit_dir).choose(Some(study))?, Disk::open(&folder)?);
        let _only_agent = state_folders::become_the_agent_for(&approval)?;
        let activity = Activity::open(&folder, vitals.clone())?;
        let (trainer, keep_confined) = recipe.start()?;
        let has_budget = Budget::charged_for(&kit_dir, approval.charter)?.is_some();
        let withdrawal = left_studies::withdrawal_of(approval.clone());
        let show_once_joined = series::show_once_joined(approval.clone(), folder.clone());
        let agent = Agent::new(Kit::load(&kit_dir)?, approval, disk, trainer)
            .map_links(|link| activity.watch(link))
            .with_policy(policy)
            .only_in_series(series.cloned())
            .with_record_of_models()
            .with_earlier_folders(state_folders::finder(kit_dir.clone(), kit.clone(), state.clone()))
            .with_longest_hold(longest_poll);
        let work = async {
            if !has_budget {
                return Ok(agent.run().await?);
            }
            let (agent, hold) = agent.with_spending_held();
            let check_budget = async {
                charge_forgotten_uploads(&kit_dir).await?;
                hold.release();
                std::future::pending().await
            };
            tokio::select! {
                ended = agent.run() => Ok(ended?),
                failed = check_budget => failed,
            }
        };
        tokio::select! {
            ended = work => return ended,
            failed = keep_confined => return failed,
            never = show_once_joined => match never {},
            () = withdrawal => {}
        }
        wardround_net::blocking(move || left_studies::erase_secrets_in(&folder)).await;
        Err(Stopped::ApprovalWithdrawn(study.clone()).into())
    };
    match Assignment::of(&kit_dir, study.as_ref(), Some(&state))? {
        Assignment::Study(approval) => work_for(&approval.study, None, &state).await,
        Assignment::Series(name) => {
            let work_for_run =
                async |run: &Name| work_for(run, Some(&name), &folder_of_run(&state, run)).await;
            series::work_through(&kit_dir, &state, &name, work_for_run).await
        }
    }
}
