use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use wardround_chunks::{Chunking, Error, Manifest};
use wardround_identity::Digest;

use crate::rig::*;

#[test]
fn an_object_of_any_length_has_its_plain_hash_and_any_range_of_it_reads_back() {
    let (folder, rng) = (Folder::new(), &mut StdRng::seed_from_u64(1));
    let store = folder.open();
    for len in (0..10).flat_map(|chunks| [0, 1, 1024, CHUNK - 1].map(|more| chunks * CHUNK + more)) {
        let bytes = random(len as u64, len);
        let object = save(&store, &bytes, None).unwrap();
        assert_eq!(object.hash(), Digest::of(&bytes));
        for _ in 0..20 {
            let start = rng.random_range(0..=len);
            let end = rng.random_range(start..=len + 9);
            let pieces = Vec::from_iter(object.pieces(start as u64..end as u64).map(Result::unwrap));
            assert!(pieces.concat() == bytes[start..end.min(len)]);
        }
    }
}

#[test]
fn chunks_may_come_twice_in_any_order_and_from_many_threads() {
    let (folder, bytes) = (Folder::new(), random(1, 100 * CHUNK));
    let draft = folder.open().draft("sum", chunking(&bytes), None).unwrap();
    (0..200)
        .into_par_iter()
        .map(|turn| turn * 37 % 100)
        .for_each(|at| draft.put(at, chunk(&bytes, at)).unwrap());
    assert!(whole(&draft.finish().unwrap()).unwrap() == bytes);
}

#[test]
fn a_sender_cannot_get_a_wrong_manifest_or_chunk_taken() {
    let (here, there, bytes) = (Folder::new(), Folder::new(), random(1, 5 * CHUNK));
    let manifest = save(&here.open(), &bytes, None).unwrap().manifest().clone();
    let parse = |list: &[u8]| Manifest::parse(Digest::of(&bytes), chunking(&bytes), list);
    for at in 0..manifest.as_bytes().len() {
        let mut list = manifest.as_bytes().to_vec();
        list[at] ^= 1;
        assert!(parse(&list).is_err() && parse(&manifest.as_bytes()[..at]).is_err());
    }
    let mut draft = there.open().draft("model", chunking(&bytes), None).unwrap();
    draft.expect(&parse(manifest.as_bytes()).unwrap()).unwrap();
    for (at, wrong) in [(0, chunk(&bytes, 1)), (0, &bytes[..9]), (5, &[]), (usize::MAX, chunk(&bytes, 0))] {
        assert!(matches!(draft.put(at, wrong), Err(Error::WrongChunk(_))));
    }
    assert!(matches!(draft.finish(), Err(Error::Missing(0))));
}

#[test]
fn a_transfer_goes_on_after_a_restart_with_the_chunks_that_are_still_good() {
    let (folder, bytes) = (Folder::new(), random(1, 6 * CHUNK));
    let draft = folder.open().draft("upload", chunking(&bytes), None).unwrap();
    (0..4).for_each(|at| draft.put(at, chunk(&bytes, at)).unwrap());
    drop(draft);
    flip(&folder.path().join("upload.draft"), CHUNK + 5);
    let draft = folder.open().draft("upload", chunking(&bytes), None).unwrap();
    assert_eq!(draft.missing(), [1, 4, 5]);
    assert!(draft.chunk(2).unwrap() == chunk(&bytes, 2) && draft.chunk(1).is_err());
    assert!(draft.put(2, chunk(&bytes, 3)).is_err(), "two uploads were mixed");
    draft.missing().into_iter().for_each(|at| draft.put(at, chunk(&bytes, at)).unwrap());
    assert_eq!(draft.finish().unwrap().hash(), Digest::of(&bytes));
}

#[test]
fn a_manifest_that_comes_last_drops_just_the_wrong_chunks() {
    let (here, there) = (Folder::new(), Folder::new());
    let signed = save(&here.open(), &version(1, 4), None).unwrap();
    let mut draft = there.open().draft("upload", signed.chunking(), None).unwrap();
    draft.fill_from(&version(2, 4)[..]).unwrap();
    draft.expect(signed.manifest()).unwrap();
    assert_eq!(draft.missing(), [0]);
}

#[test]
fn a_draft_has_one_writer_and_leaves_nothing_once_discarded() {
    let (folder, chunking) = (Folder::new(), Chunking::new(9).unwrap());
    let store = folder.open();
    let draft = store.draft("upload", chunking, None).unwrap();
    assert!(matches!(store.draft("upload", chunking, None), Err(Error::Busy(_))));
    assert!(matches!(store.discard("upload"), Err(Error::Busy(_))));
    drop(draft);
    assert_eq!(store.drafts(), ["upload"]);
    store.discard("upload").unwrap();
    assert!(store.draft("../outside", chunking, None).is_err());
    assert!(folder.files().is_empty());
}

#[test]
fn an_object_beyond_the_limit_is_refused_before_any_memory_is_taken() {
    assert!(Chunking::new(256 << 30).is_ok());
    assert!(matches!(Chunking::new(u64::MAX), Err(Error::TooLarge { .. })));
}
