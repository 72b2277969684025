//! A run with several studies. Every promise is checked for each, against its part of the record and of the log.
//!
//! A line of the record that is about one study names it in `study`. The others, such as faults, concern all.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use serde::Deserialize;

use crate::findings::Findings;
use crate::promises::masks::AcrossStudies;
use crate::{Run, Unreadable, Violation, check};

#[derive(Deserialize)]
struct Label {
    study: Option<String>,
}

/// Every promise that a kept run broke, from its `record.jsonl` and its `audit/node-N.jsonl`.
pub fn check_folder(folder: &Path) -> Result<Vec<String>, Unreadable> {
    let path = folder.join("record.jsonl");
    let record = fs::read_to_string(&path).map_err(|cause| Unreadable::File { path, cause })?;
    let export_of = |node| {
        let export = fs::read(folder.join(format!("audit/node-{node}.jsonl"))).ok()?;
        Some(String::from_utf8_lossy(&export).into())
    };
    Ok(check_studies(&record, export_of)?.iter().map(ToString::to_string).collect())
}

/// Every promise that any study broke. A violation that several share, such as a broken audit log, is given once.
pub fn check_studies(
    record: &str,
    export_of: impl Fn(u64) -> Option<String>,
) -> Result<Vec<Violation>, Unreadable> {
    let mut by_study = BTreeMap::<_, Vec<_>>::new();
    for (text, line) in record.lines().zip(1..) {
        let Label { study } =
            serde_json::from_str(text).map_err(|cause| Unreadable::Entry { line, cause })?;
        by_study.entry(study).or_default().push((text, line));
    }
    let common = by_study.remove(&None).unwrap_or_default();
    if by_study.is_empty() {
        return Ok(check(&Run::parse_study(common.into_iter(), None, export_of)?));
    }
    let (mut seen, mut violations, mut masks) = (Vec::new(), Vec::new(), AcrossStudies::default());
    for (study, own) in by_study {
        let study = study.expect("the lines without a study were taken out");
        let run = Run::parse_study(common.iter().copied().chain(own), Some(&study), &export_of)?;
        let mut across = Findings::default();
        masks.check(&study, &run, &mut across);
        for violation in [check(&run), across.into_violations()].concat() {
            if !seen.contains(&violation) {
                violations
                    .push(Violation { detail: format!("in {study}, {}", violation.detail), ..violation });
                seen.push(violation);
            }
        }
    }
    Ok(violations)
}
