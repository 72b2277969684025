//! The lasting parts of snapshots, in files of their own.

use std::fs;

use super::*;

const LASTING_BYTES: usize = 200_000;

#[tokio::test]
async fn a_purge_does_not_write_the_lasting_part_of_the_snapshot_again() {
    let root = tempfile::tempdir().unwrap();
    let disk = Disk::open(root.path()).unwrap();
    let (mut store, writer) = open(disk.clone(), 3).await.unwrap();
    purge(&store, 1, 7).await.unwrap();
    let before = disk.written_bytes();
    purge(&store, 2, 7).await.unwrap();
    assert!(disk.written_bytes() - before < LASTING_BYTES as u64 / 4);
    let flushed = contents(&mut store).await;
    drop(disk);
    close(writer, root.path()).await;
    assert_eq!(reopened(root.path()).await, flushed);
}

#[tokio::test]
async fn a_purge_erases_the_shelf_that_it_replaces() {
    let root = tempfile::tempdir().unwrap();
    let (store, _writer) = open(Disk::open(root.path()).unwrap(), 3).await.unwrap();
    purge(&store, 1, 7).await.unwrap();
    let old = shelf_files(root.path());
    purge(&store, 2, 8).await.unwrap();
    assert_eq!((old.len(), shelf_files(root.path()).len()), (2, 2));
    assert!(old.iter().all(|file| !file.exists()));
}

#[tokio::test]
async fn a_power_cut_at_any_call_leaves_the_old_snapshot_or_the_new() {
    for call in 0.. {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("node");
        let mut allowed = vec![with_a_shelf(&path).await];
        let mut is_done = false;
        if let Ok((mut store, writer)) = open(faulty::open_failing(&path, call..usize::MAX).unwrap(), 3).await
        {
            is_done = purge(&store, 2, 8).await.is_ok();
            allowed.retain(|_| !is_done);
            allowed.push(contents(&mut store).await);
            close(writer, &path).await;
        }
        faulty::lose_power(&path).unwrap();
        assert!(allowed.contains(&reopened(&path).await) && !remove_damaged(&path), "call {call}");
        if is_done {
            return assert!(call > 20, "there were only {call} calls");
        }
    }
}

#[tokio::test]
async fn two_damaged_files_of_a_shelf_make_up_for_each_other_and_are_repaired() {
    let root = tempfile::tempdir().unwrap();
    let flushed = with_a_shelf(root.path()).await;
    let files = shelf_files(root.path());
    let healthy = fs::read(&files[0]).unwrap();
    flip(&files[0], 100);
    flip(&files[1], 100_000);
    assert_eq!(reopened(root.path()).await, flushed);
    fs::remove_file(&files[0]).unwrap();
    assert_eq!(reopened(root.path()).await, flushed);
    assert!(files.iter().all(|file| fs::read(file).unwrap() == healthy));
}

#[tokio::test]
async fn a_log_whose_shelf_is_lost_is_damaged_and_is_mended_from_a_peers() {
    let roots = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let flushed = with_a_shelf(roots[0].path()).await;
    with_a_shelf(roots[1].path()).await;
    shelf_files(roots[0].path()).iter().for_each(|file| flip(file, 100));
    assert!(matches!(open(Disk::open(&roots[0]).unwrap(), 1).await, Err(Error::Damaged(_))));
    let disks = roots.each_ref().map(|root| Disk::open(root).unwrap());
    assert_eq!(mend_logs(&disks, |_| Ok(None)).unwrap(), [Mending::Mended, Mending::NotNeeded]);
    drop(disks);
    assert_eq!(reopened(roots[0].path()).await, flushed);
}

/// Purges up to `index`, with a snapshot that has two lasting ranges.
async fn purge(store: &LogStore, index: u64, lasting: u8) -> io::Result<()> {
    let (last, half) = (LogId::new_term_index(1, index), LASTING_BYTES / 2);
    let meta = SnapshotMeta { last_log_id: Some(last), ..Default::default() };
    let counting = Vec::from_iter((0..half).map(|at| (at % 251) as u8));
    let parts = [vec![index as u8; 10], vec![lasting; half], vec![index as u8; 20], counting, vec![9; 30]];
    let ranges = vec![10..10 + half, 30 + half..30 + 2 * half];
    store.set_vote(Vote::new(1, 1));
    store.keep_own_snapshot(Snapshot { meta, snapshot: parts.concat().into() }, ranges);
    store.drop_up_to(last);
    store.flush().await
}

async fn with_a_shelf(path: &Path) -> blake3::Hash {
    let (mut store, writer) = open(Disk::open(path).unwrap(), 3).await.unwrap();
    purge(&store, 1, 7).await.unwrap();
    let flushed = contents(&mut store).await;
    close(writer, path).await;
    flushed
}

fn shelf_files(path: &Path) -> Vec<PathBuf> {
    let files = path.read_dir().unwrap().map(|file| file.unwrap().path());
    files.filter(|file| file.to_string_lossy().contains("log.wal.shelf-")).collect()
}

fn flip(file: &Path, at: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[at] ^= 1;
    fs::write(file, bytes).unwrap();
}
