//! What every command that talks to the cluster shares: a kit, and a memory of each study's newest version that was seen with it.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::{Access, access};
use wardround_client::Client;
use wardround_identity::{Kit, Name};
use wardround_protocol::{Operation, Status, Steering};

#[derive(clap::Args)]
pub struct Session {
    /// The folder with your credentials
    #[arg(long, env = "WARDROUND_KIT", value_name = "DIR")]
    kit: PathBuf,
    /// Ask this node only
    #[arg(long, value_name = "ID")]
    replica: Option<u64>,
    /// How long to keep trying while the cluster does not answer
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration, value_name = "TIME")]
    timeout: Duration,
    #[arg(skip)]
    can_remember: OnceLock<bool>,
}

/// A session for a command that is about one study.
#[derive(clap::Args)]
pub struct StudySession {
    #[command(flatten)]
    pub session: Session,
    /// Which study; not needed while there is only one, or one that is unfinished
    #[arg(long, value_name = "NAME")]
    pub study: Option<Name>,
}

impl Session {
    pub fn kit(&self) -> Result<Kit> {
        let mut kit = Kit::load(&self.kit)?;
        if let Some(id) = self.replica {
            let ids: Vec<u64> = kit.nodes.iter().map(|node| node.id).collect();
            ensure!(ids.contains(&id), "the kit lists no replica {id}; choose one of {ids:?}");
            kit.nodes.retain(|node| node.id == id);
        }
        Ok(kit)
    }

    pub fn kit_dir(&self) -> &Path {
        &self.kit
    }

    /// Makes a client of the cluster. It renews the kit's certificate as needed, and takes no answer older than one
    /// that this kit has been given. A read-only kit has no record of those, so it takes only current answers.
    pub fn client(&self) -> Result<Client> {
        let (kit, seen) = (self.kit()?, self.seen()?);
        wardround_net::check_proxy(&kit)?;
        let can_remember = *self.can_remember.get_or_init(|| self.can_write(&seen));
        let client = Client::new(&kit).with_timeout(self.timeout).having_seen(seen);
        let client = client.with_ticket(kit.founding_ticket());
        Ok(if can_remember { client } else { client.through_a_majority() })
    }

    /// Call it before showing what `client` saw, so that the next command cannot show anything older.
    pub fn remember(&self, client: &Client) -> Result<()> {
        client.seen().iter().try_for_each(|(study, &version)| self.remember_version(study, version))
    }

    /// The same for a version that the command has found in the audit log.
    pub fn remember_version(&self, study: &Name, version: u64) -> Result<()> {
        if self.can_remember.get() == Some(&false) {
            return Ok(());
        }
        let path = self.path_of_seen(study);
        raise_seen(&path, version).with_context(|| {
            format!("cannot write {}; make room there, or make the kit read-only", path.display())
        })
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    pub async fn operate(&self, operation: Operation) -> Result<()> {
        Ok(self.client()?.operate(&operation).await?)
    }

    fn can_write(&self, seen: &BTreeMap<Name, u64>) -> bool {
        let mut paths = seen.keys().map(|study| self.path_of_seen(study)).chain([self.kit.clone()]);
        paths.all(|path| access(&path, Access::WRITE_OK).is_ok())
    }

    fn path_of_seen(&self, study: &Name) -> PathBuf {
        self.kit.join(format!("{SEEN}{study}"))
    }

    fn seen(&self) -> Result<BTreeMap<Name, u64>> {
        let mut seen = BTreeMap::new();
        for entry in fs::read_dir(&self.kit)? {
            let path = entry?.path();
            let study = path.file_name().and_then(|name| name.to_str()?.strip_prefix(SEEN)?.parse().ok());
            if let Some(study) = study {
                let version = fs::read_to_string(&path).and_then(|text| parse_seen(&text));
                seen.insert(
                    study,
                    version.with_context(|| format!("cannot read {}; delete it", path.display()))?,
                );
            }
        }
        Ok(seen)
    }
}

impl StudySession {
    /// The study that the command is about, and a client that asks about it.
    pub async fn open(&self) -> Result<(Name, Client)> {
        let client = self.session.client()?;
        let study = match &self.study {
            Some(study) => study.clone(),
            None => obvious_study(&client.status().await?)?
                .context("no study that this kit belongs to has been started")?,
        };
        Ok((study.clone(), client.about(&study)))
    }

    pub async fn steer(&self, act: Steering) -> Result<()> {
        let (study, client) = self.open().await?;
        Ok(client.operate(&Operation::Steer { study, act }).await?)
    }
}

/// The study that is meant when none is named, given the status that a node returns in that case.
pub fn obvious_study(status: &Status) -> Result<Option<Name>> {
    let list = |studies: &[Name]| Vec::from_iter(studies.iter().map(Name::as_str)).join(", ");
    ensure!(
        status.unfinished.len() < 2,
        "the studies {} are all running; choose one with --study NAME, or see `wardround study list`",
        list(&status.unfinished)
    );
    ensure!(
        !status.finished || status.studies.len() < 2,
        "the studies {} have all finished; choose one with --study NAME",
        list(&status.studies)
    );
    Ok(status.study.clone())
}

/// For a command that shows a list, and not the status that says the same.
pub fn warn_if_stale(status: &Status) {
    if !status.in_touch {
        eprintln!(
            "warning: node {} is not in touch with a majority, so this may be out of date",
            status.node
        );
    }
}

/// The beginning of a file's name in the kit. The study's name follows.
const SEEN: &str = "seen-version-";

/// Several commands may use one kit at once. The number has a fixed width, so that one small write replaces it.
fn raise_seen(path: &Path, version: u64) -> io::Result<()> {
    let mut file = wardround_identity::open_in_kit(path, File::options().read(true).write(true))?;
    file.lock()?;
    let mut text = String::new();
    file.read_to_string(&mut text)?;
    if version > parse_seen(&text)? {
        file.write_all_at(format!("{version:020}\n").as_bytes(), 0)?;
        file.sync_all()?;
    }
    if let (true, Some(kit)) = (text.is_empty(), path.parent()) {
        File::open(kit)?.sync_all()?;
    }
    Ok(())
}

fn parse_seen(text: &str) -> io::Result<u64> {
    if text.is_empty() { Ok(0) } else { text.trim().parse().map_err(io::Error::other) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_version_seen_only_rises_however_commands_interleave() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let path = file.path();
        std::thread::scope(|scope| {
            for version in (0..20).rev() {
                scope.spawn(move || raise_seen(path, version).unwrap());
            }
        });
        assert_eq!(parse_seen(&fs::read_to_string(path).unwrap()).unwrap(), 19);
    }
}
