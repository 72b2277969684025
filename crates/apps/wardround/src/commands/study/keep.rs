//! Deleting versions: the root signs which ones stay, and the operator applies that. Also says what room a study needs.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use indicatif::DecimalBytes;
use serde_json::json;
use wardround_identity::{Root, Signed, Time};
use wardround_program::files;
use wardround_program::output::Output;
use wardround_protocol::{ClusterStatus, Retention, Room, Steering};

use super::series::Run;
use crate::session::StudySession;

#[derive(clap::Args)]
pub struct KeepArgs {
    /// Keep this many of the newest versions, and at least 2
    #[arg(long, value_name = "N")]
    last: u64,
    /// Also keep version 0 and every Nth after it. With 1, nothing more is deleted
    #[arg(long, value_name = "N")]
    every: Option<u64>,
    #[command(flatten)]
    signing: Signing,
}

#[derive(clap::Args)]
pub struct DeleteArgs {
    /// The version with which the study has finished. The permission is void if the study goes on
    #[arg(long, value_name = "N")]
    at_version: u64,
    /// Also delete the last version, and one that reached the target. The study can then never go on
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    signing: Signing,
}

#[derive(clap::Args)]
struct Signing {
    /// The study's charter, made by `wardround study sign`
    charter: PathBuf,
    #[command(flatten)]
    run: Run,
    /// Keep this version too; repeat it for each
    #[arg(long, value_name = "N")]
    keep: Vec<u64>,
    /// The folder made by `wardround alliance create`
    #[arg(long, value_name = "DIR")]
    root: PathBuf,
    /// The signed permission
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn sign_keep(KeepArgs { last, every, signing }: KeepArgs, output: Output) -> Result<()> {
    signing.sign(last, every, None, output)
}

pub fn sign_delete(DeleteArgs { at_version, all, signing }: DeleteArgs, output: Output) -> Result<()> {
    signing.sign(u64::from(!all), None, Some(at_version), output)
}

/// `command` is the one that the operator typed, which must be the one that the file is for.
pub async fn apply(path: &Path, command: &str, session: &StudySession, output: Output) -> Result<()> {
    let rule: Signed<Retention> =
        files::read_json(path, &format!("a file from `wardround study sign-{command}`"))?;
    let meant = command_for(&rule.body);
    ensure!(
        meant == command,
        "nothing was deleted, because {} is for `wardround study {meant}`",
        path.display()
    );
    let text = format!("The nodes now delete {}. Archives and backups are left as they are.", rule.body);
    session.steer(Steering::Retain(rule)).await?;
    output.print(json!({ "done": true }), text)
}

/// Says what room a new study needs, and which replicas have less.
pub fn describe_room(room: Room, versions: u64, cluster: Option<&ClusterStatus>) -> String {
    let needed = room.for_versions(versions);
    let mut text = format!(
        "Each replica needs about {} free for its {versions} versions: {} for each, and {} to work in.",
        DecimalBytes(needed),
        DecimalBytes(room.version_bytes),
        DecimalBytes(room.for_versions(1) - room.version_bytes)
    );
    let replicas =
        cluster.into_iter().flat_map(|it| it.nodes.iter().filter(|node| it.cluster_config.may_vote(node.id)));
    let short = Vec::from_iter(replicas.filter_map(|node| {
        let free = node.free_bytes.filter(|&free| free < needed)?;
        Some(format!("node {} has {}", node.id, DecimalBytes(free)))
    }));
    if !short.is_empty() {
        text += &format!(
            "\nBut {}. The study pauses when most replicas run short. Grow the disks, archive old versions, or keep \
             only some with `wardround study sign-keep`.",
            short.join(" and ")
        );
    }
    text
}

impl Signing {
    fn sign(self, last: u64, every: Option<u64>, finished_at: Option<u64>, output: Output) -> Result<()> {
        let charter = self.run.charter(&self.charter)?.body;
        let versions = self.keep.into_iter().collect();
        let rule =
            Retention { study: charter.digest(), signed_at: Time::now(), last, every, versions, finished_at };
        rule.check().map_err(anyhow::Error::msg)?;
        files::write_json(&self.out, &Root::load(&self.root)?.sign(rule.clone()))?;
        let text = format!(
            "Signed that, of {}, the nodes may delete {rule}. A deletion cannot be undone. Give {} to the operator for \
             `study {}`.",
            charter.name,
            self.out.display(),
            command_for(&rule)
        );
        output.print(&rule, text)
    }
}

fn command_for(rule: &Retention) -> &'static str {
    if rule.finished_at.is_some() { "delete" } else { "keep" }
}
