//! The work for one study: it claims the study and its folder, and runs the agent beside its trainer.

use std::ffi::OsString;
use std::future::pending;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use anyhow::{Result, ensure};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use tracing::{info, warn};
use wardround_disk::Disk;
use wardround_identity::{Approval, Approvals, Kit, Name, Role};
use wardround_net::blocking;
use wardround_protocol::{Charter, Timing};

use super::failures::Failures;
use super::given_models::GivenModels;
use super::host::Host;
use super::listed_folders::{self, StateFolder};
use super::managed_trainer::{LOOK_EVERY, ManagedTrainer, Reporting};
use super::pacing::{Pacer, Pacing};
use super::recipe::{Given, Recipe};
use super::seats::Seats;
use super::spent_by_the_log::charge_forgotten_uploads;
use super::{interim, left, place, signed_code};
use crate::activity::Activity;
use crate::agent::{Agent, Stopped, check_state_owner, is_state_folder};
use crate::approved_code::ApprovedCode;
use crate::budget::Budget;
use crate::policy::Policy;
use crate::vitals::Vitals;

/// An idle trainer is started again within this time, and a new study then has no need to begin in the kit.
const WAIT_FOR_IDLE_TRAINERS: Duration = Duration::from_secs(1);

/// What an agent is started with.
pub struct Options {
    pub kit: PathBuf,
    pub state: PathBuf,
    /// The trainer's command. It may be empty if the policy or the charter names one.
    pub command: Vec<OsString>,
    pub longest_poll: Duration,
    pub vitals: Arc<Vitals>,
}

pub struct Hospital<H> {
    pub options: Options,
    pub host: Arc<H>,
    pub failures: Failures,
    pacer: Arc<Pacer>,
    site: Name,
}

/// One study to work for.
#[derive(Clone)]
pub struct Work {
    pub study: Name,
    /// The series that the agent was started for, if any.
    pub series: Option<Name>,
    pub folder: PathBuf,
    /// Set if the agent serves all studies, whose trainers share these.
    pub seats: Option<Seats>,
}

/// What stays the same if the study's state moves to another folder. Its paths have no symbolic links.
struct Claimed {
    approval: Approval,
    /// The charter whose signed code the trainer is, if any.
    charter: Option<Charter>,
    series: Option<Name>,
    policy: Policy,
    state: PathBuf,
    own: StateFolder,
    vitals: Arc<Vitals>,
}

impl<H: Host> Hospital<H> {
    pub fn new(options: Options, host: H) -> Result<Self> {
        let kit = Kit::load(&options.kit)?;
        wardround_net::check_proxy(&kit)?;
        ensure!(kit.role() == Role::Site, Stopped::NotASite(kit.role()));
        options.vitals.change(|now| now.membership_ends = Some(kit.membership().body.not_after));
        let failures = Failures::new(&options.kit);
        let pacer = Pacer::new(Timing::of(&kit)).into();
        Ok(Self { options, failures, pacer, host: Arc::new(host), site: kit.name() })
    }

    /// Returns when the study ends, or when the site cannot go on in it.
    pub async fn work_for(&self, work: Work) -> Result<()> {
        let mut in_force = None;
        loop {
            in_force = match self.work_with_one_trainer(work.clone(), in_force).await {
                Err(error) => match error.downcast_ref() {
                    Some(Stopped::OtherTrainer(charter)) => charter.as_deref().cloned(),
                    _ => return Err(error),
                },
                ended => return ended,
            };
            info!("starting the trainer anew, since the study's code has changed");
            // The tasks of the agent that has ended may still hold its folder.
            let folders = [work.folder.clone(), interim::folder(&self.options.kit, &work.study)];
            blocking(move || {
                folders.iter().filter(|it| it.is_dir()).try_for_each(|it| left::open_when_free(it).map(drop))
            })
            .await?;
        }
    }

    /// The trainer is that of the charter `in_force` if that is known, and otherwise that of the one approved last.
    async fn work_with_one_trainer(
        &self,
        Work { study, series, folder, seats }: Work,
        in_force: Option<Charter>,
    ) -> Result<()> {
        let Options { kit, state, command, vitals, .. } = &self.options;
        let policy = Policy::in_kit(kit)?;
        // This comes before the kit lists the folder, or `report` would give its receipts to this study.
        let approval = Approvals::in_kit(kit).choose(Some(&study))?;
        check_state_owner(&folder, &Kit::load(kit)?, approval.charter)?;
        if series.is_some() {
            listed_folders::leave_run_to_its_folder(&approval, state)?;
        }
        Disk::open(&folder)?;
        // While it waits for its folder to be hidden, it must not keep out an agent that returns to its own.
        drop(listed_folders::become_the_agent_for(&approval)?);
        // The agent follows no symbolic link from here on, since the trainer could point it elsewhere.
        let (kit, state) = (kit.canonicalize()?, state.canonicalize()?);
        let approval = Approvals::in_kit(&kit).choose(Some(&study))?;
        let charter = match in_force {
            Some(charter) => Some(charter).filter(|it| it.trainer.is_some()),
            None => ApprovedCode::in_kit(&kit).charter_of(&approval)?,
        };
        let folder = folder.canonicalize()?;
        let given =
            Given { site: &self.site, command, state: &state, folder: &folder, serves_all: seats.is_some() };
        let recipe = Recipe::choose(&approval, charter.as_ref(), &policy, given)?;
        // A folder that has been listed stays hidden for good.
        if recipe.code.is_none() {
            self.host.check(&recipe).await?;
        }
        let own = StateFolder::new(study.clone(), folder)?;
        let begins_in_kit = claim(&kit, &own).await?;
        let _only_agent = listed_folders::become_the_agent_for(&approval)?;
        let code = recipe.code.clone();
        if let Some(code) = code.clone() {
            blocking(move || code.unpack()).await?;
            self.host.check(&recipe).await?;
        }

        let vitals = if seats.is_some() { vitals.of_study(&study) } else { vitals.clone() };
        let given_models = GivenModels::new(&approval, &recipe, &own.folder);
        let reporting = Reporting { study: study.clone(), failures: self.failures.clone(), given_models };
        let claimed = Claimed {
            approval: approval.clone(),
            charter: charter.clone(),
            series,
            policy,
            state,
            own,
            vitals,
        };
        let (trainer, manage) =
            ManagedTrainer::new(self.host.clone(), recipe, seats.unwrap_or(Seats::new(None)), reporting);
        let watched = trainer.handle();
        let mended =
            signed_code::until_mended(approval.clone(), charter, move || !watched.has_ever_started());
        let ended = tokio::select! {
            ended = self.run_in_either_folder(&claimed, trainer, begins_in_kit) => Some(ended),
            failed = manage => Some(failed.map(drop)),
            () = mended => Some(Err(Stopped::OtherTrainer(None).into())),
            () = left::withdrawal_of(approval) => None,
        };
        if let Some(code) = code {
            // What stays is replaced at the next start.
            _ = blocking(move || code.remove()).await;
        }
        if let Some(ended) = ended {
            return ended;
        }
        let folders = [claimed.own.folder, interim::folder(&kit, &study)];
        blocking(move || folders.iter().filter(|it| it.is_dir()).for_each(|it| left::erase_secrets_in(it)))
            .await;
        Err(Stopped::ApprovalWithdrawn(study).into())
    }

    async fn run_in_either_folder(
        &self,
        claimed: &Claimed,
        trainer: ManagedTrainer<H>,
        begins_in_kit: bool,
    ) -> Result<()> {
        let (kit, own) = (claimed.approval.kit(), &claimed.own);
        let (in_kit, is_hidden, mut ended) =
            (interim::folder(kit, &own.study), CancellationToken::new(), None);
        if begins_in_kit {
            let wait = async { until_hidden(kit, own).await.inspect(|()| is_hidden.cancel()) };
            let run =
                async { Ok(self.run_agent(claimed, &in_kit, trainer.handle(), is_hidden.clone()).await) };
            let ((), outcome) = tokio::try_join!(wait, run)?;
            let has_made_way =
                |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Stopped::BetweenRounds));
            ended = Some(outcome).filter(|outcome| !outcome.as_ref().is_err_and(has_made_way));
        }
        check_has_no_links(&own.folder)?;
        if in_kit.exists() {
            let folder = own.folder.clone();
            blocking(move || {
                interim::move_out(&left::open_when_free(&in_kit)?, &Disk::open(folder)?)?;
                fs::remove_dir_all(&in_kit)
            })
            .await?;
        }
        match ended {
            Some(ended) => ended,
            None => self.run_agent(claimed, &own.folder, trainer, CancellationToken::new()).await,
        }
    }

    async fn run_agent(
        &self,
        Claimed { approval, charter, series, policy, state, vitals, .. }: &Claimed,
        folder: &Path,
        trainer: ManagedTrainer<H>,
        stop: CancellationToken,
    ) -> Result<()> {
        let (kit_dir, study, (disk, storage)) =
            (approval.kit(), Some(&approval.study), self.host.open_state(folder)?);
        let (kit, activity) = (self.host.load_kit(kit_dir, study)?, Activity::open(folder, vitals.clone())?);
        let pacing = Pacing::new(self.pacer.clone());
        let agent = Agent::new(kit.clone(), approval.clone(), disk, trainer)
            .map_links(|node| {
                let id = node.id();
                pacing.pace(activity.watch(self.host.link(node, study)), id)
            })
            .with_storage(storage)
            .with_policy(policy.clone())
            .with_trainer_of(charter.clone())
            .only_in_series(series.clone())
            .with_record_of_models()
            .with_earlier_folders(place::earlier_folders(kit_dir.into(), kit, state.clone()))
            .stopping_between_rounds(stop)
            .with_longest_hold(self.options.longest_poll);
        if Budget::charged_for(kit_dir, approval.charter)?.is_none() {
            return Ok(agent.run().await?);
        }
        let (agent, hold) = agent.with_spending_held();
        let check_budget = async {
            charge_forgotten_uploads(kit_dir).await?;
            hold.release();
            pending().await
        };
        tokio::select! {
            ended = agent.run() => Ok(ended?),
            failed = check_budget => failed,
        }
    }
}

/// Lists a state folder in the kit. It returns false once no trainer of this kit can reach what is put there, or true if
/// the study should [begin in the kit](interim) until then.
async fn claim(kit: &Path, own: &StateFolder) -> Result<bool> {
    let has_no_other_folder =
        listed_folders::last_used_for(kit, &own.study)?.is_none_or(|it| !is_state_folder(&it));
    if let Err(error) = listed_folders::add(kit, own) {
        warn!(%error, "the kit's folder cannot be written, so `wardround report` will need --state, and the kit's other agents must have this state folder under `hide`");
    }
    if let Ok(hidden) = timeout(WAIT_FOR_IDLE_TRAINERS, until_hidden(kit, own)).await {
        return Ok(hidden.map(|()| false)?);
    }
    info!(
        "waiting until the kit's other agents have hidden this state folder, which each does when its trainer is idle"
    );
    let is_new = has_no_other_folder && Disk::look_at(&own.folder).list()?.is_empty();
    if is_new || interim::is_in_use(&interim::folder(kit, &own.study)) {
        info!("the study goes on meanwhile, and keeps its state in the kit");
        return Ok(true);
    }
    Ok(until_hidden(kit, own).await.map(|()| false)?)
}

async fn until_hidden(kit: &Path, own: &StateFolder) -> io::Result<()> {
    while listed_folders::has_unaware_trainer(kit, own)? {
        sleep(LOOK_EVERY).await;
    }
    Ok(())
}

fn check_has_no_links(folder: &Path) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let (about, path) = entry.and_then(|entry| Ok((entry.metadata()?, entry.path())))?;
        ensure!(
            !about.is_symlink() && (about.is_dir() || about.nlink() == 1),
            "{} is a link, so a trainer could read it by another name; use a new state folder, or replace the link with a copy",
            path.display()
        );
    }
    Ok(())
}
