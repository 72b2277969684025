//! `wardround migrate`: converts the data folders of stopped nodes of release 0.2.0 or 0.3.0.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::fs;
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::geteuid;
use serde_json::json;
use wardround_disk::Disk;
use wardround_identity::Kit;
use wardround_migration::{Folder, Report, Summary};
use wardround_program::files::{self, NewFile};
use wardround_program::output::{Output, progress_in_files};

#[derive(clap::Args)]
#[command(
    after_help = "Stop every node first. If the folders are on several machines, run this on each with --out, \
                        copy the reports to all of them, and run it on each again with --with. See docs/upgrading.md."
)]
pub struct Args {
    /// The folder of a `wardround dev` cluster, in place of --kit and --data
    #[arg(long, value_name = "DIR", conflicts_with_all = ["kit", "data", "out"], required_unless_present = "data")]
    dir: Option<PathBuf>,
    /// A node's kit. Give one for each --data, in the same order
    #[arg(long, value_name = "DIR")]
    kit: Vec<PathBuf>,
    /// That node's data folder
    #[arg(long, value_name = "DIR", requires = "kit")]
    data: Vec<PathBuf>,
    /// Only write this node's report for the other machines, and keep any node from starting on its folder
    #[arg(long, value_name = "FILE", conflicts_with = "with")]
    out: Option<PathBuf>,
    /// The reports of the replicas on other machines
    #[arg(long, value_name = "FILE", num_args = 1..)]
    with: Vec<PathBuf>,
    /// Do without the log of this replica, whose folder is gone for good. With that you vouch that the other folders are
    /// not old copies
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    lost: Vec<u64>,
    /// Undo --out, so that the old release can run again. Do so only while no node has been migrated
    #[arg(long, conflicts_with_all = ["out", "with", "lost"])]
    cancel: bool,
}

pub async fn run(args: Args, output: Output) -> Result<()> {
    ensure!(args.kit.len() == args.data.len(), "give one --kit for each --data");
    let places = match &args.dir {
        Some(dir) => nodes_of_dev(dir)?,
        None => args.kit.into_iter().zip(args.data).collect(),
    };
    let folders = places.iter().map(|(kit, data)| open(kit, data)).collect::<Result<Vec<_>>>()?;
    let (here, lost) =
        (BTreeSet::from_iter(folders.iter().map(Folder::node)), BTreeSet::from_iter(args.lost));

    if args.cancel {
        wardround_migration::cancel(&folders)?;
        let text = "The old release can run on these data again. Delete every report, since they will be out of date.";
        return output.print(json!({ "cancelled": here }), text);
    }
    if let Some(out) = &args.out {
        let [folder] = &folders[..] else {
            bail!("a report is of one node; give --out one --kit and one --data")
        };
        files::check_begins_with(out, Report::FIRST_LINE)?;
        let mut file = NewFile::secret(out)?;
        file.append(&wardround_migration::prepare(folder, &lost)?)?;
        file.finish()?;
        let text = format!(
            "{} is the report of node {}. Keep it as secret as the data folder.\n\
             Copy the replicas' reports to every node's machine, and run this command there with --with in place of --out.",
            out.display(),
            folder.node()
        );
        return output.print(json!({ "node": folder.node(), "report": out }), text);
    }
    if folders.iter().all(|folder| folder.is_current().unwrap_or(false)) {
        folders.iter().try_for_each(Folder::sync)?;
        return output.print(json!({ "migrated": [] }), "These data are in this release's format already.");
    }
    let read = |path: &PathBuf| {
        let report =
            fs::read(path).map_err(Into::into).and_then(|it| Report::from_file(&it, &folders[0].kit().root));
        report.with_context(|| format!("cannot use {}", path.display()))
    };
    let reports = args.with.iter().map(read).collect::<Result<_>>()?;
    let bar = progress_in_files();
    let show_progress = |folder: Folder| {
        let (bar, what) = (bar.clone(), format!("the models of node {}", folder.node()));
        folder.with_progress(move |done, all| {
            bar.set_message(what.clone());
            bar.set_length(all);
            bar.set_position(done);
        })
    };
    let folders = Vec::from_iter(folders.into_iter().map(show_progress));
    let summary = wardround_migration::migrate(&folders, reports, &lost).await?;
    bar.finish_and_clear();
    output.print(json!({ "migrated": here, "cluster": summary }), describe(&summary, &here))
}

/// The kit and the data folder of each node that `dev` has made in this folder.
fn nodes_of_dev(dir: &Path) -> Result<Vec<(PathBuf, PathBuf)>> {
    let places = (1..).map(|id| (dir.join(format!("node-{id}")), dir.join(format!("replica-{id}"))));
    let places = Vec::from_iter(places.take_while(|(kit, _)| kit.is_dir()).filter(|(_, data)| data.is_dir()));
    ensure!(
        !places.is_empty(),
        "{} holds no cluster of `wardround dev`; give --kit and --data",
        dir.display()
    );
    Ok(places)
}

/// Fails if root would write into a data folder that is another user's.
pub(super) fn keep_root_out_of(data: &Path) -> Result<()> {
    ensure!(
        !geteuid().is_root() || !fs::metadata(data).is_ok_and(|folder| folder.uid() != 0),
        "{} belongs to another user, who could not read the files that root makes there; run this as that user",
        data.display()
    );
    Ok(())
}

fn open(kit: &Path, data: &Path) -> Result<Folder> {
    ensure!(data.is_dir(), "there is no folder {}", data.display());
    keep_root_out_of(data)?;
    let disk = match Disk::open(data) {
        Err(error) if error.kind() == ErrorKind::ResourceBusy => {
            bail!("{} is in use, or is named twice; stop every node of the cluster first", data.display())
        }
        opened => opened.with_context(|| format!("cannot use {}", data.display()))?,
    };
    Folder::new(Kit::load(kit)?, disk)
}

fn describe(summary: &Summary, here: &BTreeSet<u64>) -> String {
    let Summary { from_format, audit_lines, nodes, lost, studies, .. } = summary;
    let mut lines = vec![format!("Migrated from format {from_format}, with {audit_lines} audit lines.")];
    for (name, study) in studies {
        let aborted =
            study.aborted_round.map(|round| format!(" Its round {round} was under way, and is aborted."));
        lines.push(format!(
            "The study {name} is at version {}.{}",
            study.version,
            aborted.unwrap_or_default()
        ));
        if !study.excused.is_empty() {
            lines.push(format!(
                "  These sites owed an inquest their answers, and are invited again, since every upload is now proven: {}.",
                list(&study.excused)
            ));
        }
        if !study.missing_versions.is_empty() {
            lines.push(format!(
                "  No replica had the files of these versions: {}.",
                list(&study.missing_versions)
            ));
        }
    }
    let elsewhere = &(nodes - here) - lost;
    if !elsewhere.is_empty() {
        lines.push(format!(
            "Migrate these nodes too, if you have not: {}. Then delete the reports.",
            list(&elsewhere)
        ));
    }
    if !lost.is_subset(here) {
        lines.push(format!(
            "Migrate an empty folder for each lost replica that is to run again: {}.",
            list(lost - here)
        ));
    }
    lines.push("Start every node with this release, and then take a new backup.".into());
    lines.join("\n")
}

fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    Vec::from_iter(items.into_iter().map(|item| item.to_string())).join(", ")
}
