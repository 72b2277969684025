//! Checks the audit log against the site's receipts, and learns from it what became of each update.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek};
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use wardround_audit::{Evidence, Logged, verify};
use wardround_identity::{Name, Time};
use wardround_protocol::{AllianceEvent, Event};

use super::account::Study;
use crate::commands::audit;
use crate::session::Session;

#[derive(Serialize)]
#[serde(tag = "result", rename_all = "snake_case")]
pub enum AuditCheck {
    Verified { lines: u64, withheld: u64, until: Time },
    Failed { why: String },
    NotChecked { why: String },
}

pub async fn check(
    session: &Session,
    export: Option<&Path>,
    mut evidence: Evidence,
    studies: &mut BTreeMap<Name, Study>,
) -> Result<AuditCheck> {
    let mut file = match export {
        Some(path) => File::open(path).with_context(|| format!("cannot read {}", path.display()))?,
        None => match download(session).await {
            Ok(file) => file,
            Err(error) => return Ok(AuditCheck::NotChecked { why: format!("{error:#}") }),
        },
    };
    let kit = session.kit()?;
    evidence.allow_withheld_lines();
    let report = match verify(BufReader::new(&file), &kit.root, &evidence) {
        Ok(report) => report,
        Err(error) => return Ok(AuditCheck::Failed { why: error.to_string() }),
    };
    file.rewind()?;
    for text in BufReader::new(file).lines() {
        let line = match Logged::read(text?.as_bytes())? {
            Logged::Line(line) => line,
            Logged::Retired(line) => {
                if let Some(study) = line.study.as_ref().and_then(|name| studies.get_mut(name)) {
                    study.learn_retired(&line, &kit.name());
                }
                continue;
            }
            Logged::Withheld => continue,
        };
        if line.event == Event::Alliance(AllianceEvent::ClusterRestored) {
            studies.values_mut().for_each(Study::note_restore);
        } else if let Some(study) = line.study.as_ref().and_then(|name| studies.get_mut(name)) {
            study.learn(&line, &kit.name());
        }
    }
    Ok(AuditCheck::Verified {
        lines: report.checkpoint.size + 1,
        withheld: report.withheld,
        until: report.until,
    })
}

async fn download(session: &Session) -> Result<File> {
    audit::download(&session.client()?).await
}
