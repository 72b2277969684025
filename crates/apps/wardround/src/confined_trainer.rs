//! Keeps a trainer confined while the kit's other agents come and go.
//!
//! A confinement cannot be changed once the trainer runs. So when another agent lists a new state folder, the trainer is
//! started again between two tasks. That agent keeps nothing in its folder until then.

use std::ffi::OsString;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tracing::{info, warn};
use wardround_identity::Name;
use wardround_site::policy::TrainerRules;
use wardround_trainer::{ChildTrainer, Failure, Task, Timeouts, Trained, Trainer};

use crate::confinement::Plan;
use crate::state_folders::{self, Seen, StateFolder};

/// How often an agent looks at the kit's list of state folders.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// All that it takes to start a confined trainer.
pub struct Recipe<'a> {
    pub command: &'a [OsString],
    pub rules: TrainerRules,
    pub kit: &'a Path,
    pub state: &'a Path,
    pub variables: Variables,
}

/// Further variables in a trainer's environment.
pub type Variables = Vec<(&'static str, String)>;

/// Tells a trainer its site's name. A script may need that to load its records, before it asks for a task.
pub fn naming(site: &Name) -> Variables {
    vec![("WARDROUND_SITE", site.to_string())]
}

/// The running trainer, which is `None` once the study has ended. A task holds the lock.
#[derive(Clone)]
pub struct ConfinedTrainer(Arc<Mutex<Option<ChildTrainer>>>);

/// Lists a state folder in the kit, and returns once no trainer of this kit can reach what is put there.
pub async fn claim(kit: &Path, state: &StateFolder) -> Result<()> {
    if let Err(error) = state_folders::add(kit, state) {
        warn!(%error, "the kit's folder cannot be written, so `wardround report` will need --state, and the kit's other agents must have this state folder under `hide`");
    }
    if state_folders::has_unaware_trainer(kit, state)? {
        info!(
            "waiting until the kit's other agents have hidden this state folder, which each does when its trainer is idle"
        );
    }
    while state_folders::has_unaware_trainer(kit, state)? {
        sleep(LOOK_EVERY).await;
    }
    for entry in fs::read_dir(&state.folder)? {
        let (about, path) = entry.and_then(|entry| Ok((entry.metadata()?, entry.path())))?;
        ensure!(
            !about.is_symlink() && (about.is_dir() || about.nlink() == 1),
            "{} is a link, so a trainer could read it by another name; use a new state folder, or replace the link with a copy",
            path.display()
        );
    }
    Ok(())
}

impl Recipe<'_> {
    /// Fails if the trainer could not be started. A folder that has been listed stays hidden for good, so ask this first.
    pub fn check(&self) -> Result<()> {
        Plan::new(&self.rules, self.kit, Some(self.state), self.command)?.command(self.command).map(drop)
    }

    /// Also returns the work that keeps the confinement up to date. That ends only if it fails, and the agent must then stop.
    pub fn start(&self) -> Result<(ConfinedTrainer, impl Future<Output = Result<()>>)> {
        let (child, cover) = self.spawn()?;
        let trainer = ConfinedTrainer(Arc::new(Mutex::new(Some(child))));
        Ok((trainer.clone(), self.keep_confined(trainer, cover)))
    }

    fn spawn(&self) -> Result<(ChildTrainer, Cover)> {
        let seen = Seen::now(self.kit)?;
        let lines = state_folders::in_kit(self.kit)?.len();
        let plan = Plan::new(&self.rules, self.kit, Some(self.state), self.command)?;
        match plan.confinement.method {
            Some(_) => info!("{plan}"),
            None => warn!("{plan}"),
        }
        let child = ChildTrainer::spawn_with(
            &plan.command(self.command)?,
            self.variables.clone(),
            Timeouts::default(),
        )?;
        Ok((child, Cover { seen: seen.filter(|_| plan.confinement.method.is_some()), lines, plan }))
    }

    async fn keep_confined(&self, trainer: ConfinedTrainer, mut cover: Cover) -> Result<()> {
        while let Some(seen) = &cover.seen {
            if !seen.is_outdated()? {
                sleep(LOOK_EVERY).await;
            } else if !cover.extend(self.kit)? {
                let mut running = trainer.0.lock().await;
                let Some(old) = running.take() else { break };
                info!("starting the trainer again, to hide the state folder of another agent from it");
                old.kill_when_idle().await;
                let child;
                (child, cover) = self.spawn()?;
                *running = Some(child);
            }
        }
        std::future::pending().await
    }
}

/// What the running trainer's confinement hides.
struct Cover {
    seen: Option<Seen>,
    /// How many of the list's lines it covers.
    lines: usize,
    plan: Plan,
}

impl Cover {
    /// Takes in the list's new folders, if each lies inside a folder that is hidden already.
    fn extend(&mut self, kit: &Path) -> Result<bool> {
        let (seen, listed) = (Seen::now(kit)?, state_folders::in_kit(kit)?);
        let is_hidden = |new: &StateFolder| {
            self.plan
                .confinement
                .hidden
                .iter()
                .any(|hidden| new.folder != *hidden && new.folder.starts_with(hidden))
        };
        let is_covered = listed.iter().skip(self.lines).all(is_hidden);
        if is_covered {
            (self.seen, self.lines) = (seen, listed.len());
        }
        Ok(is_covered)
    }
}

impl Trainer for ConfinedTrainer {
    async fn samples(&mut self) -> Result<u64, Failure> {
        // A trainer may take an hour to start, so this lets go of the lock now and then.
        loop {
            let mut running = self.0.lock().await;
            if let Ok(samples) = timeout(LOOK_EVERY, running.as_mut().ok_or_else(ended)?.samples()).await {
                return samples;
            }
        }
    }

    async fn train(&mut self, task: Task) -> Result<Trained, Failure> {
        self.0.lock().await.as_mut().ok_or_else(ended)?.train(task).await
    }

    async fn finish(&mut self) {
        let mut running = self.0.lock().await;
        if let Some(mut child) = running.take() {
            child.finish().await;
        }
    }
}

fn ended() -> Failure {
    Failure::Crashed("has been stopped".into())
}
