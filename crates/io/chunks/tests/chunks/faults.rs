use std::collections::BTreeSet;
use std::fs;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use wardround_chunks::ChunkStore;
use wardround_faulty_disk as faulty;
use wardround_identity::Digest;

use crate::rig::*;

/// Saves and removes a few versions at random, on top of each other. `kept` follows what the store has confirmed.
/// It returns whether every call succeeded.
fn play(store: &ChunkStore, seed: u64, kept: &mut BTreeSet<u64>) -> bool {
    let (mut rng, mut all_succeeded) = (StdRng::seed_from_u64(seed), true);
    for _ in 0..8 {
        let (number, base) = (rng.random_range(0..3), version(rng.random_range(0..3), 3));
        if rng.random_bool(0.65) {
            let is_saved = save(store, &version(number, 3), Some(&base)).is_ok();
            kept.extend(is_saved.then_some(number));
            all_succeeded &= is_saved;
        } else {
            kept.remove(&number);
            all_succeeded &= store.remove(Digest::of(&version(number, 3))).is_ok();
        }
        assert_intact(store, kept);
    }
    all_succeeded
}

fn assert_intact(store: &ChunkStore, kept: &BTreeSet<u64>) {
    for (number, bytes) in (0..3).map(|number| (number, version(number, 3))) {
        if kept.contains(&number) || store.has(Digest::of(&bytes)) {
            assert_holds(store, &bytes);
        }
    }
}

#[test]
fn nothing_confirmed_is_lost_and_nothing_partial_shows_whichever_call_fails_before_a_power_cut() {
    (0..4).into_par_iter().flat_map(|seed| [(seed, false), (seed, true)]).for_each(|(seed, is_fatal)| {
        for call in 0.. {
            let (folder, mut kept) = (Folder::new(), BTreeSet::new());
            let failing = call..if is_fatal { usize::MAX } else { call + 1 };
            let Ok(Ok(store)) = faulty::open_failing(folder.path(), failing).map(ChunkStore::open) else {
                continue;
            };
            let is_past_the_last_call = play(&store, seed, &mut kept);
            drop(store);
            faulty::lose_power(folder.path()).unwrap();

            let store = folder.open();
            assert_intact(&store, &kept);
            assert!(play(&store, seed + call as u64, &mut kept));
            store.drafts().iter().for_each(|name| store.discard(name).unwrap());
            store.objects().into_iter().for_each(|hash| store.remove(hash).unwrap());
            assert_eq!(folder.files(), [""; 0].map(std::path::PathBuf::from));
            if is_past_the_last_call {
                break;
            }
        }
    });
}

#[test]
fn a_file_that_is_changed_or_cut_anywhere_gives_an_error_until_the_object_is_stored_again() {
    let (folder, bytes) = (Folder::new(), version(0, 2));
    save(&folder.open(), &bytes, None).unwrap();
    let file = fs::read(folder.file_of(&bytes)).unwrap();
    for at in (0..bytes.len()).step_by(997).chain(bytes.len()..file.len()) {
        for is_cut in [false, true] {
            if is_cut {
                fs::write(folder.file_of(&bytes), &file[..at]).unwrap()
            } else {
                flip(&folder.file_of(&bytes), at)
            }
            let store = folder.open();
            assert!(
                store.get(Digest::of(&bytes)).and_then(|object| whole(&object.unwrap())).is_err(),
                "{at}"
            );
            save(&store, &bytes, Some(&bytes)).unwrap();
            assert_holds(&store, &bytes);
        }
    }
}

#[test]
fn a_transfer_that_meets_a_full_disk_goes_on_once_there_is_room() {
    let (folder, old, new) = (Folder::new(), random(1, CHUNK), random(2, 3 * CHUNK));
    let store = ChunkStore::open(faulty::open(folder.path()).unwrap()).unwrap();
    save(&store, &old, None).unwrap();
    let draft = store.draft("model", chunking(&new), None).unwrap();
    draft.put(0, chunk(&new, 0)).unwrap();
    faulty::set_full(folder.path(), true).unwrap();
    assert!(draft.fill_from(&new[..]).is_err());
    assert_eq!(draft.missing(), [1, 2]);
    assert_holds(&store, &old);
    faulty::set_full(folder.path(), false).unwrap();
    draft.fill_from(&new[..]).unwrap();
    assert_eq!(draft.finish().unwrap().hash(), Digest::of(&new));
}
