//! A disk on which one block can be neither read nor changed, until it is written whole.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use wardround_disk::{Device, OpenFile, Plain, Volume};

use super::*;

const BAD: std::ops::Range<u64> = 4096..8192;

#[derive(Debug)]
struct BadVolume(PathBuf, Arc<AtomicBool>);

#[derive(Debug)]
struct BadFile(fs::File, Arc<AtomicBool>);

impl Volume for BadVolume {
    fn open(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        self.open_or_create(path)
    }
    fn open_or_create(&self, path: &Path) -> io::Result<Box<dyn OpenFile>> {
        let is_bad = if path == self.0 { self.1.clone() } else { Arc::default() };
        Ok(Box::new(BadFile(Plain.open_or_create(path)?, is_bad)))
    }
    fn create_folder(&self, path: &Path) -> io::Result<()> {
        fs::create_dir_all(path)
    }
    fn list(&self, folder: &Path) -> io::Result<Vec<String>> {
        Disk::look_at(folder).list()
    }
    fn read(&self, path: &Path) -> io::Result<Vec<u8>> {
        fs::read(path)
    }
    fn rename(&self, from: &Path, to: &Path) -> io::Result<()> {
        fs::rename(from, to)
    }
    fn remove(&self, path: &Path) -> io::Result<()> {
        fs::remove_file(path)
    }
    fn sync_dir(&self, _: &Path) -> io::Result<()> {
        Ok(())
    }
    fn free_bytes(&self, _: &Path) -> io::Result<u64> {
        Ok(u64::MAX)
    }
}

impl BadFile {
    fn touch(&self, offset: u64, len: usize) -> io::Result<()> {
        let is_hit = self.1.load(Relaxed) && offset < BAD.end && offset + len as u64 > BAD.start;
        if is_hit { Err(io::Error::other("input/output error")) } else { Ok(()) }
    }
}

impl OpenFile for BadFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.touch(offset, buffer.len()).and_then(|()| self.0.read_exact_at(buffer, offset))
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if offset <= BAD.start && offset + bytes.len() as u64 >= BAD.end {
            self.1.store(false, Relaxed);
        }
        self.touch(offset, bytes.len()).and_then(|()| self.0.write_all_at(bytes, offset))
    }
    fn size(&self) -> io::Result<u64> {
        Ok(self.0.metadata()?.len())
    }
    fn set_len(&self, len: u64) -> io::Result<()> {
        self.0.set_len(len)
    }
    fn sync(&self) -> io::Result<()> {
        Ok(())
    }
}

#[test]
fn an_unreadable_block_is_mended_at_a_start_and_while_the_node_runs() {
    for (file, is_running) in FILES.into_iter().flat_map(|file| [(file, false), (file, true)]) {
        let mut node = Node::with(&log(400));
        let (whole, is_bad) = (node.files(), Arc::new(AtomicBool::new(!is_running)));
        node.disk = Disk::on(Arc::new(BadVolume(node.path(file), is_bad.clone())), node.folder.path());
        node.restart();
        is_bad.store(true, Relaxed);
        if is_running {
            let damage = node.store.find_damage().unwrap().unwrap();
            node.store.repair(&damage, &text(&log(400)[damage.seq() as usize..])).unwrap();
        } else {
            node.catch_up(400);
        }
        assert!(!is_bad.load(Relaxed) && node.files() == whole, "{file}");
    }
}
