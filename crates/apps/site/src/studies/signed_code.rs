//! A study's signed code at a hospital: where it is unpacked, and what it is told of the machine.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, future};

use anyhow::{Context, Result, anyhow, ensure};
use wardround_identity::Approval;
use wardround_net::blocking;
use wardround_protocol::code::{Code, Package};
use wardround_protocol::{Charter, StartFailure};

use super::variables::Variables;
use crate::approved_code::ApprovedCode;
use crate::policy::{Policy, StudyRules, TrainerRules};

/// The code's folder in a study's state folder. The disk's list of files passes over a name with a dot.
pub const FOLDER: &str = ".code";
const LOOK_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct SignedCode {
    pub code: Code,
    pub packages: Vec<Package>,
    /// The trainer runs in it. It is an absolute path without symbolic links.
    pub folder: PathBuf,
    /// The records that it may read and not change, as such a path too.
    pub records: Option<PathBuf>,
}

impl SignedCode {
    /// Replaces whatever an earlier agent has left.
    pub fn unpack(&self) -> Result<()> {
        let unpacked = self.remove().and_then(|()| self.code.unpack(&self.folder));
        unpacked.with_context(|| format!("cannot unpack the study's code into {}", self.folder.display()))
    }

    pub fn remove(&self) -> std::io::Result<()> {
        fs::remove_dir_all(&self.folder)
            .or_else(|it| if it.kind() == ErrorKind::NotFound { Ok(()) } else { Err(it) })
    }

    /// A confined trainer cannot change its files, but the hospital's staff can.
    pub fn check_unchanged(&self) -> Result<()> {
        let Some(file) = self.code.first_changed_in(&self.folder) else { return Ok(()) };
        let changed = anyhow!(
            "{file:?} has been changed or added, so the signed code is unpacked anew. Only a revision can change the code"
        );
        Err(changed.context(StartFailure::ChangedCode))
    }
}

/// The rules, the further variables and the records for this charter's code. `own` is the policy's table for the study.
pub fn surroundings(
    charter: &Charter,
    policy: &Policy,
    own: Option<&StudyRules>,
) -> Result<(TrainerRules, Variables, Option<PathBuf>)> {
    let mut rules = policy.trainer.clone();
    rules.network = own.and_then(|own| own.network).or(rules.network).or(Some(false));
    let mut variables = vec![("PYTHONDONTWRITEBYTECODE", "1".into())];
    if let Some(environment) = own.and_then(|own| own.environment.as_ref()).or(rules.environment.as_ref()) {
        let programs = environment.join("bin");
        check_is_an_environment(&programs).context(StartFailure::MissingPackage)?;
        variables.push(("PATH", format!("{}:{}", programs.display(), env::var("PATH").unwrap_or_default())));
    }
    let records = policy.records_for(charter).context(StartFailure::File)?;
    if let Some(path) = records {
        let unreadable =
            || format!("cannot read the records at {}; check [data] in {}", path.display(), Policy::FILE);
        File::open(path).with_context(unreadable).context(StartFailure::File)?;
        variables.push(("WARDROUND_DATA", path.display().to_string()));
    }
    // The hospital has agreed to the use of those records, and of no others.
    let records = records.map(|path| path.canonicalize()).transpose()?;
    let all = policy.data.values().filter_map(|path| path.canonicalize().ok());
    let (visible, others): (Vec<_>, Vec<_>) =
        all.partition(|it| records.as_ref().is_some_and(|own| own.starts_with(it)));
    rules.hide.extend(others);
    // An entry that contains the study's own cannot be hidden, so it is read-only too.
    Ok((rules, variables, visible.into_iter().min()))
}

/// Returns once the hospital has approved a revision with another trainer than that of `running`, if `is_stuck` says then
/// that the present one has never started. Its agent does not poll, and so would never hear of the revision that mends it.
pub async fn until_mended(approval: Approval, running: Option<Charter>, is_stuck: impl Fn() -> bool) {
    let mut known = approval.terms.clone();
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        if !is_stuck() {
            return future::pending().await;
        }
        let mut now = approval.clone();
        let read = move || -> Result<_> {
            now.terms = now.terms_now()?;
            Ok((ApprovedCode::in_kit(now.kit()).charter_of(&now)?, now.terms))
        };
        if let Ok((latest, terms)) = blocking(read).await
            && !terms.is_empty()
            && std::mem::replace(&mut known, terms) != known
            && !Charter::have_one_trainer(latest.as_ref(), running.as_ref())
        {
            return;
        }
    }
}

fn check_is_an_environment(programs: &Path) -> Result<()> {
    ensure!(
        programs.is_dir(),
        "there is no folder {}; check `environment` in {}",
        programs.display(),
        Policy::FILE
    );
    Ok(())
}
