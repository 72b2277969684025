//! Times the store beside a plain file, and beside a synced file for each chunk.
//!
//! `cargo run --release -p wardround-chunks --example rates -- MEGABYTES`

use std::error::Error;
use std::time::Instant;

use rayon::prelude::*;
use wardround_chunks::{ChunkStore, Chunking};
use wardround_disk::Disk;

type Outcome<T> = Result<T, Box<dyn Error + Send + Sync>>;

fn main() -> Outcome<()> {
    let megabytes: f64 = std::env::args().nth(1).ok_or("give the object's size in MB")?.parse()?;
    let (folder, chunking) = (tempfile::tempdir()?, Chunking::new((megabytes * 1e6) as u64)?);
    let disk = Disk::open(folder.path())?;
    let (store, loose) = (ChunkStore::open(disk.sub("store")?)?, disk.sub("loose")?);
    let pool: Vec<u8> = rand::random_iter().take(2 * chunking.chunk_bytes() as usize).collect();
    // Each version changes one chunk in fifty.
    let bytes = |version: usize, chunk: usize| {
        &pool[chunk % 1000 + if chunk.is_multiple_of(50) { version } else { 0 }..][..chunking.len_of(chunk)]
    };
    let chunks = || (0..chunking.chunks()).par_bridge();

    time("a plain file, with no hash", || {
        let file = disk.create("plain")?;
        chunks().try_for_each(|chunk| file.write_at(chunking.bytes_of(chunk).start, bytes(0, chunk)))?;
        Ok(file.sync().and_then(|()| disk.sync_dir())?)
    })?;
    time("a file for each chunk, with no hash", || {
        chunks().try_for_each(|chunk| {
            let file = loose.create(&chunk.to_string())?;
            file.write_at(0, bytes(0, chunk)).and_then(|()| file.sync())
        })?;
        Ok(loose.sync_dir()?)
    })?;
    let mut base = None;
    for version in 0..2 {
        let draft = time(&format!("version {version}: its chunks"), || {
            let draft = store.draft("version", chunking, base)?;
            chunks().try_for_each(|chunk| draft.put(chunk, bytes(version, chunk)))?;
            Ok(draft)
        })?;
        let object = time("  from the last chunk until durable", || Ok(draft.finish()?))?;
        time("  a checked read", || Ok(chunks().try_for_each(|chunk| object.chunk(chunk).map(drop))?))?;
        base = Some(object.hash());
    }
    Ok(())
}

fn time<T>(what: &str, work: impl FnOnce() -> Outcome<T>) -> Outcome<T> {
    let began = Instant::now();
    let result = work()?;
    println!("{what:<40} {:9.1} ms", began.elapsed().as_secs_f64() * 1e3);
    Ok(result)
}
