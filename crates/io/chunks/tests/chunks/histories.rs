//! Long random histories with failed calls, abandoned drafts, restarts and power cuts, on one thread and on several.

use std::collections::BTreeSet;
use std::thread;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use wardround_chunks::{ChunkStore, Error};
use wardround_identity::Digest;

use crate::rig::*;
use crate::volatile::Volatile;

const VERSIONS: usize = 4;

fn versions() -> [Vec<u8>; VERSIONS] {
    std::array::from_fn(|number| version(number as u64, 3))
}

fn is_whole(store: &ChunkStore, hash: Digest, bytes: &[u8]) -> bool {
    let object = store.get(hash).ok().flatten();
    object.is_some_and(|object| whole(&object).is_ok_and(|found| found == bytes))
}

fn abandon(store: &ChunkStore, bytes: &[u8], base: &[u8]) -> Result<(), Error> {
    store.draft(&Digest::of(bytes).to_string(), chunking(bytes), Some(Digest::of(base)))?.fill_from(bytes)
}

/// The first promise that one history breaks, if any.
fn broken_promise(seed: u64) -> Option<String> {
    let (mut rng, mut disk) = (StdRng::seed_from_u64(seed), Volatile::new(!seed));
    let (versions, mut store, mut kept) = (versions(), disk.store().unwrap(), BTreeSet::new());
    let hashes = versions.each_ref().map(|bytes| Digest::of(bytes));
    for step in 0..60 {
        let number = rng.random_range(0..VERSIONS);
        let (bytes, base) = (&versions[number], &versions[rng.random_range(0..VERSIONS)]);
        disk.set_failure_rate([0.0, 0.03, 0.2][rng.random_range(0..3)]);
        match rng.random_range(0..12) {
            0..4 => kept.extend(save(&store, bytes, Some(base)).ok().map(|_| number)),
            4..7 => {
                kept.remove(&number);
                _ = store.remove(Digest::of(bytes));
            }
            7..9 => _ = abandon(&store, bytes, base),
            9 => _ = store.discard(&Digest::of(bytes).to_string()),
            10 => store = (0..).find_map(|_| disk.store().ok()).unwrap(),
            _ => {
                disk = disk.after_power_cut();
                store = disk.store().unwrap();
            }
        }
        disk.set_failure_rate(0.0);
        for (when, store) in
            [("now", &store), ("after a power cut", &disk.after_power_cut().store().unwrap())]
        {
            for (number, bytes) in versions.iter().enumerate() {
                if (kept.contains(&number) || store.has(hashes[number]))
                    && !is_whole(store, hashes[number], bytes)
                {
                    let what = if kept.contains(&number) { "confirmed" } else { "listed" };
                    return Some(format!("seed {seed}, step {step}: a {what} object is not whole {when}"));
                }
            }
        }
    }
    None
}

#[test]
fn every_confirmed_or_listed_object_is_whole_after_any_history() {
    // The last seed fails a read while a doubtful draft is written again.
    let broken = Vec::from_par_iter((0..2000).into_par_iter().chain([10_175]).filter_map(broken_promise));
    assert!(broken.is_empty(), "{broken:#?}");
}

/// Each thread owns one version, and stores it on top of those that the others are storing and removing.
#[test]
fn threads_that_store_and_remove_each_others_bases_lose_nothing() {
    let versions = &versions();
    for seed in 0..100 {
        let disk = &Volatile::new(seed);
        let store = &disk.store().unwrap();
        let play = |number: usize| {
            let (mut rng, bytes) = (StdRng::seed_from_u64(seed << 8 | number as u64), &versions[number]);
            for _ in 0..15 {
                save(store, bytes, Some(&versions[rng.random_range(0..VERSIONS)])).unwrap();
                assert_holds(store, bytes);
                assert_holds(&disk.after_power_cut().store().unwrap(), bytes);
                if rng.random() {
                    store.remove(Digest::of(bytes)).unwrap();
                }
            }
        };
        thread::scope(|scope| (0..VERSIONS).for_each(|number| _ = scope.spawn(move || play(number))));
    }
}

#[test]
fn a_draft_that_could_not_be_read_when_the_store_opened_still_keeps_its_origin() {
    let (folder, [base, bytes, ..]) = (Folder::new(), versions());
    save(&folder.open(), &base, None).unwrap();
    abandon(&folder.open(), &bytes, &base).unwrap();
    let file = folder.file_of(&bytes).with_extension("draft");
    let last_byte = file.metadata().unwrap().len() as usize - 1;
    flip(&file, last_byte);
    let store = folder.open();
    flip(&file, last_byte);
    let draft = store.draft(&Digest::of(&bytes).to_string(), chunking(&bytes), None).unwrap();
    store.remove(Digest::of(&base)).unwrap();
    draft.finish().unwrap();
    assert_holds(&store, &bytes);
}

#[test]
fn a_draft_that_comes_back_shares_nothing_with_an_origin_that_has_holes_now() {
    let (disk, [base, bytes, other, _]) = (Volatile::new(0), versions());
    let store = disk.store().unwrap();
    save(&store, &base, None).unwrap();
    save(&store, &other, None).unwrap();
    abandon(&store, &bytes, &base).unwrap();
    disk.set_failure_rate(1.0);
    assert!(store.discard(&Digest::of(&bytes).to_string()).is_err());
    disk.set_failure_rate(0.0);
    save(&store, &base, Some(&other)).unwrap();
    let store = disk.store().unwrap();
    save(&store, &bytes, None).unwrap();
    assert_holds(&store, &bytes);
}

#[test]
fn the_next_process_does_not_trust_cached_chunks_whose_sync_failed() {
    let (disk, bytes) = (Volatile::new(0), version(0, 3));
    let draft = disk.store().unwrap().draft("model", chunking(&bytes), None).unwrap();
    draft.fill_from(&bytes[..]).unwrap();
    disk.lose_unsynced_writes();
    drop(draft);
    disk.store().unwrap().draft("model", chunking(&bytes), None).unwrap().finish().unwrap();
    assert_holds(&disk.after_power_cut().store().unwrap(), &bytes);
}

#[test]
fn one_threads_sync_does_not_confirm_a_copy_that_got_its_name_afterwards() {
    let (disk, bytes) = (Volatile::new(0), version(0, 3));
    let store = disk.store().unwrap();
    let others = (disk.clone(), store.clone(), bytes.clone());
    disk.after_folder_sync(move || {
        let (disk, store, bytes) = others;
        store.remove(Digest::of(&bytes)).unwrap();
        let draft = store.draft("again", chunking(&bytes), None).unwrap();
        draft.fill_from(&bytes[..]).unwrap();
        disk.after_folder_sync(|| Err(std::io::Error::other("the disk failed")));
        assert!(draft.finish().is_err());
        Ok(())
    });
    save(&store, &bytes, None).unwrap();
    assert!(!store.has(Digest::of(&bytes)));
}

/// The copy that needs no origin has its name, but that is not synced. Meanwhile the origin is stored again with holes.
#[test]
fn a_power_cut_cannot_bring_back_an_object_whose_origin_has_holes_now() {
    let (disk, [base, bytes, other, _]) = (Volatile::new(0), versions());
    let store = disk.store().unwrap();
    save(&store, &base, None).unwrap();
    save(&store, &other, None).unwrap();
    save(&store, &bytes, Some(&base)).unwrap();
    disk.fail_folder_syncs();
    assert!(save(&store, &bytes, None).is_err());
    assert!(save(&store, &base, Some(&other)).is_err());
    for _ in 0..100 {
        assert_holds(&disk.after_power_cut().store().unwrap(), &bytes);
    }
}
