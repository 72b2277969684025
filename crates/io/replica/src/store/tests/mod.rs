mod repair;
mod shelf;

use std::path::Path;

use bytes::Bytes;
use futures::future::BoxFuture;
use openraft::storage::RaftLogStorage;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftLogReader, StorageError};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use tokio::runtime::Handle;
use wardround_faulty_disk as faulty;

use super::file::{CURRENT, DAMAGED};
use super::*;
use crate::applier::Applier;
use crate::codec::encode;
use crate::machine::ByteMachine;
use crate::types::{Commands, SnapshotMeta, Types};

#[tokio::test(flavor = "multi_thread")]
async fn the_store_passes_openrafts_suite() {
    Suite::test_all(Builder).await.unwrap();
}

#[tokio::test]
async fn all_that_was_flushed_survives_power_loss() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("node");
    let (mut store, writer) = open(faulty::open(&path).unwrap(), 3).await.unwrap();
    fill(&mut store).await;
    store.truncate_after(Some(LogId::new_term_index(1, 29))).await.unwrap();
    LogStore::append(&store, [entry(2, 30)]);
    store.flush().await.unwrap();
    let flushed = contents(&mut store).await;

    // Keeps the store from closing the file tidily.
    faulty::set_full(&path, true).unwrap();
    close(writer, &path).await;
    faulty::lose_power(&path).unwrap();
    assert_eq!(reopened(&path).await, flushed);
}

/// Raft purges the log only after the snapshot is on disk.
#[tokio::test]
async fn a_crash_after_a_snapshot_has_arrived_leaves_no_shorter_tail_of_a_later_term() {
    let root = tempfile::tempdir().unwrap();
    let (store, writer) = open(Disk::open(root.path()).unwrap(), 3).await.unwrap();
    LogStore::append(&store, [entry(1, 0), entry(1, 1), entry(5, 2)]);
    let meta = SnapshotMeta { last_log_id: Some(LogId::new_term_index(4, 9)), ..SnapshotMeta::default() };
    store.keep_snapshot(Snapshot { meta: meta.clone(), snapshot: Bytes::new() });
    store.flush().await.unwrap();
    close(writer, root.path()).await;
    drop(store);
    let (store, _writer) = open(Disk::open(root.path()).unwrap(), 3).await.unwrap();
    assert_eq!(store.durable().last, meta.last_log_id);
}

/// One call fails, as on a full disk, or all from that one on, as in a crash. The power fails then, or after the next start.
#[tokio::test]
async fn a_failure_at_any_call_to_the_disk_loses_at_most_the_write_that_it_hit() {
    for call in 0.. {
        for (last, restarts) in [(call, false), (call, true), (usize::MAX - 1, false), (usize::MAX - 1, true)]
        {
            let root = tempfile::tempdir().unwrap();
            let path = root.path().join("node");
            let mut allowed = vec![reopened(&path).await];
            if write_each_kind(faulty::open_failing(&path, call..last + 1).unwrap(), &mut allowed)
                .await
                .is_ok()
            {
                return assert!(call > 20, "there were only {call} calls");
            }
            if restarts {
                // What this start reads counts as durable from then on. A full disk keeps it from closing the file tidily.
                let (mut store, writer) = open(faulty::open(&path).unwrap(), 3).await.unwrap();
                let found = contents(&mut store).await;
                allowed.retain(|state| *state == found);
                faulty::set_full(&path, true).unwrap();
                close(writer, &path).await;
            }
            faulty::lose_power(&path).unwrap();
            assert!(allowed.contains(&reopened(&path).await), "calls {call} to {last}, restart: {restarts}");
            assert!(!remove_damaged(&path));
        }
    }
}

#[tokio::test]
async fn a_damaged_file_yields_a_state_that_the_store_once_had_or_nothing() {
    let root = tempfile::tempdir().unwrap();
    let empty = reopened(root.path()).await;
    let (mut store, writer) = open(Disk::open(root.path()).unwrap(), 3).await.unwrap();
    fill(&mut store).await;
    let full = contents(&mut store).await;
    close(writer, root.path()).await;
    let healthy = read(root.path());
    let used: Vec<_> = (0..healthy.len()).filter(|&at| healthy[at] != 0).collect();

    let (mut random, mut detected) = (StdRng::seed_from_u64(1), 0);
    for trial in 0..300 {
        let mut bytes = healthy.clone();
        match trial % 4 {
            0 => bytes[random.random_range(0..320)] ^= 1 << random.random_range(0..8),
            1 => bytes[used[random.random_range(0..used.len())]] ^= 1 << random.random_range(0..8),
            2 => bytes.truncate(random.random_range(0..healthy.len())),
            _ => {
                let at = used[random.random_range(0..used.len())];
                bytes[at..].iter_mut().take(4096).for_each(|byte| *byte = random.random());
            }
        }
        for files in [[&bytes, &healthy], [&healthy, &bytes]] {
            write(root.path(), files);
            assert_eq!(reopened(root.path()).await, full, "trial {trial}");
        }
        write(root.path(), [&bytes; 2]);
        let found = reopened(root.path()).await;
        let was_set_aside = remove_damaged(root.path());
        assert_eq!(&found, if was_set_aside { &empty } else { &full }, "trial {trial}");
        detected += usize::from(was_set_aside);
    }
    assert!(detected > 150, "only {detected} trials hit anything that matters");
}

#[tokio::test]
async fn a_torn_write_loses_only_itself_but_the_same_harm_to_an_earlier_one_is_damage() {
    let root = tempfile::tempdir().unwrap();
    let (path, empty) = (root.path(), reopened(root.path()).await);
    let (mut store, writer) = open(Disk::open(root.path()).unwrap(), 3).await.unwrap();
    fill(&mut store).await;
    let mut states = vec![(read(path), contents(&mut store).await)];
    for first in [40, 44] {
        LogStore::append(&store, (first..first + 4).map(|index| entry(1, index)));
        store.flush().await.unwrap();
        states.push((read(path), contents(&mut store).await));
    }
    close(writer, root.path()).await;
    let [(first, _), (before, earlier), (after, later)] = &states[..] else { unreachable!() };
    let page = |file: &[u8], number: usize| file.chunks(4096).nth(number).unwrap_or(&[0; 4096]).to_vec();
    let changed = |old: &[u8], new: &[u8]| {
        Vec::from_iter((0..new.len() / 4096).filter(|&number| page(old, number) != page(new, number)))
    };
    let under_way = [&before[..4096], &after[4096..]].concat();
    let garbled = |file: &[u8], pages: &[usize]| {
        let mut bytes = file.to_vec();
        pages.iter().for_each(|number| bytes[number * 4096..][..4096].fill(0x5a));
        bytes
    };

    let written = changed(before, after);
    assert!(written.len() > 3 && written[0] == 0);
    // The last page that a write changes is the mark that follows its record.
    let of_the_record = |written: &[usize]| written[1..written.len() - 1].to_vec();
    for lost in 0..1 << written.len() {
        let pages = written.iter().enumerate().filter(|(bit, _)| lost >> bit & 1 == 1);
        let pages = Vec::from_iter(pages.map(|(_, &number)| number));
        let is_record_whole = !of_the_record(&written).iter().any(|number| pages.contains(number));
        let has_a_mark = !(pages.contains(&0) && pages.contains(written.last().unwrap()));
        for file in [&under_way, after] {
            write(path, [&garbled(file, &pages), before]);
            let expected = if is_record_whole && has_a_mark { later } else { earlier };
            assert_eq!(&reopened(path).await, expected, "{lost:b}");
        }
        // The second file is written only once the first has all.
        write(path, [after, &garbled(after, &pages)]);
        assert_eq!(&reopened(path).await, later, "{lost:b}");
        assert!(!remove_damaged(path));
    }
    let in_the_earlier_write =
        of_the_record(&changed(first, before)).into_iter().map(|number| (&under_way, number));
    let in_the_finished_write = of_the_record(&written).into_iter().map(|number| (after, number));
    for (file, number) in in_the_earlier_write.chain(in_the_finished_write) {
        write(path, [&garbled(file, &[number]); 2]);
        assert_eq!(reopened(path).await, empty);
        assert!(remove_damaged(path));
    }
}

#[tokio::test]
async fn a_folder_with_the_log_of_an_earlier_release_is_refused() {
    for release in ["0.2.0", "0.3.0"] {
        let root = tempfile::tempdir().unwrap();
        let alliance = format!("../../../testing/samples/stored/{release}/alliance.tar.xz");
        let tar =
            std::process::Command::new("tar").args(["-xOf", &alliance, "./data-1/log/log.wal"]).output();
        let file = tar.unwrap().stdout;
        std::fs::write(root.path().join(CURRENT[0]), &file).unwrap();
        let disk = Disk::open(root.path()).unwrap();
        let refusal = mend_logs(std::slice::from_ref(&disk), |_| Ok(None)).unwrap_err();
        assert!(refusal.to_string().contains("earlier release"));
        let refusal = open(disk, 3).await.err();
        assert!(matches!(refusal, Some(Error::Storage(why)) if why.contains("earlier release")));
        assert!(read(root.path()) == file);
    }
}

#[tokio::test]
async fn damage_under_a_running_store_is_repaired_from_memory() {
    let root = tempfile::tempdir().unwrap();
    let (mut store, writer) = open(Disk::open(root.path()).unwrap(), 3).await.unwrap();
    fill(&mut store).await;
    LogStore::append(&store, (40..4000).map(|index| entry(1, index)));
    store.flush().await.unwrap();
    write(root.path(), [&vec![0x5a; read(root.path()).len()]; 2]);

    store.purge(LogId::new_term_index(1, 3000)).await.unwrap();
    store.flush().await.unwrap();
    let expected = contents(&mut store).await;
    close(writer, root.path()).await;
    assert_eq!(reopened(root.path()).await, expected);
}

#[tokio::test]
async fn the_only_voter_refuses_to_start_empty_after_damage() {
    let root = tempfile::tempdir().unwrap();
    std::fs::write(root.path().join(CURRENT[0]), [0x5a; 10_000]).unwrap();
    for _ in 0..2 {
        let refusal = open(Disk::open(root.path()).unwrap(), 1).await.err();
        assert_eq!(refusal, Some(Error::Damaged(root.path().join(DAMAGED[0]))));
    }
}

#[tokio::test]
async fn a_purged_entry_leaves_no_bytes_in_the_file() {
    const SHARE: &[u8] = b"a holder's share of a key";
    let root = tempfile::tempdir().unwrap();
    let is_on_disk = || {
        let mut files =
            root.path().read_dir().unwrap().map(|file| std::fs::read(file.unwrap().path()).unwrap());
        files.any(|file| file.windows(SHARE.len()).any(|at| at == SHARE))
    };
    let (mut store, _writer) = open(Disk::open(root.path()).unwrap(), 3).await.unwrap();
    let payload = EntryPayload::Normal(Commands(vec![SHARE.repeat(1000).into()]));
    LogStore::append(&store, [Entry { payload, ..entry(1, 0) }, entry(1, 1)]);
    store.flush().await.unwrap();
    assert!(is_on_disk());
    store.purge(LogId::new_term_index(1, 0)).await.unwrap();
    store.flush().await.unwrap();
    assert!(!is_on_disk());
}

async fn open(disk: Disk, voters: usize) -> Result<(LogStore, Writer), Error> {
    let config = crate::Config { voters: (1..).take(voters).collect(), ..Default::default() };
    LogStore::open(disk, None, &config, Failure::default()).await
}

/// Waits until the writer thread has let go of the folder.
async fn close(writer: Writer, path: &Path) {
    drop(writer);
    while Disk::open(path).is_err() {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
}

/// The first of the log's files.
fn read(path: &Path) -> Vec<u8> {
    std::fs::read(path.join(CURRENT[0])).unwrap()
}

fn write(path: &Path, files: [&Vec<u8>; 2]) {
    CURRENT.iter().zip(files).for_each(|(name, bytes)| std::fs::write(path.join(name), bytes).unwrap());
}

/// Says whether a log had been set aside.
fn remove_damaged(path: &Path) -> bool {
    DAMAGED.map(|name| std::fs::remove_file(path.join(name)).is_ok()).contains(&true)
}

async fn reopened(path: &Path) -> blake3::Hash {
    let (mut store, writer) = open(Disk::open(path).unwrap(), 3).await.unwrap();
    let found = contents(&mut store).await;
    close(writer, path).await;
    found
}

async fn contents(store: &mut LogStore) -> blake3::Hash {
    let entries = store.try_get_log_entries(..).await.unwrap();
    let snapshot = store.snapshot().map(|snapshot| (snapshot.meta, snapshot.snapshot));
    blake3::hash(&encode(&(store.vote(), store.purged(), entries, snapshot)).unwrap())
}

/// Makes each kind of write, until one fails. `allowed` is left with the state that was last flushed and the one that failed.
async fn write_each_kind(disk: Disk, allowed: &mut Vec<blake3::Hash>) -> io::Result<()> {
    fn snapshot(index: u64) -> Snapshot {
        let meta = SnapshotMeta { last_log_id: Some(LogId::new_term_index(2, index)), ..Default::default() };
        Snapshot { meta, snapshot: vec![index as u8; 40_000].into() }
    }
    // Each record is too large to be followed by spare zeros, which would take 64 more calls.
    let writes: [fn(&LogStore); 7] = [
        |store| store.append((0..20).map(|index| entry(1, index))),
        |store| {
            store.set_vote(Vote::new(2, 1));
            store.state().image.truncate_from(5);
            store.append((5..18).map(|index| entry(2, index)));
        },
        |store| {
            store.keep_own_snapshot(snapshot(7), Vec::new());
            store.drop_up_to(LogId::new_term_index(2, 7));
        },
        |store| store.append((18..30).map(|index| entry(2, index))),
        |store| store.keep_snapshot(snapshot(50)),
        |store| store.drop_up_to(LogId::new_term_index(2, 50)),
        |store| store.append((51..70).map(|index| entry(2, index))),
    ];
    let (mut store, writer) = open(disk, 3).await.map_err(io::Error::other)?;
    for write in writes {
        write(&store);
        allowed.push(contents(&mut store).await);
        if let Err(error) = store.flush().await {
            assert!(store.flush().await.is_err(), "the store went on after a failed write");
            return writer.finish().await.and(Err(error));
        }
        allowed.remove(0);
    }
    writer.finish().await
}

/// A vote, a snapshot, a purge and entries, in one write.
async fn fill(store: &mut LogStore) {
    let covered = LogId::new_term_index(1, 9);
    let meta = SnapshotMeta { last_log_id: Some(covered), ..Default::default() };
    store.set_vote(Vote::new(2, 1));
    LogStore::append(store, (0..40).map(|index| entry(1, index)));
    store.keep_snapshot(Snapshot { meta, snapshot: vec![7; 9000].into() });
    store.purge(covered).await.unwrap();
    store.flush().await.unwrap();
}

fn entry(term: u64, index: u64) -> Entry {
    let commands = Commands(vec![vec![index as u8 | 1; 3000].into()]);
    Entry { log_id: LogId::new_term_index(term, index), payload: EntryPayload::Normal(commands) }
}

struct Builder;

impl StoreBuilder<Types, LogStore, Applier, (Writer, TempDir)> for Builder {
    async fn build(&self) -> Result<((Writer, TempDir), LogStore, Applier), StorageError<Types>> {
        let root = tempfile::tempdir().unwrap();
        let (store, writer) = open(Disk::open(root.path()).unwrap(), 3).await.unwrap();
        let applier = Applier {
            machine: Arc::new(Stateless),
            store: store.clone(),
            owner: Handle::current(),
            reached: Default::default(),
            applied_index: Default::default(),
            failure: Failure::default(),
        };
        Ok(((writer, root), store, applier))
    }
}

struct Stateless;

impl ByteMachine for Stateless {
    fn after_entry(&self) {}

    fn after_restore(&self, _: crate::Place) {}

    fn may_start(&self, _: &crate::Logs) -> io::Result<bool> {
        Ok(true)
    }

    fn apply(&self, _: crate::Place, _: &[u8]) -> io::Result<Bytes> {
        Ok(Bytes::new())
    }

    fn snapshot(&self) -> io::Result<Vec<u8>> {
        Ok(Vec::new())
    }

    fn prepare_to_restore<'a>(&'a self, _: &'a [u8]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }

    fn restore<'a>(&'a self, _: &'a [u8]) -> BoxFuture<'a, io::Result<()>> {
        Box::pin(async { Ok(()) })
    }
}
