//! A kit's record of the newest model that it has been shown, by which a reader learns that a restore has withdrawn it.
//!
//! The number in `seen-version-NAME` cannot show that, since a restored study soon has a higher one.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, Write};
use std::path::Path;

use anyhow::{Context, Result, bail};
use wardround_client::{Client, Error};
use wardround_identity::Name;
use wardround_protocol::Version;

/// The beginning of the file's name. The study's name follows. Deleting `seen-version-*` deletes this file too, and no
/// study's name begins with a dash.
pub const SHOWN: &str = "seen-version--hash-";

/// Fails if the cluster no longer has the newest version that this kit was shown. Otherwise it records `next`, which
/// the caller is about to show.
pub async fn check_and_record(kit: &Path, study: &Name, client: &Client, next: Version) -> Result<()> {
    let path = kit.join(format!("{SHOWN}{study}"));
    let shown = read(&path).with_context(|| format!("cannot read {}; delete it", path.display()))?;
    if let Some(shown) = shown.filter(|&shown| shown != next) {
        match client.version(Some(shown.number)).await {
            Ok(now) if now == shown => {}
            Ok(_) | Err(Error::Rejected(_)) => bail!(
                "this kit was shown version {} of {study}, with the hash {}, and the cluster no longer has it. Ask the \
                 operator whether it was restored from a backup, and which versions were lost. Then delete the files \
                 seen-version-* in {}",
                shown.number,
                shown.hash,
                kit.display()
            ),
            Err(trouble) => return Err(trouble.into()),
        }
    }
    match raise(&path, next) {
        // A read-only kit keeps no record, so its reader must look for itself whether it has fetched a lost version.
        Err(error) if matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem) => {
            if next.number != next.step() {
                tracing::warn!(
                    "{study} has been restored from a backup, and this kit is read-only, so it cannot tell whether it \
                     was shown a version that was lost. Discard any whose number `model list` no longer has"
                );
            }
            Ok(())
        }
        written => written.with_context(|| format!("cannot write {}; make room there", path.display())),
    }
}

fn read(path: &Path) -> io::Result<Option<Version>> {
    if !path.exists() {
        return Ok(None);
    }
    let file = File::open(path)?;
    file.lock_shared()?;
    parse(&file)
}

/// Several commands may use one kit at once. The record has a fixed width, so that one small write replaces it.
fn raise(path: &Path, version: Version) -> io::Result<()> {
    let mut file = wardround_identity::open_in_kit(path, File::options().read(true).write(true))?;
    file.lock()?;
    if parse(&file)?.is_none_or(|shown| shown.number < version.number) {
        file.rewind()?;
        file.write_all(format!("{:159}\n", serde_json::to_string(&version)?).as_bytes())?;
        file.sync_all()?;
    }
    Ok(())
}

fn parse(mut file: &File) -> io::Result<Option<Version>> {
    let mut text = String::new();
    file.read_to_string(&mut text)?;
    Ok(if text.is_empty() { None } else { Some(serde_json::from_str(&text)?) })
}
