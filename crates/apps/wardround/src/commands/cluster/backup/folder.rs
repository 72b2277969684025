//! A backup's folder, whose ledger is replaced only by a later one that lacks no more versions.
//!
//! Several runs may fill one folder at once, so that one which hangs holds up no other. Only the step that replaces the
//! ledger is taken in turn.

use std::collections::BTreeSet;
use std::fmt;
use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::fs::OFlags;
use tempfile::{Builder, NamedTempFile};
use tokio::time::{Instant, sleep};
use wardround_coordinator::backup::{AUDIT, LEDGER, MODELS, OPTIMIZER_STATE, Snapshot};
use wardround_identity::{Digest, give_to_owner_of};
use wardround_program::files::NewFile;

/// Every run holds a shared lock on this file.
const RUNNING: &str = ".running";
/// The run that replaces the ledger holds the lock on this file.
const REPLACING: &str = ".replacing";
/// The models that the folder had when it was first followed, one name on each line. Following never removes these.
const BEFORE_FOLLOWING: &str = ".before-following";
/// How long a run waits for its turn to replace the ledger. Its holder only syncs and renames a few files.
const LONGEST_WAIT: Duration = Duration::from_secs(120);

pub struct Folder {
    path: PathBuf,
    /// The hash of the ledger that was there when this run began.
    first_ledger: Option<Digest>,
    _running: File,
}

/// The folder's backup is one that the cluster does not go on from.
#[derive(Debug)]
pub struct OtherHistory(PathBuf);

/// All of a new backup but its models, in files that have yet to take their names.
pub struct Draft {
    pub snapshot: Snapshot,
    pub optimizer_states: Vec<NewFile>,
    pub audit: NamedTempFile,
}

/// The backup that the folder holds, compared with a draft.
enum Held {
    Nothing,
    /// An earlier one. Its ledger is `None` if it is damaged, or of an earlier format.
    Earlier(Option<Snapshot>),
    /// That of a run which began after this one, and has ended.
    Later(Snapshot),
}

impl Folder {
    pub fn open(path: &Path) -> Result<Self> {
        ensure!(
            !(path.join("log").is_dir() && path.join("audit").is_dir()),
            "{} is a node's data folder; back up into a folder of its own",
            path.display()
        );
        let open = || {
            create_models_folder(path)?;
            let running = lock_file(path, RUNNING)?;
            if running.try_lock().is_ok() {
                remove_unfinished_files(path)?;
            }
            running.lock_shared()?;
            let first_ledger = read_ledger(path)?.map(|bytes| Digest::of_large(&bytes));
            io::Result::Ok(Self { path: path.into(), first_ledger, _running: running })
        };
        open().with_context(|| format!("cannot use {} for a backup", path.display()))
    }

    /// An earlier backup may be the last to hold a version that the root's rule has deleted, and somebody may rely on that.
    pub fn begin_following(&self) -> Result<()> {
        let list = self.path.join(BEFORE_FOLLOWING);
        if list.try_exists()? {
            return Ok(());
        }
        let mut file = self.new_file(&list)?;
        for entry in fs::read_dir(self.path.join(MODELS))? {
            file.append(format!("{}\n", entry?.file_name().display()).as_bytes())?;
        }
        file.finish()
    }

    pub fn model(&self, hash: Digest) -> PathBuf {
        self.path.join(MODELS).join(hash.to_string())
    }

    pub fn optimizer_state(&self, hash: Digest) -> PathBuf {
        self.path.join(format!("{OPTIMIZER_STATE}{hash}"))
    }

    /// What root writes goes to the folder's owner, whose own backups and restores must go on working.
    pub fn new_file(&self, path: &Path) -> Result<NewFile> {
        let file = NewFile::create(path)?;
        // A link could lead anywhere, and only what is inside the folder is its owner's.
        if !path.is_symlink() && !self.path.join(MODELS).is_symlink() {
            give_to_owner_of(&self.path, file.as_file())?;
        }
        Ok(file)
    }

    pub fn new_audit(&self) -> io::Result<NamedTempFile> {
        let file = Builder::new().prefix(NewFile::UNFINISHED).tempfile_in(&self.path)?;
        give_to_owner_of(&self.path, file.as_file()).map(|()| file)
    }

    /// How many audit lines the folder's ledger names, if it can be read.
    pub fn audit_lines(&self) -> u64 {
        let held = read_ledger(&self.path).ok().flatten().and_then(|bytes| Snapshot::from_bytes(&bytes).ok());
        held.map_or(0, |held| held.audit_lines())
    }

    /// Copies up to this many lines of the folder's audit log, as far as they can be read. Returns their number.
    pub fn copy_audit(&self, lines: u64, to: &mut impl Write) -> io::Result<u64> {
        let Ok(file) = File::open(self.path.join(AUDIT)) else { return Ok(0) };
        let mut readable = BufReader::new(file).split(b'\n').map_while(Result::ok).take(lines as usize);
        readable.try_fold(0, |count, line| {
            to.write_all(&line).and_then(|()| to.write_all(b"\n")).map(|()| count + 1)
        })
    }

    /// Fails if the folder holds another history than the draft's.
    pub fn check(&self, draft: &Draft) -> Result<()> {
        self.held(draft).map(drop)
    }

    /// Makes the draft the folder's backup, and returns the snapshot that the folder then has. `lacking` are the draft's
    /// files that could not be fetched.
    pub async fn replace(
        &self,
        draft: Draft,
        lacking: &BTreeSet<Digest>,
        follows_deletions: bool,
    ) -> Result<Snapshot> {
        let turn = lock_file(&self.path, REPLACING)?;
        ensure!(
            wait_for(|| turn.try_lock()).await?,
            "a restore from {} runs, or another backup into it hangs; end it, and back up again",
            self.path.display()
        );
        // A run that follows the cluster may have removed a model since this one found it.
        let listed = draft.snapshot.versions().into_values().flatten().map(|version| version.hash);
        let lacking = &(lacking | &listed.filter(|&hash| !self.model(hash).exists()).collect());
        let is_no_worse = match self.held(&draft)? {
            Held::Later(snapshot) => return Ok(snapshot),
            Held::Nothing => true,
            Held::Earlier(None) => lacking.is_empty(),
            Held::Earlier(Some(earlier)) => draft.snapshot.lacks_no_more_than(&earlier, lacking),
        };
        ensure!(
            is_no_worse,
            "{} of the files could not be fetched, so the earlier backup in {} stays as it is. Back up again. If \
             the cluster has lost them for good, back up into a new folder",
            lacking.len(),
            self.path.display()
        );
        let Draft { snapshot, optimizer_states, audit } = draft;
        optimizer_states.into_iter().try_for_each(NewFile::finish)?;
        audit.persist(self.path.join(AUDIT))?;
        // The ledger comes last, since it makes the folder a backup. An earlier, killed run may have left names unsynced.
        File::open(self.path.join(MODELS))?.sync_all()?;
        File::open(&self.path)?.sync_all()?;
        let mut ledger = self.new_file(&self.path.join(LEDGER))?;
        ledger.append(&snapshot.to_bytes())?;
        ledger.finish()?;
        self.remove_other_optimizer_states(&snapshot)?;
        if follows_deletions {
            self.remove_deleted_models(&snapshot)?;
        }
        Ok(snapshot)
    }

    fn held(&self, draft: &Draft) -> Result<Held> {
        let (ledger, audit) = (read_ledger(&self.path)?, self.path.join(AUDIT));
        let has_changed = ledger.as_deref().map(Digest::of_large) != self.first_ledger;
        let held = match ledger.as_deref().and_then(|bytes| Snapshot::from_bytes(bytes).ok()) {
            Some(held) if held.audit_lines() <= draft.snapshot.audit_lines() => {
                held.is_continued_by(draft.audit.path())?.then(|| Held::Earlier(Some(held)))
            }
            Some(held) => (has_changed && draft.snapshot.is_continued_by(&audit)?).then(|| Held::Later(held)),
            // Without a ledger that can be read, the audit log is all that says which models were saved.
            None if audit.try_exists()? => begins_with(draft.audit.path(), &audit)?
                .then(|| if ledger.is_some() { Held::Earlier(None) } else { Held::Nothing }),
            None => ledger.is_none().then_some(Held::Nothing),
        };
        held.ok_or_else(|| OtherHistory(self.path.clone()).into())
    }

    fn remove_deleted_models(&self, snapshot: &Snapshot) -> Result<()> {
        let list = self.path.join(BEFORE_FOLLOWING);
        let earlier = fs::read_to_string(&list).with_context(|| {
            format!("cannot read {}; remove it, and start this command again", list.display())
        })?;
        let deleted = &snapshot.deleted_files() - &earlier.lines().filter_map(|it| it.parse().ok()).collect();
        Ok(remove_files(&self.path.join(MODELS), |name| name.parse().is_ok_and(|it| deleted.contains(&it)))?)
    }

    fn remove_other_optimizer_states(&self, snapshot: &Snapshot) -> io::Result<()> {
        let states = snapshot.optimizer_states();
        remove_files(&self.path, |name| {
            let state = name.strip_prefix(OPTIMIZER_STATE).and_then(|hash| hash.parse().ok());
            state.is_some_and(|hash| !states.contains(&hash))
        })
    }
}

impl fmt::Display for OtherHistory {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "{} holds a backup that this cluster does not go on from, so it is left as it is. If the cluster has lost its \
             data, restore that backup. Otherwise back up into another folder",
            self.0.display()
        )
    }
}

impl std::error::Error for OtherHistory {}

/// Keeps every run from replacing the backup in this folder while the result is held, as far as the folder can be locked.
pub async fn keep_still(folder: &Path) -> Option<File> {
    let file = File::open(folder.join(REPLACING)).ok()?;
    wait_for(|| file.try_lock_shared()).await.ok()?.then_some(file)
}

/// Whether the lock could be had within [`LONGEST_WAIT`].
async fn wait_for(try_lock: impl Fn() -> Result<(), TryLockError>) -> io::Result<bool> {
    let deadline = Instant::now() + LONGEST_WAIT;
    loop {
        match try_lock() {
            Ok(()) => return Ok(true),
            Err(TryLockError::Error(error)) => return Err(error),
            Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(LONGEST_WAIT / 1000).await,
            Err(TryLockError::WouldBlock) => return Ok(false),
        }
    }
}

fn create_models_folder(folder: &Path) -> io::Result<()> {
    let models = folder.join(MODELS);
    let is_new = !models.try_exists()?;
    wardround_disk::create_folder(&models)?;
    if is_new {
        let flags = (OFlags::DIRECTORY | OFlags::NOFOLLOW).bits() as i32;
        give_to_owner_of(folder, &File::options().read(true).custom_flags(flags).open(models)?)?;
    }
    Ok(())
}

fn lock_file(folder: &Path, name: &str) -> io::Result<File> {
    let path = folder.join(name);
    match File::create_new(&path) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        created => return created.and_then(|file| give_to_owner_of(folder, &file).map(|()| file)),
    }
    // Only NFS needs a file to be writable for a lock, so another user's serves elsewhere.
    File::options().read(true).write(true).open(&path).or_else(|_| File::open(&path))
}

fn read_ledger(folder: &Path) -> io::Result<Option<Vec<u8>>> {
    match fs::read(folder.join(LEDGER)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        read => read.map(Some),
    }
}

/// Removes what runs have left that were killed. Call it only while no other is running.
fn remove_unfinished_files(folder: &Path) -> io::Result<()> {
    let is_unfinished = |name: &str| name.starts_with(NewFile::UNFINISHED);
    remove_files(folder, is_unfinished)?;
    remove_files(&folder.join(MODELS), is_unfinished)
}

fn remove_files(folder: &Path, is_unwanted: impl Fn(&str) -> bool) -> io::Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        if is_unwanted(&entry.file_name().to_string_lossy()) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Whether the file `new` begins with all the lines of the file `earlier`.
fn begins_with(new: &Path, earlier: &Path) -> io::Result<bool> {
    let mut new = BufReader::new(File::open(new)?).split(b'\n');
    for line in BufReader::new(File::open(earlier)?).split(b'\n') {
        if new.next().transpose()? != Some(line?) {
            return Ok(false);
        }
    }
    Ok(true)
}
