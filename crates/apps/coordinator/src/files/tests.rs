use futures::FutureExt;
use wardround_identity::{NodeAddress, Root, Terms};

use super::*;

/// A peer that asks for a missing file holds its turn for a moment, as a write does.
#[tokio::test]
async fn a_missing_file_does_not_count_as_restored_while_it_is_being_examined() {
    let alone = NodeAddress { id: 1, url: "https://node-1".into(), voter: true };
    let kit = Root::generate(vec![alone]).node_kit(1, &Terms::default());
    let folder = tempfile::tempdir().unwrap();
    let (disk, peers) = (Disk::open(folder.path()).unwrap(), Peers::new(&kit, 1, Arc::default()));
    let no_archive = Box::new(|_| async { None }.boxed());
    let files = Files::open(disk, peers, Box::new(|_| None), no_archive, Budget::default()).unwrap();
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
