//! Damaged logs, which a node repairs from its own copy, or `mend_logs` from other nodes.

use super::*;
use crate::store::mark::Mark;
use crate::store::pages::{Pages, page_of, pages_of};
use crate::store::record::Record;
use crate::store::seal::PAGE_BYTES;

mod old_files;
mod other_snapshots;

/// A folder with this file is not of the same cluster as the others.
const OF_ANOTHER_CLUSTER: &str = "of-another-cluster";

#[tokio::test]
async fn a_node_repairs_any_page_of_one_file_together_with_any_other_page_of_the_second() {
    let log = Log::in_batches(6).await;
    for (one, other) in log.pages().flat_map(|one| log.pages().map(move |other| (one, other))) {
        if one != other {
            let files =
                [erased(&log.file, &[one]), erased(&log.file, &[other])].map(|it| Pages::parse(&it).unwrap());
            let replayed = replay::Pair(files).replay().unwrap().expect("each page has a good copy");
            assert!(
                replayed.records == log.file[PAGE_BYTES..log.file.len() - PAGE_BYTES],
                "{one} and {other}"
            );
        }
    }
}

#[tokio::test]
async fn a_node_repairs_a_log_whose_files_have_lost_every_other_page_in_turn() {
    let log = Log::in_batches(6).await;
    let [even, odd] =
        [0, 1].map(|first| erased(&log.file, &Vec::from_iter(log.pages().skip(first).step_by(2))));
    write(log.path(), [&even, &odd]);
    assert_eq!(reopened(log.path()).await, log.contents);
}

#[tokio::test]
async fn a_start_makes_a_file_whole_again_that_was_cut_short_or_is_missing() {
    let log = Log::in_batches(2).await;
    let after_first_page = |file: &Vec<u8>| used(file.clone()).split_off(PAGE_BYTES);
    for name in CURRENT {
        for len in [None, Some(0), Some(PAGE_BYTES), Some(log.file.len() / 2)] {
            match len {
                Some(len) => std::fs::write(log.path().join(name), &log.file[..len]).unwrap(),
                None => std::fs::remove_file(log.path().join(name)).unwrap(),
            }
            expect_log(&Disk::open(log.path()).unwrap()).unwrap();
            assert_eq!(reopened(log.path()).await, log.contents);
            assert!(log.files().iter().all(|file| after_first_page(file) == after_first_page(&log.file)));
            assert!(!log.is_noted_as_lost());
        }
    }
}

/// The disk has dropped some writes to one file, or somebody has put an old copy of it back.
#[tokio::test]
async fn a_file_that_is_whole_but_old_does_not_replace_the_newer_one() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, writer) = open(Disk::open(folder.path()).unwrap(), 3).await.unwrap();
    let writes: [fn(&LogStore); 5] = [
        |store| store.append((0..6).map(|index| entry(1, index))),
        |store| store.set_vote(Vote::new(2, 1)),
        |store| store.state().image.truncate_from(4),
        |store| store.drop_up_to(LogId::new_term_index(1, 2)),
        |store| store.append([entry(2, 4)]),
    ];
    let mut states = Vec::new();
    for write in writes {
        write(&store);
        store.flush().await.unwrap();
        states.push((used(read(folder.path())), contents(&mut store).await));
    }
    close(writer, folder.path()).await;
    for (count, (new, expected)) in states.iter().enumerate() {
        for (old, _) in &states[..count] {
            for files in [[old, new], [new, old]] {
                write(folder.path(), files);
                assert_eq!(reopened(folder.path()).await, *expected, "write {count}");
            }
        }
    }
}

/// The later file has gone on by three records, or by a purge.
#[tokio::test]
async fn an_old_file_does_not_stand_in_for_a_later_one_that_is_damaged() {
    for purges in [false, true] {
        let log = Log::written_by(async |store| {
            for index in 0..4 {
                LogStore::append(store, [entry(1, index)]);
                store.flush().await.unwrap();
            }
            if purges {
                store.drop_up_to(LogId::new_term_index(1, 0));
            }
        })
        .await;
        let old = Log::written_by(async |store| LogStore::append(store, [entry(1, 0)])).await.file;
        let damaged = erased(&log.file, &[log.page_of(&entry(1, 3))]);
        let unmarked = erased(&damaged, &[0]);
        for files in [[&old, &damaged], [&damaged, &old], [&old, &unmarked], [&unmarked, &old]] {
            let log = Log::written_by(async |_| {}).await;
            write(log.path(), files);
            assert_eq!(mend(&[&log]), [Mending::Failed], "purges: {purges}");
            reopened(log.path()).await;
            assert!(log.is_noted_as_lost(), "purges: {purges}");
        }
    }
}

/// Reading a process's memory at address 0 gives the same error as a bad sector.
#[tokio::test]
async fn a_file_that_cannot_be_read_is_made_again_from_the_other() {
    let log = Log::in_batches(2).await;
    for name in CURRENT {
        std::fs::remove_file(log.path().join(name)).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", log.path().join(name)).unwrap();
        assert_eq!(reopened(log.path()).await, log.contents);
        assert!(log.files()[0] == log.files()[1] && !log.is_noted_as_lost());
    }
}

/// Neither file is whole by itself.
#[tokio::test]
async fn a_power_cut_at_any_call_of_a_repair_loses_nothing() {
    let log = Log::in_batches(6).await;
    for call in 0.. {
        let root = tempfile::tempdir().unwrap();
        write(root.path(), [&erased(&log.file, &[1]), &erased(&log.file, &[0, 2])]);
        let Ok(disk) = faulty::open_failing(root.path(), call..usize::MAX) else { continue };
        if open(disk, 3).await.is_ok() {
            return assert!(call > 10, "there were only {call} calls");
        }
        faulty::lose_power(root.path()).unwrap();
        assert_eq!(reopened(root.path()).await, log.contents, "call {call}");
    }
}

#[tokio::test]
async fn a_log_is_mended_to_the_later_of_its_two_marks() {
    let early = Log::written_by(fill).await;
    let [log, peer] = [Log::in_batches(2).await, Log::in_batches(3).await];
    let [old, new] = [&early, &log].map(|log| erased(&log.file, &[1]));
    for files in [[&old, &new], [&new, &old]] {
        write(log.path(), files);
        assert_eq!(mend(&[&log, &peer])[0], Mending::Mended);
        assert_eq!(reopened(log.path()).await, log.contents);
    }
}

#[tokio::test]
async fn a_bad_first_page_and_a_later_bad_record_are_not_taken_for_a_crash() {
    let [log, peer] = [Log::in_batches(2).await, Log::in_batches(3).await];
    write(log.path(), [&erased(&log.file, &[0]); 2]);
    assert_eq!(reopened(log.path()).await, log.contents);
    for page in log.pages().skip(1).take(log.pages().len() - 2) {
        let damaged = erased(&log.file, &[0, page]);
        write(log.path(), [&damaged, &log.file]);
        assert_eq!(reopened(log.path()).await, log.contents, "page {page}");
        write(log.path(), [&damaged; 2]);
        assert_eq!(mend(&[&log, &peer])[0], Mending::Mended, "page {page}");
        assert_eq!(reopened(log.path()).await, log.contents, "page {page}");
        write(log.path(), [&damaged; 2]);
        std::fs::remove_file(log.path().join(CURRENT[1])).unwrap();
        assert_eq!(mend(&[&log, &peer])[0], Mending::Mended, "page {page}");
        assert_eq!(reopened(log.path()).await, log.contents, "page {page}");
    }
}

#[tokio::test]
async fn any_one_of_a_logs_four_marks_is_enough_to_mend_it() {
    let [log, peer] = [Log::in_batches(2).await, Log::in_batches(3).await];
    let last = log.pages().end - 1;
    let [first_only, last_only, neither] =
        [&[1, last][..], &[0, 1], &[0, 1, last]].map(|pages| erased(&log.file, pages));
    for marked in [&first_only, &last_only] {
        for files in [[marked, &neither], [&neither, marked]] {
            write(log.path(), files);
            assert_eq!(mend(&[&log, &peer])[0], Mending::Mended);
            assert_eq!(reopened(log.path()).await, log.contents);
        }
    }
    write(log.path(), [&neither; 2]);
    assert_eq!(mend(&[&log, &peer])[0], Mending::Failed);
}

/// The command has the mark of an empty log, in turn at every place in a page.
#[test]
fn bytes_of_a_command_that_look_like_the_last_mark_are_not_taken_for_it() {
    let forged = page_of(Mark { end: 3 * PAGE_BYTES as u64, ..mark::Tally::default().mark() }).unwrap();
    assert!(Pages::parse(&[&[0; 3 * PAGE_BYTES], &forged[..]].concat()).unwrap().mark().is_some());
    assert!(files_that_are_left_with(&forged).all(|file| file.mark().is_none()));
}

#[test]
fn bytes_of_a_command_that_look_like_a_record_are_not_taken_for_one() {
    let forged = pages_of(&Record::whole(Default::default(), None, vec![entry(1, 0)])).unwrap();
    let has_a_record = |file: Pages| !file.records(&file).unwrap().is_empty();
    assert!(has_a_record(Pages::parse(&[&[0; 3 * PAGE_BYTES], &forged[..]].concat()).unwrap()));
    assert!(!files_that_are_left_with(&forged).any(has_a_record));
}

#[tokio::test]
async fn a_log_that_has_lost_one_file_and_the_first_page_and_a_record_of_the_other_is_mended() {
    let [log, peer] = [Log::in_batches(2).await, Log::in_batches(3).await];
    for (lost, has_started) in CURRENT.into_iter().flat_map(|name| [(name, false), (name, true)]) {
        write(log.path(), [&erased(&log.file, &[0, 1]); 2]);
        std::fs::remove_file(log.path().join(lost)).unwrap();
        if has_started {
            reopened(log.path()).await;
        }
        assert_eq!(mend(&[&log, &peer])[0], Mending::Mended);
        assert_eq!(reopened(log.path()).await, log.contents);
    }
}

/// Its first records are whole, but nothing says that they are all.
#[tokio::test]
async fn a_lone_file_without_a_mark_is_not_taken_for_a_shorter_log() {
    let file = Log::in_batches(3).await.file;
    for pages in 1..file.len() / PAGE_BYTES {
        let root = tempfile::tempdir().unwrap();
        std::fs::write(root.path().join(CURRENT[0]), erased(&file[..pages * PAGE_BYTES], &[0])).unwrap();
        reopened(root.path()).await;
        assert!(remove_damaged(root.path()), "{pages} pages");
    }
}

#[tokio::test]
async fn a_wrong_bit_in_the_mark_does_not_hide_the_loss_of_the_last_record() {
    let log = Log::in_batches(1).await;
    let mut damaged = erased(&log.file, &[log.page_of(&entry(4, 51))]);
    damaged[2] ^= 1;
    write(log.path(), [&damaged; 2]);
    reopened(log.path()).await;
    assert!(log.is_noted_as_lost());
}

/// A crash in a purge leaves one file new and the other old, and then either may be damaged.
#[tokio::test]
async fn records_from_before_and_after_a_purge_are_never_mixed() {
    let folder = tempfile::tempdir().unwrap();
    let (mut store, writer) = open(Disk::open(folder.path()).unwrap(), 3).await.unwrap();
    store.save_vote(&Vote::new(1, 1)).await.unwrap();
    LogStore::append(&store, (0..2).map(|index| entry(1, index)));
    store.flush().await.unwrap();
    let (old, before) = (used(read(folder.path())), contents(&mut store).await);
    store.drop_up_to(LogId::new_term_index(1, 0));
    store.flush().await.unwrap();
    let (new, after) = (read(folder.path()), contents(&mut store).await);
    close(writer, folder.path()).await;

    let each_harm = |file: &[u8]| {
        let pages = file.len() / PAGE_BYTES;
        let lost = |bits: usize| Vec::from_iter((0..pages).filter(|page| bits >> page & 1 == 1));
        Vec::from_iter((0..1 << pages).map(|bits| erased(file, &lost(bits))))
    };
    for (new, old) in
        each_harm(&new).iter().flat_map(|new| each_harm(&old).into_iter().map(move |old| (new, old)))
    {
        for files in [[new, &old], [&old, new]] {
            write(folder.path(), files);
            let found = reopened(folder.path()).await;
            assert!(remove_damaged(folder.path()) || found == before || found == after);
        }
    }
}

#[tokio::test]
async fn a_log_that_has_lost_the_same_pages_in_both_files_is_mended_from_a_peer() {
    let [log, peer] = [Log::in_batches(2).await, Log::in_batches(3).await];
    for page in log.pages().skip(1).take(log.pages().len() - 2) {
        let mut flipped = log.file.clone();
        flipped[page * PAGE_BYTES + 42] ^= 1;
        for damaged in [flipped, erased(&log.file, &[page]), log.file[..page * PAGE_BYTES].to_vec()] {
            // One of the two first pages is enough.
            write(log.path(), [&erased(&damaged, &[0]), &damaged]);
            assert_eq!(mend(&[&log, &peer]), [Mending::Mended, Mending::NotNeeded], "page {page}");
            assert_eq!(reopened(log.path()).await, log.contents, "page {page}");
        }
    }
}

#[tokio::test]
async fn logs_that_have_lost_their_first_a_middle_and_their_last_record_are_all_mended() {
    let logs = [Log::in_batches(1).await, Log::in_batches(2).await, Log::in_batches(3).await];
    for (log, page) in logs.iter().zip([1, logs[1].page_of(&entry(3, 43)), logs[2].page_of(&entry(4, 51))]) {
        write(log.path(), [&erased(&log.file, &[page]); 2]);
    }
    assert_eq!(mend(&logs.each_ref()), [Mending::Mended; 3]);
    for log in logs {
        assert_eq!(reopened(log.path()).await, log.contents);
    }
}

#[tokio::test]
async fn a_log_is_left_as_it_is_if_no_file_has_one_of_its_entries() {
    let logs = [Log::in_batches(2).await, Log::in_batches(3).await];
    let damaged = logs.each_ref().map(|log| erased(&log.file, &[log.page_of(&entry(4, 51))]));
    logs.iter().zip(&damaged).for_each(|(log, damaged)| write(log.path(), [damaged; 2]));
    assert_eq!(mend(&logs.each_ref()), [Mending::Failed; 2]);
    assert!(logs.iter().zip(damaged).all(|(log, damaged)| log.files() == [damaged.clone(), damaged]));
}

/// The peer has entries that this log has overwritten, and the other way round. Its vote is its own too.
#[tokio::test]
async fn a_mended_log_keeps_its_own_vote_and_its_own_entries_where_leaders_disagreed() {
    let runs: [&[(u64, u64)]; 2] =
        [&[(1, 0), (1, 1), (1, 2), (2, 1), (4, 2)], &[(1, 0), (2, 1), (4, 2), (3, 1), (5, 2)]];
    let mut logs = Vec::new();
    for (node, run) in (1..).zip(runs) {
        let write = async |store: &mut LogStore| {
            for &(term, index) in run {
                store.set_vote(Vote::new(term + 5, node));
                store.state().image.truncate_from(index);
                LogStore::append(store, [entry(term, index)]);
                store.flush().await.unwrap();
            }
        };
        logs.push(Log::written_by(write).await);
    }
    write(logs[0].path(), [&logs[0].file[..PAGE_BYTES].to_vec(); 2]);
    assert_eq!(mend(&[&logs[0], &logs[1]]), [Mending::Mended, Mending::NotNeeded]);
    assert_eq!(reopened(logs[0].path()).await, logs[0].contents);
}

#[tokio::test]
async fn a_log_that_was_set_aside_comes_back_only_if_its_node_has_stored_nothing_since() {
    for has_voted in [false, true] {
        let [log, peer] = [Log::in_batches(2).await, Log::in_batches(3).await];
        write(log.path(), [&erased(&log.file, &[1]); 2]);
        let (mut store, writer) = open(Disk::open(log.path()).unwrap(), 3).await.unwrap();
        if has_voted {
            store.save_vote(&Vote::new(9, 2)).await.unwrap();
        }
        close(writer, log.path()).await;
        let before = reopened(log.path()).await;

        assert_eq!(mend(&[&log]), [if has_voted { Mending::NotNeeded } else { Mending::Failed }]);
        mend(&[&log, &peer]);
        assert_eq!(reopened(log.path()).await, if has_voted { before } else { log.contents });
        assert_eq!(log.is_noted_as_lost(), has_voted);
    }
}

#[tokio::test]
async fn a_log_that_was_set_aside_does_not_come_back_if_more_was_lost() {
    for was_being_refilled in [false, true] {
        let [log, peer] = [Log::in_batches(2).await, Log::in_batches(3).await];
        let damaged = erased(&log.file, &[1]);
        write(log.path(), [&damaged; 2]);
        reopened(log.path()).await;
        if was_being_refilled {
            write(log.path(), [&damaged; 2]);
        } else {
            CURRENT.iter().for_each(|name| std::fs::remove_file(log.path().join(name)).unwrap());
            expect_log(&Disk::open(log.path()).unwrap()).unwrap();
        }
        reopened(log.path()).await;

        assert_eq!(mend(&[&log, &peer]), [Mending::Failed, Mending::NotNeeded]);
        assert!(log.is_noted_as_lost());
    }
}

#[tokio::test]
async fn a_log_can_be_mended_after_a_power_cut_while_it_was_being_set_aside() {
    let [log, peer] = [Log::in_batches(2).await, Log::in_batches(3).await];
    let [marked, unmarked] = [&[1][..], &[0, 1]].map(|pages| erased(&log.file, pages));
    for files in [[&marked, &marked], [&marked, &unmarked], [&unmarked, &marked]] {
        for (loses_power, restarts) in [(true, true), (true, false), (false, true), (false, false)] {
            for call in 0.. {
                let root = tempfile::tempdir().unwrap();
                let path = root.path().join("log");
                std::fs::create_dir(&path).unwrap();
                write(&path, files);
                let has_started = start_until(call, &path, loses_power).await;
                if restarts {
                    // The next start is broken off too, and the one after it is not.
                    start_until(call / 2, &path, loses_power).await;
                    assert!(start_until(usize::MAX, &path, loses_power).await);
                }
                assert_eq!(mend_folders(&[&path, peer.path()])[0], Mending::Mended, "call {call}");
                assert_eq!(reopened(&path).await, log.contents, "call {call}");
                assert_eq!(Disk::open(&path).unwrap().list().unwrap(), CURRENT, "call {call}");
                if has_started {
                    assert!(call > 20, "there were only {call} calls");
                    break;
                }
            }
        }
    }
}

/// The node has voted on the log that replaced the first, and then finds that log damaged or missing.
#[tokio::test]
async fn a_power_cut_in_a_second_loss_does_not_bring_the_first_log_back() {
    let [log, peer] = [Log::in_batches(2).await, Log::in_batches(3).await];
    for (is_missing, has_caught_up) in [(true, true), (true, false), (false, true), (false, false)] {
        for call in 0.. {
            let root = tempfile::tempdir().unwrap();
            let path = root.path().join("log");
            std::fs::create_dir(&path).unwrap();
            write(&path, [&erased(&log.file, &[1]); 2]);
            start_until(call, &path, true).await;
            let (mut store, writer) = open(faulty::open(&path).unwrap(), 3).await.unwrap();
            if has_caught_up {
                store.note_caught_up();
            }
            store.save_vote(&Vote::new(9, 2)).await.unwrap();
            close(writer, &path).await;
            if is_missing {
                CURRENT.iter().for_each(|name| std::fs::remove_file(path.join(name)).unwrap());
            } else {
                write(&path, [&vec![0x5a; PAGE_BYTES]; 2]);
            }
            faulty::forget(&path).unwrap();

            let has_started = start_until(call, &path, true).await;
            assert_eq!(mend_folders(&[&path, peer.path()])[0], Mending::Failed, "call {call}");
            start_until(usize::MAX, &path, true).await;
            assert_eq!(mend_folders(&[&path, peer.path()])[0], Mending::Failed, "call {call}");
            if has_started && call > 40 {
                break;
            }
        }
    }
}

#[tokio::test]
async fn a_file_from_an_earlier_loss_is_not_mended_in_place_of_one_that_is_missing() {
    let [log, peer] = [Log::in_batches(2).await, Log::in_batches(3).await];
    std::fs::write(log.path().join(DAMAGED[0]), &log.file).unwrap();
    write(log.path(), [&vec![0x5a; log.file.len()]; 2]);
    std::fs::remove_file(log.path().join(CURRENT[0])).unwrap();
    reopened(log.path()).await;
    assert_eq!(mend(&[&log, &peer]), [Mending::Failed, Mending::NotNeeded]);
}

/// A stopped node's folder, with what it held before any damage.
struct Log {
    folder: TempDir,
    file: Vec<u8>,
    contents: blake3::Hash,
}

impl Log {
    async fn written_by(write: impl AsyncFnOnce(&mut LogStore)) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let (mut store, writer) = open(Disk::open(folder.path()).unwrap(), 3).await.unwrap();
        write(&mut store).await;
        store.flush().await.unwrap();
        let contents = contents(&mut store).await;
        close(writer, folder.path()).await;
        Self { file: used(read(folder.path())), folder, contents }
    }

    /// The log of a node that got the same entries as its peers, `batch` at a time, under two leaders.
    async fn in_batches(batch: usize) -> Self {
        Self::written_by(async |store| {
            fill(store).await;
            for term in [3, 4] {
                store.save_vote(&Vote::new(term, 1)).await.unwrap();
                store.set_vote(Vote::new_committed(term, 1));
                for indexes in Vec::from_iter(22 + 6 * term..28 + 6 * term).chunks(batch) {
                    LogStore::append(store, indexes.iter().map(|&index| entry(term, index)));
                    store.flush().await.unwrap();
                }
            }
        })
        .await
    }

    fn path(&self) -> &Path {
        self.folder.path()
    }

    fn files(&self) -> [Vec<u8>; 2] {
        CURRENT.map(|name| std::fs::read(self.path().join(name)).unwrap())
    }

    fn pages(&self) -> std::ops::Range<usize> {
        0..self.file.len() / PAGE_BYTES
    }

    /// The page in which the entry begins.
    fn page_of(&self, entry: &Entry) -> usize {
        let start = &encode(entry).unwrap()[..12];
        self.file.windows(start.len()).position(|bytes| bytes == start).unwrap() / PAGE_BYTES
    }

    fn is_noted_as_lost(&self) -> bool {
        loss::is_noted(&Disk::open(self.path()).unwrap()).unwrap()
    }
}

/// A file without its spare zeros.
fn used(mut file: Vec<u8>) -> Vec<u8> {
    file.truncate(Pages::parse(&file).unwrap().mark().unwrap().end as usize + PAGE_BYTES);
    file
}

fn erased(file: &[u8], pages: &[usize]) -> Vec<u8> {
    let mut file = file.to_vec();
    pages.iter().for_each(|page| file[page * PAGE_BYTES..][..PAGE_BYTES].fill(0));
    file
}

/// Files with a command that holds `forged`, each a byte further on. They have lost their marks and the record's start.
fn files_that_are_left_with(forged: &[u8]) -> impl Iterator<Item = Pages> {
    (PAGE_BYTES..2 * PAGE_BYTES).map(move |padding| {
        let payload = EntryPayload::Normal(Commands(vec![[&vec![1; padding], forged].concat().into()]));
        let record = Record::whole(Default::default(), None, vec![Entry { payload, ..entry(1, 0) }]);
        let file = [vec![0; PAGE_BYTES], pages_of(&record).unwrap()].concat();
        Pages::parse(&erased(&file, &[1])).unwrap()
    })
}

/// Starts a node that has other data too, with every call to the disk failing from `call` on. Says whether it got through.
async fn start_until(call: usize, path: &Path, loses_power: bool) -> bool {
    let disk = faulty::open_failing(path, call..usize::MAX).unwrap();
    let writer = match expect_log(&disk) {
        Ok(()) => open(disk, 3).await.ok().map(|(_, writer)| writer),
        Err(_) => {
            drop(disk);
            None
        }
    };
    let has_started = writer.is_some();
    if let Some(writer) = writer {
        close(writer, path).await;
    }
    if loses_power {
        faulty::lose_power(path).unwrap();
    }
    has_started
}

fn mend(logs: &[&Log]) -> Vec<Mending> {
    mend_folders(&Vec::from_iter(logs.iter().map(|log| log.path())))
}

fn mend_folders(paths: &[&Path]) -> Vec<Mending> {
    let disks = Vec::from_iter(paths.iter().map(|path| Disk::open(path).unwrap()));
    let cluster_of = |disk: &Disk| Ok(Some(loss::has(disk, OF_ANOTHER_CLUSTER)?.to_string()));
    mend_logs(&disks, cluster_of).unwrap()
}
