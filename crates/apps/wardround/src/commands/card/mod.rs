//! `wardround model card`: a version's provenance, from the verified audit log.

mod history;
mod markdown;
mod provenance;

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_audit::{Report, verify};
use wardround_identity::Name;
use wardround_program::files;
use wardround_program::output::Output;

use self::history::History;
use self::provenance::Card;
use super::audit;
use crate::session::StudySession;

const JSON_START: &str = r#"{"model_card":"#;

#[derive(clap::Args)]
#[command(
    after_help = "It needs the kit of a site, an operator, an auditor or the study's lead, and writes nothing if the log does not verify."
)]
pub struct Args {
    #[command(flatten)]
    session: StudySession,
    /// Version 0 is the first model [default: the newest in the log]
    #[arg(long, value_name = "N")]
    version: Option<u64>,
    /// Use this export of the audit log, and do not ask the cluster
    #[arg(long, value_name = "FILE")]
    audit: Option<PathBuf>,
    /// Write the card to this file, and do not print it
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub async fn run(Args { session, version, audit: export, out }: Args, output: Output) -> Result<()> {
    if let Some(out) = &out {
        files::check_begins_with(out, if output.json { JSON_START } else { markdown::TITLE }.as_bytes())?;
    }
    let (study, mut log) = match &export {
        Some(path) => {
            let copy = private_copy(path).with_context(|| format!("cannot read {}", path.display()))?;
            (session.study.clone(), copy)
        }
        None => {
            let (study, client) = session.open().await?;
            audit::settle(&client).await?;
            (Some(study), audit::download(&client).await?)
        }
    };
    let kit = session.session.kit()?;
    let report = verify(BufReader::new(&log), &kit.root, &audit::evidence_in(&kit)).context(
        "the audit log does not verify, so there is no card; use a whole and unchanged export, or tell the alliance's auditor",
    )?;
    let study = study.map_or_else(|| only_study(&report), Ok)?;
    let &(newest, _) = report.tally.newest.get(&study).with_context(|| {
        format!(
            "the audit log shows this kit no study called {study}; `wardround study list` shows its studies"
        )
    })?;

    log.rewind()?;
    let mut history = History::of(study.clone());
    for line in BufReader::new(log).lines() {
        history.read(&line?)?;
    }
    let card = Card::new(&history, version.unwrap_or(newest), kit.root, &report)?;
    if export.is_none() {
        session.session.remember_version(&study, card.version)?;
    }

    let Some(out) = out else { return output.print(&card, markdown::write(&card)) };
    let text = if output.json { serde_json::to_string(&card)? } else { markdown::write(&card) };
    files::write(&out, (text + "\n").as_bytes())?;
    if output.json {
        println!("{}", json!({ "study": study, "version": card.version, "hash": card.hash, "file": out }));
    } else {
        eprintln!("Wrote the card of version {} of {study} to {}.", card.version, out.display());
    }
    Ok(())
}

/// The log is read twice, and must not change once it has been verified. The path may also be a pipe.
fn private_copy(path: &Path) -> io::Result<File> {
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut File::open(path)?, &mut copy)?;
    copy.rewind()?;
    Ok(copy)
}

fn only_study(report: &Report) -> Result<Name> {
    let studies = &report.tally.newest;
    let names = Vec::from_iter(studies.keys().map(Name::as_str)).join(", ");
    ensure!(studies.len() < 2, "the audit log has the studies {names}; choose one with --study NAME");
    studies.keys().next().cloned().context("the audit log has no study; export it again once one has started")
}
