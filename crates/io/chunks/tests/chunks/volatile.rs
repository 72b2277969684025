//! A file system in memory that promises no more than POSIX does. Any call can fail, reads included. A failed sync forgets
//! the writes that it covered but goes on serving them, and a power cut keeps any subset of what was not synced.

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use wardround_chunks::{ChunkStore, Error};
use wardround_disk::{Disk, OpenFile, Volume};

#[derive(Clone)]
pub struct Volatile(Arc<Mutex<State>>);

type Hook = Box<dyn FnOnce() -> io::Result<()> + Send>;

struct State {
    rng: StdRng,
    failure_rate: f64,
    can_sync_folder: bool,
    after_folder_sync: Option<Hook>,
    files: Vec<Inode>,
    names: BTreeMap<PathBuf, usize>,
    synced_names: BTreeMap<PathBuf, usize>,
    /// Each unsynced change of a name: the file, its old name and its new one.
    moves: Vec<(usize, Option<PathBuf>, Option<PathBuf>)>,
}

#[derive(Debug, Default)]
struct Inode {
    cached: Vec<u8>,
    synced: Vec<u8>,
    writes: Vec<(usize, Vec<u8>)>,
}

#[derive(Debug)]
struct Handle(Volatile, usize);

impl Volatile {
    pub fn new(seed: u64) -> Self {
        let (files, names, synced_names, moves) = Default::default();
        let rng = StdRng::seed_from_u64(seed);
        Self(Arc::new(Mutex::new(State {
            rng,
            failure_rate: 0.0,
            can_sync_folder: true,
            after_folder_sync: None,
            files,
            names,
            synced_names,
            moves,
        })))
    }

    pub fn store(&self) -> Result<ChunkStore, Error> {
        ChunkStore::open(Disk::on(Arc::new(self.clone()), "/store"))
    }

    pub fn set_failure_rate(&self, rate: f64) {
        self.0.lock().failure_rate = rate;
    }

    pub fn fail_folder_syncs(&self) {
        self.0.lock().can_sync_folder = false;
    }

    /// Has `hook` run, as another thread might, just before the next sync of the folder returns its result.
    pub fn after_folder_sync(&self, hook: impl FnOnce() -> io::Result<()> + Send + 'static) {
        self.0.lock().after_folder_sync = Some(Box::new(hook));
    }

    /// Does to every file what a failed sync does, as if the process had died before it could act on the error.
    pub fn lose_unsynced_writes(&self) {
        self.0.lock().files.iter_mut().for_each(|file| file.writes.clear());
    }

    /// What a power cut at this moment might leave.
    pub fn after_power_cut(&self) -> Self {
        let State { rng, files, synced_names, moves, .. } = &mut *self.0.lock();
        let mut names = synced_names.clone();
        for (file, from, to) in &*moves {
            if rng.random() && from.as_ref().is_none_or(|from| names.get(from) == Some(file)) {
                names.retain(|name, _| Some(name) != from.as_ref());
                names.extend(to.clone().map(|to| (to, *file)));
            }
        }
        let after = Self::new(rng.random());
        let mut state = after.0.lock();
        for file in files {
            let mut bytes = file.synced.clone();
            file.writes.iter().filter(|_| rng.random()).for_each(|write| apply(&mut bytes, write));
            state.files.push(Inode { cached: bytes.clone(), synced: bytes, writes: Vec::new() });
        }
        (state.names, state.synced_names) = (names.clone(), names);
        drop(state);
        after
    }

    fn call(&self) -> io::Result<MutexGuard<'_, State>> {
        let mut state = self.0.lock();
        let rate = state.failure_rate;
        if state.rng.random_bool(rate) { Err(io::Error::other("the disk failed")) } else { Ok(state) }
    }

    fn change_name(&self, from: &Path, to: Option<&Path>) -> io::Result<()> {
        let mut state = self.call()?;
        let file = state.names.remove(from).ok_or(ErrorKind::NotFound)?;
        state.names.extend(to.map(|to| (to.into(), file)));
        state.moves.push((file, Some(from.into()), to.map(Path::to_owned)));
        Ok(())
    }
}

impl fmt::Debug for Volatile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Volatile")
    }
}

impl Volume for Volatile {
    fn open(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(Handle(self.clone(), *self.call()?.names.get(path).ok_or(ErrorKind::NotFound)?)))
    }

    fn open_or_create(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        let State { files, names, moves, .. } = &mut *self.call()?;
        let file = names.entry(path.into()).or_insert_with(|| {
            moves.push((files.len(), None, Some(path.into())));
            files.push(Inode::default());
            files.len() - 1
        });
        Ok(Box::new(Handle(self.clone(), *file)))
    }

    fn list(&self, _: &Path) -> io::Result<Vec<String>> {
        Ok(self.call()?.names.keys().map(|path| path.file_name().unwrap().display().to_string()).collect())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        self.change_name(from, Some(to))
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        self.change_name(path, None)
    }

    /// A real sync is slow, so other threads get a turn before and after it.
    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        std::thread::yield_now();
        let mut state = self.call()?;
        if !state.can_sync_folder {
            return Err(io::Error::other("the disk failed"));
        }
        state.synced_names = state.names.clone();
        state.moves.clear();
        let hook = state.after_folder_sync.take();
        drop(state);
        std::thread::yield_now();
        hook.map_or(Ok(()), |hook| hook())
    }

    fn create_folder(&self, _: &Path) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn read(&self, _: &Path) -> io::Result<Vec<u8>> {
        Err(ErrorKind::Unsupported.into())
    }

    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        Err(ErrorKind::Unsupported.into())
    }
}

impl OpenFile for Handle {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let (state, range) = (self.0.call()?, offset as usize..offset as usize + buffer.len());
        buffer.copy_from_slice(state.files[self.1].cached.get(range).ok_or(ErrorKind::UnexpectedEof)?);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (mut state, write) = (self.0.call()?, (offset as usize, bytes.to_vec()));
        apply(&mut state.files[self.1].cached, &write);
        state.files[self.1].writes.push(write);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.0.call()?.files[self.1].cached.len() as u64)
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        assert_eq!(len, 0, "the store only empties files");
        self.0.call()?.files[self.1] = Inode::default();
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let result = self.0.call().map(drop);
        let Inode { synced, writes, .. } = &mut self.0.0.lock().files[self.1];
        writes.drain(..).filter(|_| result.is_ok()).for_each(|write| apply(synced, &write));
        result
    }
}

fn apply(file: &mut Vec<u8>, (offset, bytes): &(usize, Vec<u8>)) {
    file.resize(file.len().max(offset + bytes.len()), 0);
    file[*offset..][..bytes.len()].copy_from_slice(bytes);
}
