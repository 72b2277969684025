use futures::{FutureExt, StreamExt, stream};
use tempfile::TempDir;
use wardround_identity::{NodeAddress, Root, Terms};
use wardround_model::{DType, Model, Tensor};

use super::*;
use crate::peers::chunk_transfer;

pub fn files_of_a_lone_node() -> (Files, TempDir) {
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
    let fill = Fill::new(0..4 << 20, |bytes| {
        bytes.fill(7);
        Ok(())
    });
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

/// The chunks of a file of 20 that a node still lacks after a head start with this body, and a wait.
async fn lacking_after(body: impl Fn(&[u8]) -> Vec<io::Result<Bytes>>, wait_s: u64) -> Vec<usize> {
    let (files, _folder) = files_of_a_lone_node();
    let bytes = Vec::from_iter((0..5u32 << 18).flat_map(u32::to_le_bytes));
    let content = Content::of_spans(vec![bytes.clone().into()]).await.unwrap();
    let label = FileLabel::of_round(Digest::of(&bytes), Digest::of(b"a study"), 1);
    _ = files.take_head_start(label.hash, content.len(), stream::iter(body(&bytes)).boxed()).await;
    assert!(!files.has(label.hash));
    tokio::time::sleep(std::time::Duration::from_secs(wait_s)).await;

    let opening = stream::iter([Ok(chunk_transfer::opening(&content).await)]).boxed();
    let lacking = files.receive(label, opening).await.unwrap();
    assert!(files.receive(label, chunk_transfer::ship(&content, &lacking)).await.unwrap().is_empty());
    assert!(files.is_sound(label.hash).await);
    lacking.iter().collect()
}

#[tokio::test(start_paused = true)]
async fn a_transfer_keeps_only_the_right_chunks_of_a_head_start_that_ended_properly_and_not_long_ago() {
    let start = |bytes: &[u8]| Ok(Bytes::copy_from_slice(&bytes[..16 << 18]));
    assert_eq!(lacking_after(|bytes| vec![start(bytes)], 1).await, [16, 17, 18, 19]);
    let spoiled = |bytes: &[u8]| vec![start(&[&bytes[..3 << 18], &[0xff], &bytes[(3 << 18) + 1..]].concat())];
    assert_eq!(lacking_after(spoiled, 1).await, [3, 16, 17, 18, 19]);
    assert_eq!(lacking_after(|bytes| vec![start(bytes), Err(mismatch())], 1).await.len(), 20);
    assert_eq!(lacking_after(|bytes| vec![start(bytes)], 60).await.len(), 20);
}

#[tokio::test]
async fn versions_share_a_long_header_and_another_of_the_same_length_is_its_own() {
    let (files, _folder) = files_of_a_lone_node();
    let header_of = async |last: &str, value: u8| {
        let names = (0..2000).map(|index| format!("tensor {index}")).chain([last.into()]);
        let model = Model::from_tensors(names.map(|it| (Tensor::new(it, [1], DType::U8), [value]))).unwrap();
        files.write(Content::of_spans(vec![model.bytes().clone()]).await.unwrap()).await.unwrap();
        let (_, header) = files.model(Digest::of(model.bytes())).await.unwrap();
        assert_eq!(header.layout(), model.layout());
        header
    };
    let (first, other, second) = (header_of("x", 1).await, header_of("y", 1).await, header_of("x", 2).await);
    assert!(std::ptr::eq(first.layout().tensors(), second.layout().tensors()));
    assert_ne!(first.layout(), other.layout());
}
