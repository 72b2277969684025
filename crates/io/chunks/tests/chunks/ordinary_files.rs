//! The files of old releases, and those that an operator puts back.

use std::fs;
use std::os::unix::fs::MetadataExt;

use wardround_chunks::{ChunkStore, Chunking, Error, Object, Salvage};
use wardround_disk::Disk;
use wardround_faulty_disk as faulty;
use wardround_identity::Digest;

use crate::rig::*;

const CHUNKS: usize = 4;

fn old_folder(versions: &[Vec<u8>]) -> Folder {
    let folder = Folder::new();
    fs::create_dir(folder.path()).unwrap();
    versions.iter().for_each(|bytes| fs::write(folder.file_of(bytes), bytes).unwrap());
    folder
}

fn adopt(store: &ChunkStore, hash: Digest) -> Result<Object, Error> {
    store.adopt(hash, |len| Ok(Chunking::with_chunks_of(CHUNK as u64, len).unwrap()))
}

fn adopt_all(store: &ChunkStore) -> Result<(), Error> {
    let mut unread = store.objects().into_iter().filter(|hash| store.get(*hash).is_err());
    unread.try_for_each(|hash| adopt(store, hash).map(drop))
}

fn used_chunks(folder: &Folder) -> u64 {
    folder.files().iter().map(|file| 512 * file.metadata().unwrap().blocks()).sum::<u64>() / CHUNK as u64
}

#[test]
fn old_versions_come_to_share_their_frozen_base_and_never_take_more_room() {
    let versions = Vec::from_iter((0..5).map(|number| version(number, 200)));
    let folder = old_folder(&versions);
    let store = folder.open();
    for hash in store.objects() {
        adopt(&store, hash).unwrap();
        assert!(used_chunks(&folder) < 1010);
    }
    assert!(used_chunks(&folder) < 250);
    drop(store);
    versions.iter().for_each(|bytes| assert_holds(&folder.open(), bytes));
}

#[test]
fn a_cut_at_any_write_leaves_each_version_in_one_form_or_the_other() {
    let versions = Vec::from_iter((0..3).map(|number| version(number, CHUNKS)));
    for (call, loses_power) in (0..).flat_map(|call| [(call, false), (call, true)]) {
        let folder = old_folder(&versions);
        let store = ChunkStore::open(faulty::open_failing(folder.path(), call..usize::MAX).unwrap());
        let has_finished = store.and_then(|store| adopt_all(&store)).is_ok();
        if loses_power {
            faulty::lose_power(folder.path()).unwrap();
        }
        let store = ChunkStore::open(faulty::open(folder.path()).unwrap()).unwrap();
        adopt_all(&store).unwrap();
        drop(store);
        faulty::lose_power(folder.path()).unwrap();
        versions.iter().for_each(|bytes| assert_holds(&folder.open(), bytes));
        assert_eq!(folder.files().len(), versions.len(), "call {call}");
        if has_finished && loses_power {
            return assert!(call > 30);
        }
    }
}

#[test]
fn a_damaged_file_is_left_as_it_is_and_keeps_no_other_on_the_disk() {
    let versions = Vec::from_iter((0..3).map(|number| version(number, CHUNKS)));
    let folder = old_folder(&versions);
    flip(&folder.file_of(&versions[0]), 9);
    let damaged = fs::read(folder.file_of(&versions[0])).unwrap();
    assert!(matches!(adopt(&folder.open(), Digest::of(&versions[0])), Err(Error::WrongHash)));
    versions[1..].iter().for_each(|bytes| _ = adopt(&folder.open(), Digest::of(bytes)).unwrap());
    versions[1..].iter().for_each(|bytes| folder.open().remove(Digest::of(bytes)).unwrap());
    assert_eq!(folder.files(), [folder.file_of(&versions[0])]);
    assert!(fs::read(folder.file_of(&versions[0])).unwrap() == damaged);
}

#[test]
fn an_origin_that_is_put_back_as_an_ordinary_file_serves_its_successors_before_and_after() {
    let (folder, first, second) = (Folder::new(), version(0, CHUNKS), version(1, CHUNKS));
    save(&folder.open(), &first, None).unwrap();
    save(&folder.open(), &second, Some(&first)).unwrap();
    fs::write(folder.file_of(&first), &first).unwrap();
    let store = folder.open();
    assert_holds(&store, &second);
    adopt(&store, Digest::of(&first)).unwrap();
    assert_holds(&store, &first);
    assert_holds(&store, &second);
}

#[test]
fn an_object_can_be_read_beside_its_running_store_after_its_origin_was_removed() {
    let (folder, first, second) = (Folder::new(), version(0, CHUNKS), version(1, CHUNKS));
    let store = folder.open();
    save(&store, &first, None).unwrap();
    save(&store, &second, Some(&first)).unwrap();
    store.remove(Digest::of(&first)).unwrap();
    let object = Object::look_at(&Disk::look_at(folder.path()), Digest::of(&second)).unwrap();
    assert!(whole(&object).unwrap() == second);
    let found = Salvage::find(&Disk::look_at(folder.path()), Digest::of(&second), |len| {
        Ok(Chunking::with_chunks_of(CHUNK as u64, len).unwrap())
    });
    assert!(found.unwrap().chunk(1).unwrap() == chunk(&second, 1));
}

#[test]
fn damage_to_any_byte_after_an_objects_own_is_worked_out_again() {
    let (first, second) = (version(0, CHUNKS), version(1, CHUNKS));
    for damaged in [&first, &second] {
        for offset in damaged.len()..damaged.len() + 33 * CHUNKS + 64 {
            let folder = Folder::new();
            save(&folder.open(), &first, None).unwrap();
            save(&folder.open(), &second, Some(&first)).unwrap();
            flip(&folder.file_of(damaged), offset);
            let store = folder.open();
            adopt(&store, Digest::of(damaged)).unwrap_or_else(|error| panic!("byte {offset}: {error}"));
            assert_holds(&store, &first);
            assert_holds(&store, &second);
        }
    }
}
