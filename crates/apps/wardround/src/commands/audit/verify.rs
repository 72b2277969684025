//! Checks an export offline.

use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde_json::json;
use wardround_audit::{Evidence, Report, verify};
use wardround_identity::{Kit, PublicKey, Role};
use wardround_program::output::Output;

#[derive(clap::Args)]
pub struct Args {
    /// A whole, unfiltered export; /dev/stdin reads it from a pipe
    file: PathBuf,
    /// Any kit of the alliance, for the root key and the newest cluster key that it knows of. With a site's
    /// kit, the lines about other studies may be withheld
    #[arg(long, env = "WARDROUND_KIT", value_name = "DIR")]
    kit: Option<PathBuf>,
    /// The alliance's root key in hexadecimal, instead of a kit
    #[arg(long, value_name = "KEY")]
    root: Option<PublicKey>,
    /// A site's receipts.jsonl, an earlier export or its last line, which FILE must bear out; may be repeated
    #[arg(long, value_name = "EVIDENCE")]
    against: Vec<PathBuf>,
    /// Set aside evidence that a cluster key signed for lines after its replacement; only if you know it came from a thief
    // It is off because such evidence may instead show that the log was rewritten. See journal/key-rotation.md.
    #[arg(long, requires = "against")]
    waive_retired_keys: bool,
}

pub fn run(Args { file, kit, root, against, waive_retired_keys }: Args, output: Output) -> Result<()> {
    let (root, mut evidence) = match root {
        Some(root) => (root, Evidence::default()),
        None => {
            let kit = Kit::load(kit.context("say which alliance to trust, with --kit DIR or --root KEY")?)?;
            (kit.root, evidence_in(&kit))
        }
    };
    if waive_retired_keys {
        evidence.waive_retired_keys();
    }
    let mut checkpoints = 0;
    for path in &against {
        let added = evidence.add(open(path)?, &root);
        checkpoints += added.with_context(|| format!("cannot check against {}", path.display()))?;
    }
    let report = verify(open(&file)?, &root, &evidence)
        .with_context(|| format!("{} does not verify", file.display()))?;
    checkpoints -= report.by_retired_keys;
    if report.by_retired_keys > 0 {
        eprintln!(
            "{} checkpoint(s) in the evidence do not count, since a cluster key signed them after it was replaced. \
             Either whoever gave them out has a retired node's kit, or the coordinator dropped the last lines before \
             the rotation. Tell the alliance.",
            report.by_retired_keys
        );
    }
    if output.json {
        let Report { checkpoint, until, epoch, by_retired_keys, withheld, tally } = report;
        let summary = json!({ "root": root, "checkpoint": checkpoint, "until": until, "epoch": epoch, "withheld": withheld, "tally": tally, "checkpoints_by_retired_keys": by_retired_keys, "checkpoints_borne_out": checkpoints });
        println!("{summary}");
        return Ok(());
    }
    println!("{} verifies under the root key {root}.\n\n{report}\n", file.display());
    match checkpoints {
        0 => println!(
            "A log that was cut at a checkpoint, or rewritten and signed afresh, would verify too. To rule that \
             out, check it --against a site's receipts or an earlier export."
        ),
        _ => println!(
            "It bears out the {checkpoints} checkpoint(s) in the evidence. A cut or a rewrite after the last of \
             them would not show."
        ),
    }
    Ok(())
}

/// What a kit knows about the log: the newest cluster key, and whether lines may be withheld from its holder.
pub fn evidence_in(kit: &Kit) -> Evidence {
    let mut evidence = Evidence::since_epoch(kit.epoch());
    if matches!(kit.role(), Role::Site | Role::Lead) {
        evidence.allow_withheld_lines();
    }
    evidence
}

fn open(path: &Path) -> Result<BufReader<File>> {
    File::open(path).map(BufReader::new).with_context(|| format!("cannot read {}", path.display()))
}
