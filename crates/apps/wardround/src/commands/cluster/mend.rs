//! Mends the logs in the data folders of stopped nodes.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use serde_json::json;
use wardround_coordinator::{Mending, mend_logs};
use wardround_disk::Disk;
use wardround_program::output::Output;

pub fn run(folders: &[PathBuf], output: Output) -> Result<()> {
    let mut logs = Vec::new();
    for folder in folders {
        ensure!(folder.join("log").is_dir(), "{} has no folder `log`; leave it out", folder.display());
        let disk = Disk::open(folder).with_context(|| format!("cannot use {}", folder.display()))?;
        logs.push(disk.sub("log")?);
    }
    let outcomes = mend_logs(&logs)?;
    let lines = folders.iter().zip(&outcomes).map(|(folder, outcome)| {
        let words = match outcome {
            Mending::NotNeeded => "needs nothing from the others",
            Mending::Mended => "is mended",
            Mending::Failed => "cannot be mended, and is left as it was",
        };
        format!("The log in {} {words}.", folder.display())
    });
    let text = Vec::from_iter(lines).join("\n");
    ensure!(
        !outcomes.contains(&Mending::Failed),
        "not every log is whole; see \"When most logs are damaged\" in docs/runbook.md.\n{text}"
    );
    output.print(json!({ "logs": outcomes }), text)
}
