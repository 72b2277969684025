//! A disk in memory, which forgets what was not synced when it loses power.
//!
//! Files share their pages with their copies, so a sync or a backup costs next to nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;
use rand::rngs::StdRng;
use wardround_disk::{Disk, OpenFile, Volume};
use wardround_identity::Digest;

#[derive(Debug, Default)]
pub struct MemoryDisk(Arc<Mutex<Contents>>);

#[derive(Clone, Debug, Default)]
struct Contents {
    folders: BTreeSet<PathBuf>,
    /// Each name's index in `files`.
    names: Cached<BTreeMap<PathBuf, usize>>,
    files: Vec<Cached<Pages>>,
    /// How many more changes succeed, if the disk is about to fail.
    changes_left: Option<u64>,
    has_failed: bool,
    /// How long its files may be in all, if that is limited.
    capacity: Option<u64>,
}

/// Something that the kernel caches: as programs see it, and as it would be after a power cut.
#[derive(Clone, Debug, Default)]
struct Cached<T> {
    current: T,
    durable: T,
}

/// A file's bytes. A page that is missing holds zeros.
#[derive(Clone, Debug, Default)]
struct Pages {
    len: u64,
    pages: BTreeMap<u64, Arc<[u8; PAGE_BYTES]>>,
}

#[derive(Debug)]
struct MemoryFile {
    disk: Arc<Mutex<Contents>>,
    index: usize,
}

const PAGE_BYTES: usize = 4096;
const ROOT: &str = "/data";
const FREE_BYTES: u64 = 1 << 40;

impl MemoryDisk {
    /// The handle for the program that runs on this disk.
    pub fn mount(&self) -> Disk {
        Disk::on(Arc::new(Self(self.0.clone())), ROOT)
    }

    /// Another disk with the same contents, which works. The program that has this one mounted cannot reach it.
    pub fn copy(&self) -> Self {
        Self(Arc::new(Mutex::new(Contents {
            changes_left: None,
            has_failed: false,
            ..self.0.lock().clone()
        })))
    }

    /// Like [`Self::copy`], without what was not synced.
    pub fn after_power_cut(&self) -> Self {
        self.after_losing(|file| file.durable.clone())
    }

    /// Like [`Self::after_power_cut`], but about half of the pages that were not synced reached the disk all the same.
    pub fn after_torn_writes(&self, rng: &mut StdRng) -> Self {
        self.after_losing(|Cached { current, durable }| {
            let mut torn = Pages { len: current.len.max(durable.len), ..durable.clone() };
            torn.pages.extend(current.pages.clone().into_iter().filter(|_| rng.random()));
            torn
        })
    }

    /// Lets this many more changes succeed, and fails all after them. With `None`, it takes that back.
    pub fn fail_after(&self, changes: Option<u64>) {
        self.0.lock().changes_left = changes;
    }

    /// Has something else take all but this many bytes. With `None`, the disk is roomy again.
    pub fn leave_free(&self, bytes: Option<u64>) {
        let mut contents = self.0.lock();
        contents.capacity = bytes.map(|bytes| contents.used_bytes() + bytes);
    }

    pub fn has_failed(&self) -> bool {
        self.0.lock().has_failed
    }

    /// Removes for good every file that has this in its name.
    pub fn lose_file(&self, id: impl ToString) {
        let (Cached { current, durable }, id) = (&mut self.0.lock().names, id.to_string());
        for names in [current, durable] {
            let labelled =
                |path: &PathBuf| Some(PathBuf::from(path.to_str()?.strip_suffix(&format!("-{id}"))?));
            let of_batch = Vec::from_iter(names.keys().filter_map(labelled));
            names.retain(|path, _| !path.to_string_lossy().contains(&id) && !of_batch.contains(path));
        }
    }

    /// What a power cut would leave of the file that has this digest in its name.
    pub fn durable_file(&self, id: &Digest) -> Option<Vec<u8>> {
        let (contents, id) = (self.0.lock(), id.to_string());
        let has_id = |path: &PathBuf| path.to_str().is_some_and(|path| path.contains(&id));
        let (_, &index) = contents.names.durable.iter().find(|(path, _)| has_id(path))?;
        Some(contents.files[index].durable.to_vec()).filter(|bytes| !bytes.is_empty())
    }

    /// Whether a power cut would leave this batch: its label, and every byte of the file that the label names.
    pub fn has_durable_batch(&self, id: &Digest) -> bool {
        let (contents, end) = (self.0.lock(), format!("-{id}"));
        let labelled = contents.names.durable.keys().filter_map(|path| path.to_str()?.strip_suffix(&end));
        let mut files = labelled
            .filter_map(|path| contents.names.durable.get(Path::new(path)))
            .map(|&it| &contents.files[it]);
        files.any(|file| file.durable.to_vec() == file.current.to_vec())
    }

    /// Unfinished writes are left out, because the code for the real file system removes those at each start.
    pub fn count_files_in(&self, folder: &str) -> usize {
        let folder = Path::new(ROOT).join(folder);
        let is_finished = |name: &Path| !name.to_string_lossy().starts_with('.');
        self.0
            .lock()
            .names
            .current
            .keys()
            .filter(|path| path.strip_prefix(&folder).is_ok_and(is_finished))
            .count()
    }

    /// The model with this hash, if it would outlast a power cut whole. This reads the chunk store's files by their
    /// documented layout, and shares no code with it.
    pub fn durable_model(&self, hash: &Digest) -> Option<Vec<u8>> {
        let contents = self.0.lock();
        let read = |name: String| {
            let index = contents.names.durable.get(&Path::new(ROOT).join("models").join(name))?;
            Some(contents.files[*index].durable.to_vec())
        };
        let mut file = read(hash.to_string())?;
        let trailer: [u8; 64] = *file.last_chunk()?;
        let [len, chunk_bytes] = [0, 1].map(|word| u64::from_le_bytes(trailer.as_chunks().0[word]) as usize);
        let origin = Digest::from(*trailer[16..].first_chunk::<32>()?);
        let origin = read(origin.to_string()).or_else(|| read(format!("{origin}.shared")));
        let (model, slots) = file.split_at_mut_checked(len).filter(|_| chunk_bytes > 0)?;
        for (number, chunk) in model.chunks_mut(chunk_bytes).enumerate() {
            match slots.get(33 * number)? {
                1 => {}
                2 => chunk.copy_from_slice(origin.as_ref()?.get(number * chunk_bytes..)?.get(..chunk.len())?),
                _ => return None,
            }
        }
        (Digest::of(model) == *hash).then(|| model.to_vec())
    }

    /// Whether this model's file names an origin, with which it shares chunks.
    pub fn shares_chunks(&self, hash: &Digest) -> bool {
        let origin = |file: Vec<u8>| Some(file.last_chunk::<48>()?[..32] != [0; 32]);
        self.durable_file(hash).and_then(origin) == Some(true)
    }

    fn after_losing(&self, mut what_is_left: impl FnMut(&Cached<Pages>) -> Pages) -> Self {
        let disk = self.copy();
        let mut contents = disk.0.lock();
        contents.names.current = contents.names.durable.clone();
        for file in &mut contents.files {
            let left = what_is_left(file);
            *file = Cached { current: left.clone(), durable: left };
        }
        drop(contents);
        disk
    }

    fn index_of(&self, path: &Path) -> io::Result<usize> {
        Ok(*self.0.lock().names.current.get(path).ok_or(ErrorKind::NotFound)?)
    }
}

impl Volume for MemoryDisk {
    fn open(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        Ok(Box::new(MemoryFile { disk: self.0.clone(), index: self.index_of(path)? }))
    }

    fn open_or_create(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        if self.index_of(path).is_err() {
            let Contents { names, files, .. } = &mut *to_change(&self.0)?;
            names.current.insert(path.into(), files.len());
            files.push(Cached::default());
        }
        self.open(path)
    }

    fn create_folder(&self, path: &Path) -> io::Result<()> {
        self.0.lock().folders.insert(path.into());
        Ok(())
    }

    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        let contents = self.0.lock();
        let paths = contents.folders.iter().chain(contents.names.current.keys());
        let inside = paths.filter(|path| path.parent() == Some(folder));
        Ok(inside.filter_map(|path| Some(path.file_name()?.to_str()?.into())).collect())
    }

    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        let index = self.index_of(path)?;
        Ok(self.0.lock().files[index].current.to_vec())
    }

    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        let names = &mut to_change(&self.0)?.names.current;
        let index = names.remove(from).ok_or(ErrorKind::NotFound)?;
        names.insert(to.into(), index);
        Ok(())
    }

    fn remove(&self, path: &Path) -> io::Result<()> {
        Ok(to_change(&self.0)?.names.current.remove(path).map(drop).ok_or(ErrorKind::NotFound)?)
    }

    fn sync_dir(&self, folder: &Path) -> io::Result<()> {
        let Cached { current, durable } = &mut to_change(&self.0)?.names;
        durable.retain(|path, _| path.parent() != Some(folder));
        durable.extend(current.clone().into_iter().filter(|(path, _)| path.parent() == Some(folder)));
        Ok(())
    }

    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        Ok(self.0.lock().free_bytes())
    }
}

impl OpenFile for MemoryFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let file = &self.disk.lock().files[self.index].current;
        if offset + buffer.len() as u64 > file.len && !buffer.is_empty() {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        file.read(offset, buffer);
        Ok(())
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.to_grow(offset + bytes.len() as u64)?.files[self.index].current.write(offset, bytes);
        Ok(())
    }

    fn size(&self) -> io::Result<u64> {
        Ok(self.disk.lock().files[self.index].current.len)
    }

    fn set_len(&self, len: u64) -> io::Result<()> {
        self.to_grow(len)?.files[self.index].current.set_len(len);
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        let file = &mut to_change(&self.disk)?.files[self.index];
        file.durable = file.current.clone();
        Ok(())
    }
}

impl Contents {
    fn used_bytes(&self) -> u64 {
        self.names.current.values().map(|&index| self.files[index].current.len).sum()
    }

    fn free_bytes(&self) -> u64 {
        self.capacity.map_or(FREE_BYTES, |capacity| capacity.saturating_sub(self.used_bytes()))
    }
}

impl MemoryFile {
    /// Like [`to_change`], unless the disk is too full for the file to have this length.
    fn to_grow(&self, len: u64) -> io::Result<MutexGuard<'_, Contents>> {
        let contents = to_change(&self.disk)?;
        let growth = len.saturating_sub(contents.files[self.index].current.len);
        if growth > contents.free_bytes() { Err(ErrorKind::StorageFull.into()) } else { Ok(contents) }
    }
}

impl Pages {
    fn to_vec(&self) -> Vec<u8> {
        let mut bytes = vec![0; self.len as usize];
        self.read(0, &mut bytes);
        bytes
    }

    fn read(&self, offset: u64, buffer: &mut [u8]) {
        for (page, in_page, in_buffer) in pieces(offset, buffer.len()) {
            match self.pages.get(&page) {
                Some(page) => buffer[in_buffer].copy_from_slice(&page[in_page]),
                None => buffer[in_buffer].fill(0),
            }
        }
    }

    fn write(&mut self, offset: u64, bytes: &[u8]) {
        for (page, in_page, in_bytes) in pieces(offset, bytes.len()) {
            let page = self.pages.entry(page).or_insert_with(|| Arc::new([0; PAGE_BYTES]));
            Arc::make_mut(page)[in_page].copy_from_slice(&bytes[in_bytes]);
        }
        self.len = self.len.max(offset + bytes.len() as u64);
    }

    fn set_len(&mut self, len: u64) {
        self.pages.split_off(&len.div_ceil(PAGE_BYTES as u64));
        if let Some(last) = self.pages.get_mut(&(len / PAGE_BYTES as u64)) {
            Arc::make_mut(last)[len as usize % PAGE_BYTES..].fill(0);
        }
        self.len = len;
    }
}

/// Locks a disk for one change, unless it has failed.
fn to_change(disk: &Mutex<Contents>) -> io::Result<MutexGuard<'_, Contents>> {
    let mut contents = disk.lock();
    contents.has_failed |= contents.changes_left == Some(0);
    if contents.has_failed {
        return Err(io::Error::other("the disk has failed"));
    }
    contents.changes_left = contents.changes_left.map(|left| left - 1);
    Ok(contents)
}

/// Cuts `len` bytes from `offset` on at the pages' edges. Gives each page's number, and the piece's range in that page
/// and among the bytes.
fn pieces(offset: u64, len: usize) -> impl Iterator<Item = (u64, Range<usize>, Range<usize>)> {
    let (start, end) = (offset as usize, offset as usize + len);
    (start / PAGE_BYTES..end.div_ceil(PAGE_BYTES)).map(move |page| {
        let edge = page * PAGE_BYTES;
        let (from, to) = (start.max(edge), end.min(edge + PAGE_BYTES));
        (page as u64, from - edge..to - edge, from - start..to - start)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_power_cut_keeps_only_synced_bytes_under_synced_names() -> io::Result<()> {
        let memory = MemoryDisk::default();
        let disk = memory.mount();
        disk.write_atomically("kept", &[1; 5000])?;
        let file = disk.open_file("kept")?;
        file.set_len(4000)?;
        file.write_at(4500, &[2])?;
        disk.create("unnamed")?.sync()?;
        assert_eq!(memory.copy().mount().read("kept")?, [&[1; 4000][..], &[0; 500], &[2]].concat());

        let after = memory.after_power_cut().mount();
        assert_eq!((after.list()?, after.read("kept")?), (vec!["kept".into()], vec![1; 5000]));
        Ok(())
    }
}
