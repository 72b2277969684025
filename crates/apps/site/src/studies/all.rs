//! One lasting agent for all of a hospital's studies.
//!
//! Each approved study that the cluster is running gets a task of its own, so none waits for another, and the failure of
//! one stops no other. A study that has not been started, or has ended, costs no process and no connection.

use std::collections::{BTreeMap, HashMap};
use std::fs;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Result, anyhow};
use tokio::task::{Id, JoinSet};
use tokio::time::{Instant, sleep, timeout};
use tracing::{Instrument, debug, error, error_span, info, warn};
use wardround_client::failover::{Link, Nodes, ShutOut, upkeep};
use wardround_client::{Client, Error, Node};
use wardround_identity::{Approval, Approvals, Kit, Name};
use wardround_protocol::{Refusal, StartFailure, Status};

use super::host::Host;
use super::listed_folders::{self, StateFolder};
use super::one::{Hospital, Options, Work};
use super::seats::Seats;
use super::{adoption, interim, place};
use crate::agent::{EVIDENCE_FILE, Stopped, stored_memory};
use crate::policy::Policy;

/// How often it reads the kit's approvals.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// How often it asks the cluster which studies are running, while it has a study that is not.
const ASK_EVERY: Duration = Duration::from_secs(3);
/// How long it waits for that answer.
const LONGEST_ANSWER: Duration = Duration::from_secs(5);
const LONGEST_WIND_UP: Duration = Duration::from_secs(30);
/// The first and the longest pause before it tries a failed study again. The pause ends early if the hospital acts.
const PAUSES_AFTER_FAILURE: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(600)];
/// The agent cannot see that the hospital has installed a package, mounted its records or fetched the code again.
const LONGEST_PAUSE_FOR_CODE: Duration = Duration::from_secs(20);

struct All<H> {
    hospital: Arc<Hospital<H>>,
    seats: Seats,
    tasks: JoinSet<Result<()>>,
    running: HashMap<Id, (Approval, Instant)>,
    /// The studies that are not running, and have been looked at since the agent started.
    resting: BTreeMap<Name, Rest>,
    client: Client,
    /// When it last asked the cluster, and about which studies.
    asked: Option<(Instant, Vec<Approval>)>,
}

enum Rest {
    /// The study has ended, and its folder has no secrets left.
    Ended,
    Failed {
        until: Instant,
        pause: Duration,
        setting: Option<Setting>,
    },
}

/// All that a hospital can change to mend a study's failure.
#[derive(PartialEq)]
struct Setting {
    approval: Approval,
    policy_written: Option<SystemTime>,
    has_evidence: bool,
}

pub async fn serve<H: Host>(hospital: Arc<Hospital<H>>) -> Result<()> {
    let Options { kit: kit_dir, state, longest_poll, .. } = &hospital.options;
    let (kit, policy) = (hospital.host.load_kit(kit_dir, None)?, Policy::in_kit(kit_dir)?);
    wardround_disk::create_folder(state)?;
    let links = Node::distinct(&kit).into_iter().map(|node| hospital.host.link(node, None)).collect();
    let nodes = Nodes::new(&kit, links).ok_or(Stopped::NoNodes)?.with_longest_hold(*longest_poll);
    let mut all = All {
        seats: Seats::new(policy.max_trainers),
        tasks: JoinSet::new(),
        running: HashMap::new(),
        resting: BTreeMap::new(),
        client: client(&kit),
        asked: None,
        hospital: hospital.clone(),
    };
    all.list_known_folders();
    info!("working for every study that this hospital approves");
    let shut_out = tokio::select! {
        shut_out = all.run() => shut_out,
        shut_out = keep_credentials_fresh(&nodes) => shut_out,
        never = hospital.failures.keep_reporting(true) => never,
        never = adoption::keep_adopting(kit_dir) => never,
    };
    all.wind_up().await;
    Err(Stopped::ShutOut(shut_out).into())
}

/// The certificate must outlast months without a study.
async fn keep_credentials_fresh(nodes: &Nodes<impl Link>) -> Refusal {
    loop {
        let ShutOut(reason) = upkeep::run(nodes).await;
        if ends_every_study(reason) {
            return reason;
        }
        sleep(ASK_EVERY).await;
    }
}

/// Any other refusal is of one study, or may pass, as when the site is not on the roster yet.
fn ends_every_study(reason: Refusal) -> bool {
    matches!(reason, Refusal::Revoked | Refusal::MembershipEnded)
}

impl<H: Host> All<H> {
    async fn run(&mut self) -> Refusal {
        loop {
            if let Err(shut_out) = self.start_due_studies().await {
                return shut_out;
            }
            tokio::select! {
                Some(ended) = self.tasks.join_next_with_id() => match ended {
                    Ok((id, outcome)) => self.note_end(id, outcome),
                    Err(panic) => self.note_end(panic.id(), Err(anyhow!("a bug has stopped the work: {panic}"))),
                },
                () = sleep(LOOK_EVERY) => {}
            }
        }
    }

    /// Lets each study's agent find out for itself that the site is shut out, so that it erases its secrets.
    async fn wind_up(mut self) {
        for approval in self.approvals() {
            if !self.is_running(&approval.study) && self.has_loose_ends(&approval) {
                self.start(approval);
            }
        }
        _ = timeout(LONGEST_WIND_UP, async { while self.tasks.join_next().await.is_some() {} }).await;
    }

    fn is_running(&self, study: &Name) -> bool {
        self.running.values().any(|(approval, _)| approval.study == *study)
    }

    /// Lists the folders that it takes over before any trainer runs, so that none has to be started again to hide one.
    fn list_known_folders(&self) {
        let Options { kit, state, .. } = &self.hospital.options;
        for approval in self.approvals() {
            let list = || -> Result<()> {
                let folder = place::folder_for(state, &approval)?.canonicalize()?;
                if crate::agent::has_worked_for(&folder, approval.charter) {
                    listed_folders::add(kit, &StateFolder::new(approval.study.clone(), folder)?)?;
                }
                Ok(())
            };
            // The study's own task meets the same trouble, and reports it.
            _ = list();
        }
    }

    async fn start_due_studies(&mut self) -> Result<(), Refusal> {
        let approved = self.approvals();
        for (study, _) in self.resting.extract_if(.., |study, _| approved.iter().all(|it| it.study != *study))
        {
            self.hospital.options.vitals.of_study(&study).change(|now| now.failure = None);
        }
        let idle = Vec::from_iter(
            approved.into_iter().filter(|it| !self.is_running(&it.study) && !self.is_pausing(it)),
        );
        let has_asked =
            self.asked.as_ref().is_some_and(|(at, about)| at.elapsed() < ASK_EVERY && *about == idle);
        if has_asked || idle.is_empty() && !self.running.is_empty() {
            return Ok(());
        }
        self.asked = Some((Instant::now(), idle.clone()));
        for status in self.started_studies().await? {
            if let Some(approval) = idle.iter().find(|it| status.study.as_ref() == Some(&it.study))
                && (!status.finished || self.has_loose_ends(approval))
            {
                self.start(approval.clone());
            }
        }
        Ok(())
    }

    /// One approval that cannot be read keeps the agent from no other. Its failure is reported as the study's.
    fn approvals(&self) -> Vec<Approval> {
        let Options { kit, vitals, .. } = &self.hospital.options;
        let approvals = Approvals::in_kit(kit);
        let read = |study: &Name| {
            let report = |error| {
                let why = Some(format!("{error}"));
                if vitals.of_study(study).change(|now| std::mem::replace(&mut now.failure, why.clone()))
                    != why
                {
                    error!(%study, "{error}; approve the study again");
                }
            };
            approvals.get(study).map_err(report).ok()?
        };
        approvals.studies().unwrap_or_default().iter().filter_map(read).collect()
    }

    /// The studies that the cluster has started for this site, or none if it does not answer.
    async fn started_studies(&mut self) -> Result<Vec<Status>, Refusal> {
        let (answer, options) = (self.client.studies().await, &self.hospital.options);
        match answer {
            Ok(studies) => {
                options
                    .vitals
                    .change(|now| (now.heard_at, now.refusal) = (Some(std::time::Instant::now()), None));
                return Ok(studies);
            }
            Err(Error::Refused { reason, .. }) if ends_every_study(reason) => return Err(reason),
            Err(Error::Refused { reason, .. }) => {
                if options.vitals.change(|now| now.refusal.replace(reason)) != Some(reason) {
                    warn!("the coordinator refuses this site for now: {reason}");
                }
            }
            Err(error) => debug!(%error, "cannot ask which studies are running"),
        }
        // The kit may have a newer certificate, and a restored cluster may lack what this client has seen.
        if let Ok(kit) = self.hospital.host.load_kit(&options.kit, None) {
            self.client = client(&kit);
        }
        Ok(Vec::new())
    }

    /// Whether a study that has ended did so while the agent was down, and has left secrets for its agent to erase.
    fn has_loose_ends(&mut self, approval: &Approval) -> bool {
        if matches!(self.resting.get(&approval.study), Some(Rest::Ended)) {
            return false;
        }
        let Options { kit, state, vitals, .. } = &self.hospital.options;
        let memory = place::folder_for(state, approval).ok().and_then(|folder| stored_memory(&folder));
        let has_any =
            memory.is_some_and(|it| it.has_secrets()) || interim::folder(kit, &approval.study).exists();
        if !has_any {
            self.resting.insert(approval.study.clone(), Rest::Ended);
            vitals.of_study(&approval.study).change(|now| now.failure = None);
        }
        has_any
    }

    fn is_pausing(&self, approval: &Approval) -> bool {
        matches!(
            self.resting.get(&approval.study),
            Some(Rest::Failed { until, setting, .. }) if Instant::now() < *until && *setting == self.setting(approval)
        )
    }

    fn setting(&self, approval: &Approval) -> Option<Setting> {
        let Options { kit, state, .. } = &self.hospital.options;
        Some(Setting {
            approval: approval.clone(),
            policy_written: fs::metadata(kit.join(Policy::FILE)).and_then(|it| it.modified()).ok(),
            has_evidence: place::folder_for(state, approval).ok()?.join(EVIDENCE_FILE).exists(),
        })
    }

    fn start(&mut self, approval: Approval) {
        let (hospital, seats, own) = (self.hospital.clone(), Some(self.seats.clone()), approval.clone());
        hospital.options.vitals.of_study(&approval.study).change(|now| now.failure = None);
        hospital.failures.report_now();
        let work = async move {
            let folder = place::folder_for(&hospital.options.state, &own)?;
            let listed = listed_folders::in_kit(own.kit())?.into_iter().rfind(|it| it.study == own.study);
            if let Some(gone) = listed.filter(|it| !it.folder.exists() && !folder.exists()) {
                let (gone, new) = (gone.folder.display(), folder.display());
                warn!(
                    "this study's folder {gone} is gone. If it was moved, stop the agent and put it at {new}"
                );
            }
            info!("working for this study in {}", folder.display());
            hospital.work_for(Work { study: own.study, series: None, folder, seats }).await
        };
        // A span of this level is in every line that is logged at all.
        let task = self.tasks.spawn(work.instrument(error_span!("study", name = %approval.study)));
        self.running.insert(task.id(), (approval, Instant::now()));
    }

    fn note_end(&mut self, id: Id, outcome: Result<()>) {
        let (approval, began) = self.running.remove(&id).expect("every task is listed");
        let (study, [first, longest]) = (approval.study.clone(), PAUSES_AFTER_FAILURE);
        let vitals = self.hospital.options.vitals.of_study(&study);
        vitals.change(|now| (now.refusal, now.is_resting) = (None, false));
        self.hospital.failures.note_end(&study, &outcome);
        let Err(error) = outcome else {
            // A node that lags would have it start the study again.
            self.asked = self.asked.take().map(|(_, about)| (Instant::now(), about));
            self.resting.insert(study, Rest::Ended);
            return;
        };
        if matches!(error.downcast_ref(), Some(Stopped::ApprovalWithdrawn(_))) {
            // The report names only approved studies, and this one may be approved again.
            self.hospital.failures.clear(&study);
            return info!(%study, "the approval was withdrawn or replaced, so the work under it has stopped");
        }
        self.hospital.host.note_failure(&study, &error);
        let may_be_mended = matches!(
            error.downcast_ref(),
            Some(StartFailure::MissingPackage | StartFailure::File | StartFailure::ChangedCode)
        );
        let longest = if may_be_mended { LONGEST_PAUSE_FOR_CODE } else { longest };
        let pause = match self.resting.get(&study) {
            Some(Rest::Failed { pause, .. }) if began.elapsed() < longest => longest.min(2 * *pause),
            _ => first,
        };
        error!(%study, "{error:#}. The other studies go on, and this one is tried again in {pause:?}");
        vitals.change(|now| now.failure = Some(format!("{error:#}")));
        let setting = self.setting(&approval);
        self.resting.insert(study, Rest::Failed { until: Instant::now() + pause, pause, setting });
    }
}

/// There are none if the cluster does not answer.
pub async fn finished_studies(options: &Options) -> Vec<Name> {
    let Ok(kit) = Kit::load(&options.kit) else { return Vec::new() };
    let studies = client(&kit).with_timeout(Duration::ZERO).studies().await.unwrap_or_default();
    studies.into_iter().filter(|it| it.finished).filter_map(|it| it.study).collect()
}

fn client(kit: &Kit) -> Client {
    Client::new(kit).with_timeout(LONGEST_ANSWER)
}
