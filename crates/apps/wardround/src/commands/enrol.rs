//! A hospital's side of joining. Its private key is made here and never leaves.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use serde_json::json;
use wardround_disk::Disk;
use wardround_identity::{Admission, EnrolmentRequest, Kit, Name, NodeAddress, PublicKey, RequestFile};
use wardround_program::files;
use wardround_program::output::Output;
use wardround_site::studies::folders_under;
use wardround_site::{EVIDENCE_FILE, give_up_local_tensors};

use crate::commands::alliance::read_rotation;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make this hospital's key, and a request for the alliance
    Request {
        /// The folder that will be the hospital's kit; a key already there is kept
        #[arg(long, value_name = "DIR")]
        kit: PathBuf,
        /// The hospital's name, as the audit log will show it
        #[arg(long)]
        name: Name,
        /// The request; it holds no secret
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Complete the kit with the alliance's answer
    Accept {
        /// Made by `wardround alliance admit`
        admission: PathBuf,
        /// The folder in which the request was made
        #[arg(long, value_name = "DIR")]
        kit: PathBuf,
        /// The alliance's root key, as you learned it by other means than the admission
        #[arg(long, value_name = "HEX")]
        expect_root: Option<PublicKey>,
    },
    /// Let a site that stopped over a changed history go on with a coordinator that was restored from a backup
    ///
    /// It is also for a site that a stolen node has misled, once the cluster key has been rotated.
    /// A coordinator that lies looks just the same to the site. So first have the alliance's auditor confirm the
    /// restore, by another route than the coordinator's operator.
    AcceptRestore {
        /// The site's --state
        #[arg(long, value_name = "DIR")]
        state: PathBuf,
    },
    /// Let a site go on without the local tensors that it has lost
    ///
    /// It then trains from the newest older ones that it has, or from the first model's values. That covers only the loss
    /// which the agent's log reports, and takes effect in the next round. The agent may keep running.
    AcceptLoss {
        /// The study's state folder, as the agent's log gives it
        #[arg(long, value_name = "DIR")]
        state: PathBuf,
    },
    /// Have a kit of any role refuse every node whose cluster key is older than this rotation's
    ///
    /// A kit learns of a new key by itself, from the first true node that it reaches. This is for a kit that might
    /// reach only a stolen one. Restart the program that uses the kit afterwards.
    AcceptRotation {
        /// Made by `wardround alliance rotate-key`. The root has signed it, so it may come by any route
        rotation: PathBuf,
        #[arg(long, value_name = "DIR")]
        kit: PathBuf,
    },
}

pub fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::AcceptRestore { state } => accept_restore(&state, output),
        Command::AcceptLoss { state } => accept_loss(&state, output),
        Command::AcceptRotation { rotation, kit } => accept_rotation(&rotation, &kit, output),
        Command::Request { kit, name, out } => {
            let request = EnrolmentRequest::create(&kit, name)?;
            let renews = Kit::load(&kit).ok().map(|kit| kit.membership());
            files::write_json(&out, &RequestFile { request: request.clone(), renews })?;
            let (key, send, keep) = (request.body.key, out.display(), kit.display());
            let text =
                format!("This hospital's key is {key}.\nSend {send} to the alliance, and keep {keep} here.");
            output.print(&request.body, text)
        }
        Command::Accept { admission, kit, expect_root } => {
            accept(read_admission(&admission)?, &kit, expect_root, output)
        }
    }
}

pub fn read_admission(path: &Path) -> Result<Admission> {
    files::read_json(path, "an admission from `wardround alliance admit`")
}

/// An agent for several studies has a folder for each, and a restore may have stopped any number of them.
fn accept_restore(state: &Path, output: Output) -> Result<()> {
    let mut stopped = folders_under(state).with_context(|| format!("cannot read {}", state.display()))?;
    stopped.retain(|folder| folder.join(EVIDENCE_FILE).exists());
    let first = stopped.first().map_or(state, PathBuf::as_path);
    let [evidence, receipts] = wardround_site::accept_restore(&Disk::open(first)?)?;
    let mut kept = vec![evidence.clone(), receipts.clone()];
    for folder in stopped.iter().skip(1) {
        kept.extend(wardround_site::accept_restore(&Disk::open(folder)?)?);
    }
    let files = Vec::from_iter(kept.iter().map(|file| file.display().to_string())).join(" and ");
    let text = format!("Start the site again, unless it is running with --all. Give {files} to the auditor.");
    output.print(json!({ "evidence": evidence, "receipts": receipts, "files": kept }), text)
}

fn accept_loss(state: &Path, output: Output) -> Result<()> {
    let has_given_up =
        give_up_local_tensors(state).with_context(|| format!("cannot use {}", state.display()))?;
    ensure!(
        has_given_up,
        "the agent has found no local tensors missing in {}, so nothing was given up. It looks when it is invited to a \
         round, and its log then gives this command with the study's own folder",
        state.display()
    );
    let text = "The missing local tensors are given up. From its next round on, the site trains from older ones, or from \
                the first model's.";
    output.print(json!({ "state": state }), text)
}

fn accept_rotation(path: &Path, dir: &Path, output: Output) -> Result<()> {
    let rotation = read_rotation(path)?;
    Kit::load(dir)?.accept_rotation(&rotation)?;
    // A kit that cannot be written only warns, since a running program can go on without that.
    let epoch = Kit::load(dir)?.epoch();
    ensure!(epoch >= rotation.body.epoch(), "cannot write to {}; check its permissions", dir.display());
    let text = format!("This kit trusts no cluster key older than key epoch {epoch}. Restart what uses it.");
    output.print(json!({ "epoch": epoch }), text)
}

fn accept(admission: Admission, dir: &Path, expect_root: Option<PublicKey>, output: Output) -> Result<()> {
    let root = admission.root;
    ensure!(
        expect_root.is_none_or(|expected| expected == root),
        "the admission is from another root key, {root}; do not use it"
    );
    NodeAddress::check_all(&admission.nodes)
        .map_err(|problem| anyhow!("{problem}; ask for a new admission"))?;
    let urls = |nodes: &[NodeAddress]| Vec::from_iter(nodes.iter().map(|node| node.url.as_str())).join(", ");
    let offered = urls(&admission.nodes);
    let kit = admission.accept(dir)?;
    let member = kit.membership().body;
    let mut text =
        format!("{} is a member until {}, under the root key {root}.", member.name, member.not_after);
    if expect_root.is_none() {
        text +=
            "\nCheck that key with the alliance before you train: all that this hospital trusts rests on it.";
    }
    let (kept, file) = (urls(&kit.nodes), dir.join("cluster.toml"));
    if kept != offered {
        text += &format!(
            "\nThe kit still calls {kept}, where the admission has {offered}. To use the admission's addresses, \
             delete {} and run this command again.",
            file.display()
        );
    }
    output.print(json!({ "membership": member, "root": root }), text)
}
