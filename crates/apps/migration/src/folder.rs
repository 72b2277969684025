//! One node's data folder, on its way from an old format to format 8, on which a node can start.
//!
//! | The folder has | Which means |
//! |---|---|
//! | the mark of an old format | The old release can run on it. |
//! | also the mark of the *hold* | No release starts on it. All of the old data are intact, and the hold can be cancelled. |
//! | also the file `migration` | It has the seed. The old log and model files may be gone, so the only way is forward. |
//! | the mark of format 8, and no hold | This release can run on it. The file stays, for nodes that are migrated later. |

use std::collections::BTreeSet;
use std::io;

use anyhow::{Context, Result, bail, ensure};
use serde::Deserialize;
use wardround_audit::{AuditStore, Rewound};
use wardround_coordinator::seed::{MIGRATING, convert_models, replace_log};
use wardround_disk::Disk;
use wardround_identity::{Digest, Kit, Role, codec};
use wardround_legacy::protocol::release::FORMATS;
use wardround_protocol::release::formats;

use crate::old_log;
use crate::replay::Log;
use crate::report::{Content, Report};
use crate::seed::Seed;

/// The folder of a stopped node, with that node's kit.
pub struct Folder {
    node: u64,
    kit: Kit,
    disk: Disk,
    progress: Box<dyn Fn(u64, u64) + Send + Sync>,
}

/// The folder's last report, which has the seed in place of the log.
const RESULT: &str = wardround_coordinator::seed::MIGRATION;

impl Folder {
    pub fn new(kit: Kit, disk: Disk) -> Result<Self> {
        let Role::Node { id } = kit.role() else {
            bail!(
                "this kit's role is {}; give the kit of the node that ran on {}",
                kit.role(),
                disk.path().display()
            )
        };
        ensure!(
            kit.nodes.iter().any(|node| node.id == id),
            "the kit's cluster.toml does not list node {id}; add it"
        );
        Ok(Self { node: id, kit, disk, progress: Box::new(|_, _| {}) })
    }

    /// `progress` is told how many of all the folder's model files have been converted.
    pub fn with_progress(self, progress: impl Fn(u64, u64) + Send + Sync + 'static) -> Self {
        Self { progress: Box::new(progress), ..self }
    }

    pub fn node(&self) -> u64 {
        self.node
    }

    pub fn kit(&self) -> &Kit {
        &self.kit
    }

    /// Whether this release can run on the folder as it is.
    pub fn is_current(&self) -> io::Result<bool> {
        Ok(self.formats()?.last().is_some_and(|&format| formats().contains(format)))
    }

    /// Makes the last step of an earlier run durable, in case that run ended just before doing so.
    pub fn sync(&self) -> io::Result<()> {
        self.disk.sync_dir()
    }

    pub(crate) fn has_old_data(&self) -> io::Result<bool> {
        Ok(!self.has(RESULT)? && !self.is_current()?)
    }

    pub(crate) fn is_held(&self) -> io::Result<bool> {
        self.has(&hold())
    }

    /// It names as lost both these replicas and those that an earlier run was told of.
    pub(crate) fn report(&self, lost: &BTreeSet<u64>) -> Result<Report> {
        self.read(lost).with_context(|| format!("cannot migrate {}", self.disk.path().display()))
    }

    /// Keeps every release from starting on the folder, and remembers the lost replicas. The hold is the mark of a format
    /// that no release reads, since the old ones heed nothing else.
    pub(crate) fn hold(&self, lost: &BTreeSet<u64>) -> Result<()> {
        if !self.is_current()? {
            self.disk.write_atomically(&hold(), &serde_json::to_vec(lost)?)?;
        }
        Ok(())
    }

    /// Gives a held folder the seed in place of its log, given its own report. It can be repeated from any point.
    pub(crate) async fn plant(&self, mut report: Report, seed: &Seed) -> Result<()> {
        if self.is_current()? {
            return Ok(self.sync()?);
        }
        report.content = Content::Seed(seed.clone());
        self.disk.write_atomically(RESULT, &report.into_file(&self.kit))?;

        let audit = AuditStore::open(self.disk.sub("audit")?)?;
        // A node that lacks earlier lines fetches them all from its peers when it starts.
        if audit.rewind(&seed.audit.start)? == Rewound::Complete {
            audit.append(&seed.audit.lines)?;
            audit.sync()?;
            audit.review_set_aside()?;
            self.disk.sub("audit")?.sync_dir()?;
        }
        replace_log(&self.kit, &self.disk, &seed.snapshot, &seed.summary.replicas, &seed.learners).await?;
        convert_models(&self.disk, &self.progress)?;
        self.disk.write_atomically(&mark(formats().oldest), &[])?;
        FORMATS.into_iter().try_for_each(|old| self.disk.remove(&mark(old)))?;
        Ok(self.release()?)
    }

    /// Ends the hold.
    pub(crate) fn release(&self) -> io::Result<()> {
        self.disk.remove(&hold())?;
        self.disk.sync_dir()
    }

    fn read(&self, lost: &BTreeSet<u64>) -> Result<Report> {
        if self.has(RESULT)? {
            return Report::from_file(&self.disk.read(RESULT)?, &self.kit.root)
                .with_context(|| format!("cannot use its file `{RESULT}`"));
        }
        let mut lost = lost.clone();
        if self.is_held()? {
            lost.append(&mut serde_json::from_slice(&self.disk.read(&hold())?)?);
        }
        let content = match self.formats()?.into_iter().rfind(|&format| format != MIGRATING) {
            Some(format) if FORMATS.contains(&format) => self.read_log()?,
            Some(format) if formats().contains(format) => {
                bail!("this release has begun new data in it; leave it out, or empty it")
            }
            Some(format) => bail!("it is in format {format}, which this release cannot convert"),
            None => {
                let is_ours = |name: &String| ["audit", "log", "models", &hold()].contains(&name.as_str());
                ensure!(self.disk.list()?.iter().all(is_ours), "it is not a node's data folder");
                Content::NoLog("its folder is empty".into())
            }
        };
        let audit = AuditStore::open(self.disk.sub("audit")?)?;
        let (cluster, lines) = (self.old_cluster_id(&audit)?, audit.len());
        Ok(Report {
            node: self.node,
            milestone: self.milestone_in(cluster.as_deref()),
            cluster,
            lost,
            content,
            audit: (lines, audit.root_at(lines)?),
            files: self.disk.sub("models")?.list()?.iter().filter_map(|name| name.parse().ok()).collect(),
        })
    }

    fn read_log(&self) -> Result<Content> {
        Ok(match old_log::read(&self.disk.path().join("log")) {
            Err(old_log::Error::Damaged(_)) => Content::NoLog("its log is damaged".into()),
            Err(error) => return Err(error.into()),
            Ok(old_log::OldLog { doubt: Some(doubt), .. }) => Content::NoLog(doubt.to_string()),
            Ok(log) => Content::Log(Log::of(log).context("its log names no replica")?),
        })
    }

    /// The id in the folder's mark. Release 0.2.0 made none, so 0.3.0 derived one from the first audit line and the
    /// lines of each restore.
    fn old_cluster_id(&self, audit: &AuditStore) -> Result<Option<String>> {
        let alliance = format!("{:.16}-", Digest::of(&codec::encode(&self.kit.root)).to_string());
        let names = [self.disk.list()?, self.disk.sub("log")?.list()?].concat();
        let mut ids = BTreeSet::from_iter(names.iter().filter_map(|name| name.strip_prefix("cluster-")));
        ids.remove("undecided");
        ensure!(ids.len() <= 1, "it holds the data of two clusters");
        ensure!(
            ids.iter().all(|id| id.starts_with(&alliance)),
            "it belongs to another alliance than the kit"
        );
        if !ids.is_empty() || audit.is_empty() {
            return Ok(ids.pop_first().map(String::from));
        }
        let (mut origin, mut seq) = (Vec::new(), 0);
        while seq < audit.len() {
            for line in String::from_utf8(audit.lines(seq, u64::MAX, 1 << 20)?)?.lines() {
                let restores = [r#""kind":"cluster_restored""#, r#""kind":"restored_cluster_formed""#];
                if seq == 0 || restores.iter().any(|kind| line.contains(kind)) {
                    origin.extend(line.bytes());
                }
                seq += 1;
            }
        }
        Ok(Some(format!("{alliance}{:.24}", Digest::of(&origin).to_string())))
    }

    /// The index of the entry at which, by the kit's note, this cluster last got more than three replicas.
    fn milestone_in(&self, cluster: Option<&str>) -> Option<u64> {
        #[derive(Deserialize)]
        struct Milestone {
            cluster: String,
            index: u64,
        }
        let milestone: Milestone = serde_json::from_str(&self.kit.milestone().ok()??).ok()?;
        (Some(&*milestone.cluster) == cluster).then_some(milestone.index / old_log::MAX_COMMANDS_PER_ENTRY)
    }

    fn formats(&self) -> io::Result<BTreeSet<u32>> {
        Ok(self.disk.list()?.iter().filter_map(|name| name.strip_prefix("format-")?.parse().ok()).collect())
    }

    fn has(&self, name: &str) -> io::Result<bool> {
        Ok(self.disk.list()?.iter().any(|found| found == name))
    }
}

fn mark(format: u32) -> String {
    format!("format-{format}")
}

fn hold() -> String {
    mark(MIGRATING)
}
