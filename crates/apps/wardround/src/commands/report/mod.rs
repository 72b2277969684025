//! `wardround report`: what this hospital's agents have done, for its security officer.

mod account;
mod audit_log;
mod words;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use wardround_audit::Evidence;
use wardround_identity::{Approvals, Name, Role};
use wardround_program::output::Output;
use wardround_site::Stopped;
use wardround_site::budget::Budget;
use wardround_site::policy::Policy;

use self::account::Study;
use self::audit_log::AuditCheck;
use super::budget;
use crate::session::Session;
use wardround_site::studies::{interim_folder, listed_folders};

#[derive(clap::Args)]
#[command(
    after_help = "It exits 1 if a receipt or the audit log does not verify, or if the log cannot be fetched."
)]
pub struct Args {
    #[command(flatten)]
    session: Session,
    /// A state folder that has been moved, such as `sepsis=old-state`. The kit knows where the others are
    #[arg(long, value_name = "STUDY=DIR", value_parser = study_and_folder)]
    state: Vec<(Name, PathBuf)>,
    /// Use this export of the audit log, and do not ask the cluster
    #[arg(long, value_name = "FILE")]
    audit: Option<PathBuf>,
    /// Use only what is on this machine. It cannot show which accepted updates were counted
    #[arg(long, conflicts_with = "audit")]
    offline: bool,
    /// Also list every round
    #[arg(long)]
    rounds: bool,
}

#[derive(Serialize)]
struct Report {
    site: Name,
    policy: Policy,
    studies: BTreeMap<Name, Study>,
    budgets: Vec<budget::Report>,
    audit_log: AuditCheck,
}

pub async fn run(Args { session, state, audit, offline, rounds }: Args, output: Output) -> Result<()> {
    let (kit, kit_dir) = (session.kit()?, session.kit_dir());
    ensure!(kit.role() == Role::Site, Stopped::NotASite(kit.role()));
    let (approvals, mut studies) = (Approvals::in_kit(kit_dir), BTreeMap::<Name, Study>::new());
    for study in approvals.studies()? {
        let charter = approvals.get(&study)?.map(|approval| approval.charter);
        studies.entry(study).or_default().approved_charter = charter;
    }
    // A folder that was used again belongs to the study that used it last.
    let known = listed_folders::in_kit(kit_dir)?.into_iter().map(|known| (known.study, known.folder));
    let (mut folders, mut displaced) = (BTreeMap::new(), Vec::new());
    let known = Vec::from_iter(known);
    let in_kit = known.iter().map(|(study, _)| (study.clone(), interim_folder(kit_dir, study)));
    let in_kit = Vec::from_iter(in_kit.filter(|(_, folder)| folder.is_dir()));
    for (study, folder) in known.into_iter().chain(in_kit).chain(state) {
        studies.entry(study.clone()).or_default();
        let folder = folder.canonicalize().unwrap_or(folder);
        let earlier = folders.insert(folder.clone(), study.clone()).filter(|earlier| *earlier != study);
        displaced.extend(earlier.map(|earlier| (earlier, folder)));
    }
    for (study, folder) in displaced {
        if !folders.values().any(|user| *user == study) {
            studies.entry(study).or_default().missing_state_folders.push(folder);
        }
    }
    // The receipts are read before the log is, which must therefore hold them all.
    let mut evidence = Evidence::since_epoch(kit.epoch());
    for (folder, study) in folders {
        let read = studies.entry(study).or_default().read(&folder, &kit, &mut evidence);
        read.with_context(|| format!("cannot read {}", folder.display()))?;
    }
    let audit_log = if offline {
        AuditCheck::NotChecked { why: "--offline was given".into() }
    } else {
        audit_log::check(&session, audit.as_deref(), evidence, &mut studies).await?
    };
    let budgets = budget::reports(&Budget::all(kit_dir)?)?;
    let report = Report { site: kit.name(), policy: Policy::in_kit(kit_dir)?, studies, budgets, audit_log };
    output.print(&report, words::describe(&report, rounds))?;
    let is_sound = report.studies.values().all(|study| study.receipts_false == 0)
        && !matches!(report.audit_log, AuditCheck::Failed { .. });
    ensure!(
        is_sound,
        "a receipt or the audit log does not verify; keep the state folders, and tell the alliance's auditor"
    );
    ensure!(
        offline || !matches!(report.audit_log, AuditCheck::NotChecked { .. }),
        "the audit log could not be fetched; try again, or give --offline"
    );
    Ok(())
}

fn study_and_folder(text: &str) -> Result<(Name, PathBuf)> {
    let (study, folder) = text.split_once('=').context("write the study's name, `=` and the folder")?;
    Ok((study.parse()?, folder.into()))
}
