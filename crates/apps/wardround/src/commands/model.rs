//! `wardround model`: lists, fetches and describes saved versions.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use serde_json::json;
use wardround_chunks::{Chunking, Salvage};
use wardround_client::Client;
use wardround_disk::Disk;
use wardround_identity::Digest;
use wardround_program::files::NewFile;
use wardround_program::output::{self, Output};
use wardround_protocol::{ListedVersion, Version};

use super::card;
use crate::model_file;
use crate::pretrained::Original;
use crate::session::StudySession;
use crate::shown_model::check_and_record;

const NO_BEST: &str = "no version is the best. That takes a [best] table in the signed study file, and a round in \
    which three sites report its figure; `wardround metrics` shows what they have reported";

#[derive(clap::Subcommand)]
pub enum Command {
    /// List a study's saved versions, with their hashes
    List(StudySession),
    /// Download a saved version as a safetensors file, checked against its logged hash
    Get {
        #[command(flatten)]
        session: StudySession,
        /// Version 0 is the first model [default: the newest]
        #[arg(long, value_name = "N")]
        version: Option<u64>,
        /// Fetch the best version so far, by the study's `[best]` table
        #[arg(long, conflicts_with = "version")]
        best: bool,
        /// The file to write, or with --like a new folder
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
        /// Write a folder that `from_pretrained` loads, with the configuration and tokenizer of this Hugging Face folder
        #[arg(long, value_name = "DIR")]
        like: Option<PathBuf>,
    },
    /// Write a version's provenance as Markdown, from the verified audit log: its code, terms, hospitals, figures and privacy
    Card(card::Args),
    /// Copy a version out of a node's data folder, checked against its hash. The node may be running or stopped
    Rescue {
        /// The node's data folder, which is only read
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// The version's hash, as in the node's audit log
        #[arg(long, value_name = "HASH")]
        hash: Digest,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

pub async fn run(command: Command, output: Output) -> Result<()> {
    match command {
        Command::List(session) => list(session, output).await,
        Command::Get { session, version, best, out, like } => {
            get(session, version, best, out, like.as_deref().map(Original::at).transpose()?, output).await
        }
        Command::Card(args) => card::run(args, output).await,
        Command::Rescue { data, hash, out } => {
            model_file::check_replaceable(&out, hash)?;
            rescue(&data, hash, &out, output)
        }
    }
}

/// Writes a version to a file, which takes its name once it matches the hash. `progress` is told how many bytes have come.
pub async fn download(client: &Client, version: Version, out: &Path, progress: impl Fn(u64)) -> Result<()> {
    download_into(client, version, NewFile::create(out)?, progress).await?.finish()
}

/// Returns the file, which has yet to take its name.
pub async fn download_into(
    client: &Client,
    version: Version,
    mut file: NewFile,
    progress: impl Fn(u64),
) -> Result<NewFile> {
    let write = |offset: u64, piece: &[u8]| {
        if offset == 0 {
            file.clear()?;
        }
        progress(offset + piece.len() as u64);
        file.append(piece)
    };
    client.model(version, write).await?;
    Ok(file)
}

fn rescue(data: &Path, hash: Digest, out: &Path, output: Output) -> Result<()> {
    let trouble = || format!("{} has no sound copy of that model; try another node's folder", data.display());
    let models = Disk::look_at(data.join("models"));
    // This also reads the ordinary files of old releases and of backups, and files whose bookkeeping is damaged.
    let model = Salvage::find(&models, hash, Chunking::new).with_context(trouble)?;
    let chunking = model.manifest().chunking();
    let bar = output::progress("the model".into(), Some(chunking.object_bytes()));
    let mut file = NewFile::create(out)?;
    for chunk in 0..chunking.chunks() {
        let piece = model.chunk(chunk).with_context(trouble)?;
        file.append(&piece)?;
        bar.inc(piece.len() as u64);
    }
    file.finish()?;
    drop(bar);
    if output.json {
        println!("{}", json!({ "hash": hash, "file": out }));
    } else {
        eprintln!("Wrote {} (BLAKE3 {hash}).", out.display());
    }
    Ok(())
}

async fn list(session: StudySession, output: Output) -> Result<()> {
    let (study, client) = session.open().await?;
    let versions = client.versions().await?;
    if let Some(&ListedVersion { version: number, hash, bytes, .. }) = versions.last() {
        check_and_record(session.session.kit_dir(), &study, &client, Version { number, hash, bytes }).await?;
    }
    session.session.remember(&client)?;
    let mut text = format!("{:>7}  {:>12}  {:<7}  BLAKE3", "version", "bytes", "kept in");
    for ListedVersion { version, hash, bytes, archived, deleted, spoiled_since } in &versions {
        let place = if *deleted {
            "deleted"
        } else if *archived {
            "archive"
        } else {
            "nodes"
        };
        text += &format!("\n{version:>7}  {bytes:>12}  {place:<7}  {hash}");
        text.extend(spoiled_since.map(|first| format!("  spoiled since version {first}")));
    }
    output.print(&versions, text)
}

async fn get(
    session: StudySession,
    version: Option<u64>,
    wants_best: bool,
    out: PathBuf,
    like: Option<Original>,
    output: Output,
) -> Result<()> {
    let (study, client) = session.open().await?;
    let status = if version.is_none() { Some(client.status().await?) } else { None };
    let (at_target, best) = status.map(|it| (it.target_reached_by, it.best)).unwrap_or_default();
    let version = if wants_best { Some(best.as_ref().context(NO_BEST)?.version) } else { version };
    let version = client.version(version).await?;
    check_and_record(session.session.kit_dir(), &study, &client, version).await?;
    let spoiled_since = client.listed_version(version.number).await?.spoiled_since;
    session.session.remember(&client)?;
    let bar = output::progress(format!("version {}", version.number), Some(version.bytes));
    let progress = |bytes| bar.set_position(bytes);
    let write = async {
        match &like {
            Some(original) => original.download(&client, version, &out, progress).await,
            None => {
                model_file::check_replaceable(&out, version.hash)?;
                download(&client, version, &out, progress).await
            }
        }
    };
    // Dropping the download removes what it has written.
    tokio::select! {
        written = write => written?,
        Ok(()) = tokio::signal::ctrl_c() => bail!("interrupted; {} is as it was", out.display()),
    }
    drop(bar);
    if let Some(first) = spoiled_since {
        tracing::warn!(
            "this model is spoiled: since version {first}, it has an update whose sender was convicted for it; \
             version {} has none",
            first.saturating_sub(1)
        );
    }
    if let Some(reached) = at_target.filter(|&reached| reached != version.number) {
        tracing::warn!(
            "version {reached} reached the study's target, and this newer one has not been measured; \
             fetch that one with `--version {reached}`"
        );
    }
    if let Some(best) = best.filter(|best| best.version != version.number) {
        tracing::warn!("this is the newest version, and the best is {best}; fetch that one with `--best`");
    }
    if output.json {
        println!(
            "{}",
            json!({ "study": study, "version": version.number, "hash": version.hash, "file": out, "spoiled_since": spoiled_since })
        );
    } else {
        // The model itself may have gone to /dev/stdout.
        eprintln!(
            "Wrote version {} of {study} to {} (BLAKE3 {}).",
            version.number,
            out.display(),
            version.hash
        );
    }
    Ok(())
}
