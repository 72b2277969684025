use std::fs;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use wardround_chunks::{ChunkStore, Chunking, Error, Object};
use wardround_disk::Disk;
use wardround_identity::Digest;

/// One block of a file system, so that a shared chunk is a whole hole.
pub const CHUNK: usize = 4096;

pub struct Folder(TempDir);

impl Folder {
    pub fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    pub fn path(&self) -> PathBuf {
        self.0.path().join("store")
    }

    pub fn open(&self) -> ChunkStore {
        ChunkStore::open(Disk::open(self.path()).unwrap()).unwrap()
    }

    pub fn file_of(&self, bytes: &[u8]) -> PathBuf {
        self.path().join(Digest::of(bytes).to_string())
    }

    pub fn files(&self) -> Vec<PathBuf> {
        let files = fs::read_dir(self.path()).unwrap().map(Result::unwrap);
        files
            .filter(|file| !file.file_name().to_str().unwrap().starts_with('.'))
            .map(|file| file.path())
            .collect()
    }
}

pub fn random(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    StdRng::seed_from_u64(seed).fill_bytes(&mut bytes);
    bytes
}

/// A model of which only the first chunk is trained.
pub fn version(number: u64, chunks: usize) -> Vec<u8> {
    [random(1000 + number, CHUNK), random(0, (chunks - 1) * CHUNK - 7)].concat()
}

pub fn chunking(bytes: &[u8]) -> Chunking {
    Chunking::with_chunks_of(CHUNK as u64, bytes.len() as u64).unwrap()
}

pub fn chunk(bytes: &[u8], index: usize) -> &[u8] {
    bytes.chunks(CHUNK).nth(index).unwrap()
}

pub fn save(store: &ChunkStore, bytes: &[u8], base: Option<&[u8]>) -> Result<Object, Error> {
    let draft = store.draft(&Digest::of(bytes).to_string(), chunking(bytes), base.map(Digest::of))?;
    draft.fill_from(bytes)?;
    draft.finish()
}

pub fn whole(object: &Object) -> Result<Vec<u8>, Error> {
    Ok(object.pieces(0..u64::MAX).collect::<Result<Vec<_>, _>>()?.concat())
}

#[track_caller]
pub fn assert_holds(store: &ChunkStore, bytes: &[u8]) {
    assert!(whole(&store.get(Digest::of(bytes)).unwrap().expect("it is gone")).unwrap() == bytes);
}

pub fn flip(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 3;
    fs::write(path, bytes).unwrap();
}
