use std::io::Read;
use std::os::unix::fs::MetadataExt;

use wardround_chunks::ChunkStore;
use wardround_identity::Digest;

use crate::rig::*;

#[test]
fn a_frozen_base_is_stored_once_and_goes_with_the_last_version() {
    let (folder, versions) = (Folder::new(), Vec::from_iter((0..5).map(|number| version(number, 200))));
    let store = folder.open();
    save(&store, &versions[0], None).unwrap();
    for pair in versions.windows(2) {
        save(&store, &pair[1], Some(&pair[0])).unwrap();
    }
    let used: u64 = folder.files().iter().map(|file| 512 * file.metadata().unwrap().blocks()).sum();
    assert!(used < 250 * CHUNK as u64, "{used}");
    drop(store);
    for (number, removed) in versions.iter().enumerate() {
        let store = folder.open();
        versions[number..].iter().for_each(|kept| assert_holds(&store, kept));
        store.remove(Digest::of(removed)).unwrap();
        assert!(store.get(Digest::of(removed)).unwrap().is_none());
    }
    assert!(folder.files().is_empty());
}

#[test]
fn a_receiver_that_has_the_base_fetches_only_what_changed_or_has_rotted() {
    let (here, there, base) = (Folder::new(), Folder::new(), version(0, 9));
    let (wanted, store) = (save(&here.open(), &version(1, 9), None).unwrap(), there.open());
    save(&store, &base, None).unwrap();
    flip(&there.file_of(&base), 4 * CHUNK);
    let mut draft = store.draft("model", wanted.chunking(), Some(Digest::of(&base))).unwrap();
    draft.expect(wanted.manifest()).unwrap();
    assert_eq!(draft.missing(), [0, 4]);
    // The draft alone keeps the base's chunks now.
    store.remove(Digest::of(&base)).unwrap();
    draft.missing().into_iter().for_each(|at| draft.put(at, &wanted.chunk(at).unwrap()).unwrap());
    draft.finish().unwrap();
    assert_holds(&store, &version(1, 9));
}

#[test]
fn storing_an_origin_again_on_top_of_its_own_successor_loses_neither() {
    for is_removed_first in [false, true] {
        let (folder, first, second) = (Folder::new(), version(0, 4), version(1, 4));
        let store = folder.open();
        save(&store, &first, None).unwrap();
        save(&store, &second, Some(&first)).unwrap();
        if is_removed_first {
            store.remove(Digest::of(&first)).unwrap();
        }
        save(&store, &first, Some(&second)).unwrap();
        assert_holds(&store, &first);
        assert_holds(&store, &second);
        assert_eq!(folder.files().len(), 2);
    }
}

#[test]
fn repairing_a_shared_chunk_repairs_every_version() {
    let (folder, first) = (Folder::new(), version(0, 4));
    let store = folder.open();
    save(&store, &first, None).unwrap();
    let second = save(&store, &version(1, 4), Some(&first)).unwrap();
    flip(&folder.file_of(&first), 2 * CHUNK);
    assert!(second.damaged_chunks().eq([2]));
    assert!(second.repair(2, chunk(&first, 1)).is_err());
    second.repair(2, chunk(&first, 2)).unwrap();
    assert_holds(&store, &first);
    assert_holds(&store, &version(1, 4));
}

#[test]
fn no_origin_is_deleted_while_an_object_does_not_say_which_it_needs() {
    let (folder, first, second) = (Folder::new(), version(0, 4), version(1, 4));
    save(&folder.open(), &first, None).unwrap();
    save(&folder.open(), &second, Some(&first)).unwrap();
    let last_byte = folder.file_of(&second).metadata().unwrap().len() as usize - 1;
    flip(&folder.file_of(&second), last_byte);
    folder.open().remove(Digest::of(&first)).unwrap();
    flip(&folder.file_of(&second), last_byte);
    assert_holds(&folder.open(), &second);
}

/// A model whose parts are made from these seeds, with so many chunks each.
fn model(parts: &[(u64, usize)]) -> Vec<u8> {
    parts.iter().flat_map(|&(seed, chunks)| random(seed, chunks * CHUNK)).collect()
}

fn import(store: &ChunkStore, bytes: &[u8]) {
    let read_at = |offset: u64, buffer: &mut [u8]| (&bytes[offset as usize..]).read_exact(buffer);
    store.import(Digest::of(bytes), chunking(bytes), read_at).unwrap();
}

fn used_chunks(folder: &Folder) -> u64 {
    folder.files().iter().map(|file| 512 * file.metadata().unwrap().blocks()).sum::<u64>() / CHUNK as u64
}

#[test]
fn a_version_that_equals_its_origin_is_not_written_again() {
    for is_removed_first in [false, true] {
        let (folder, first, second) = (Folder::new(), version(0, 9), version(1, 9));
        let store = folder.open();
        save(&store, &first, None).unwrap();
        save(&store, &second, Some(&first)).unwrap();
        let inode = || folder.file_of(&first).metadata().unwrap().ino();
        let before = inode();
        flip(&folder.file_of(&first), 4 * CHUNK);
        if is_removed_first {
            store.remove(Digest::of(&first)).unwrap();
        }
        assert!(whole(&save(&store, &first, Some(&second)).unwrap()).unwrap() == first);
        assert_eq!((inode(), folder.files().len()), (before, 2));
        drop(store);
        [first, second].iter().for_each(|bytes| assert_holds(&folder.open(), bytes));
    }
}

#[test]
fn the_versions_of_many_studies_of_one_length_share_their_bases_in_any_order() {
    let folder = Folder::new();
    for number in 0..4 {
        let store = folder.open();
        (0..6).for_each(|study| import(&store, &model(&[(study, 99), (100 * study + number + 10, 1)])));
    }
    assert!(used_chunks(&folder) < 6 * 120, "{}", used_chunks(&folder));
}

#[test]
fn the_versions_of_a_study_that_freezes_more_than_an_earlier_one_come_to_share_all_of_it() {
    let (earlier, later) =
        (model(&[(1, 20), (2, 80)]), |number: u64| model(&[(1, 20), (3, 79), (10 + number, 1)]));
    let (made, fetched) = (Folder::new(), Folder::new());
    let store = made.open();
    save(&store, &earlier, None).unwrap();
    save(&store, &later(0), Some(&earlier)).unwrap();
    assert!(store.hides_chunks(Digest::of(&later(0)), 99 * CHUNK as u64));
    store.make_origin(Digest::of(&later(0))).unwrap();
    for number in 1..6 {
        save(&store, &later(number), Some(&later(number - 1))).unwrap();
        assert!(!store.hides_chunks(Digest::of(&later(number)), 99 * CHUNK as u64));
    }
    assert!(used_chunks(&made) < 230, "{}", used_chunks(&made));

    let store = fetched.open();
    import(&store, &earlier);
    (0..6).for_each(|number| import(&store, &later(number)));
    assert!(used_chunks(&fetched) < 310, "{}", used_chunks(&fetched));
}

#[test]
fn a_run_of_chunks_writes_only_those_that_are_neither_shared_nor_there_already() {
    let (folder, base) = (Folder::new(), random(0, 40 * CHUNK - 7));
    let mut next = base.clone();
    [1, 2, 3, 4, 9, 38, 39].into_iter().for_each(|changed| next[changed * CHUNK] ^= 1);
    let store = folder.open();
    save(&store, &base, None).unwrap();
    let begin = || store.draft("next", chunking(&next), Some(Digest::of(&base))).unwrap();
    let draft = begin();
    draft.put(2, chunk(&next, 2)).unwrap();
    draft.put_run(2, &base[2 * CHUNK..4 * CHUNK]).unwrap_err();
    drop(draft);
    let draft = begin();
    draft.put_run(9, &next[9 * CHUNK..]).unwrap();
    draft.put_run(39, &[0; 2 * CHUNK]).unwrap_err();
    drop(draft);
    let draft = begin();
    assert_eq!(draft.missing(), [0, 1, 3, 4, 5, 6, 7, 8]);
    draft.put_run(0, &next[..9 * CHUNK]).unwrap();
    draft.finish().unwrap();
    assert_holds(&store, &next);
    assert!(512 * folder.file_of(&next).metadata().unwrap().blocks() < 12 * CHUNK as u64);
}
