use futures::{FutureExt, StreamExt};
use tempfile::TempDir;
use wardround_identity::{NodeAddress, Root, Terms};

use super::*;

fn files_of_a_lone_node() -> (Files, TempDir) {
    let alone = NodeAddress { id: 1, url: "https://node-1".into(), voter: true };
    let kit = Root::generate(vec![alone]).node_kit(1, &Terms::default());
    let folder = tempfile::tempdir().unwrap();
    let (disk, peers) = (Disk::open(folder.path()).unwrap(), Peers::new(&kit, 1, Arc::default()));
    let no_archive = Box::new(|_| async { None }.boxed());
    let files = Files::open(disk, peers, Box::new(|_| None), no_archive, Budget::default()).unwrap();
    (files, folder)
}

/// A peer that asks for a missing file holds its turn for a moment, as a write does.
#[tokio::test]
async fn a_missing_file_does_not_count_as_restored_while_it_is_being_examined() {
    let (files, _folder) = files_of_a_lone_node();
    let hash = Digest::of(b"a model");
    let wanted = BTreeSet::from([hash]);

    let turn = files.turn(hash, Work::Disk).await;
    let (has_all, ()) = tokio::join!(files.restore_all(&wanted), async { drop(turn) });
    assert!(!has_all);

    let turn = files.turn(hash, Work::Disk).await;
    let end_a_write = async {
        files.0.index.lock().on_disk.insert(hash);
        drop(turn);
    };
    let (has_all, ()) = tokio::join!(files.restore_all(&wanted), end_a_write);
    assert!(has_all, "a file that is being written needs no peer");
}

#[tokio::test]
async fn a_reader_that_stands_still_keeps_no_removed_file_open() {
    let (files, _folder) = files_of_a_lone_node();
    let content = Content::of_spans(vec![vec![7; 4 << 20].into()]).await.unwrap();
    let hash = Digest::of(&vec![7; 4 << 20]);
    files.write(content).await.unwrap();
    let mut pieces = files.stream(hash, 0).await.unwrap();
    for _ in 0..2 {
        pieces.next().await.unwrap().unwrap();
    }
    let open_file = Arc::downgrade(&files.object(hash).await.unwrap());
    files.remove(hash).await.unwrap();
    assert!(open_file.upgrade().is_none() && !files.takes_room(hash));
}

#[tokio::test]
async fn a_reader_that_stands_still_keeps_no_old_step_and_is_then_broken_off() {
    let (files, _folder) = files_of_a_lone_node();
    let round = RoundId { study: Digest::of(b"a study"), number: 1 };
    let fill = Fill { range: 0..4 << 20, bytes: Box::new(|| Ok(vec![7; 4 << 20])) };
    let hash = files.make_step(round, vec![fill]).await.unwrap();
    let (_, mut pieces) = files.stream_step(hash, 0).await.unwrap();
    pieces.next().await.unwrap().unwrap();
    let Some(Content::InMemory(_, chunks)) = files.step(hash) else { panic!("the step fits the budget") };
    files.0.index.lock().steps.clear();
    assert_eq!(Arc::strong_count(&chunks), 1);
    assert!(pieces.next().await.unwrap().is_err());
}

/// All studies share one cache, so a busy study pushes the chunks of a slow one out.
#[tokio::test]
async fn a_reader_whose_chunks_were_pushed_out_gets_the_rest_from_the_disk() {
    let (files, _folder) = files_of_a_lone_node();
    let bytes = Vec::from_iter((0..1u32 << 20).flat_map(u32::to_le_bytes));
    let hash = Digest::of(&bytes);
    files.write(Content::of_spans(vec![bytes.clone().into()]).await.unwrap()).await.unwrap();
    let chunks = files.stream(hash, 0).await.unwrap().count().await;
    let cached = || (0..chunks).filter(|&chunk| files.0.cache.lock().get((hash, chunk)).is_some()).count();
    assert!(chunks > 1 && cached() == chunks);

    let mut pieces = files.stream(hash, 5).await.unwrap();
    let mut read = pieces.next().await.unwrap().unwrap().to_vec();
    for version in 0..1_000u32 {
        files.0.cache.lock().insert((Digest::of(&version.to_le_bytes()), 1), vec![7; 100].into());
    }
    assert_eq!(cached(), 0);
    while let Some(piece) = pieces.next().await {
        read.extend(piece.unwrap());
    }
    assert!(read == bytes[5..] && files.has(hash));
    assert_eq!(cached(), chunks - 1, "the study's next reader finds them in the cache again");
}
