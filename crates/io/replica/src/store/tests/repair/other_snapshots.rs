//! Logs that are mended from another snapshot than their own.

use super::*;
use crate::history::first_term_after;
use crate::types::NOBODY;

/// The third log has an earlier snapshot with all the entries after it, but for the last, which the other two still have.
#[tokio::test]
async fn logs_that_have_lost_their_snapshots_are_mended_from_an_earlier_one_and_its_entries() {
    let ids = run(&[(1, 41)]);
    let logs = [node(&ids, 40).await, node(&ids, 40).await, node(&ids[..40], 10).await];
    logs[..2].iter().for_each(lose_the_snapshot);
    assert_eq!(mend(&logs.each_ref()), [Mending::Mended, Mending::Mended, Mending::NotNeeded]);
    for log in &logs[..2] {
        assert_eq!(reopened(log.path()).await, node(&ids, 10).await.contents);
    }
}

/// In the last case, the second log's entries close the gap between the third log and the first.
#[tokio::test]
async fn a_log_needs_every_entry_after_the_snapshot_that_it_takes() {
    let ids = run(&[(1, 8), (2, 4), (4, 8)]);
    let [log, between, laggard] = [node(&ids, 15).await, node(&ids[..16], 8).await, node(&ids[..8], 3).await];
    [&log, &between].into_iter().for_each(lose_the_snapshot);
    assert_eq!(mend(&[&log, &laggard])[0], Mending::Failed);
    assert_eq!(mend(&[&log, &between]), [Mending::Failed; 2]);
    assert_eq!(mend(&[&log, &between, &laggard])[..2], [Mending::Mended; 2]);
    assert_eq!(reopened(log.path()).await, node(&ids, 3).await.contents);
}

/// The peer has no entry after its snapshot, so all of those must come from the damaged log.
#[tokio::test]
async fn a_lost_record_is_made_up_for_by_just_those_snapshots_that_cover_it() {
    let ids = run(&[(1, 4), (2, 3), (4, 3)]);
    let log = node(&ids, 2).await;
    for covered in 3..=ids.len() {
        let peer = node(&ids[..covered], covered).await;
        let expected = node_with_vote(&ids, covered, Vote::new(4, 1)).await.contents;
        for (index, id) in ids.iter().enumerate().skip(2) {
            write(log.path(), [&erased(&log.file, &[log.page_of(&entry_of(id))]); 2]);
            let outcome = mend(&[&log, &peer])[0];
            assert_eq!(outcome == Mending::Mended, index < covered, "entry {index}, {covered} covered");
            assert!(outcome == Mending::Failed || reopened(log.path()).await == expected);
        }
    }
}

#[tokio::test]
async fn a_log_that_takes_a_snapshot_from_a_later_term_enters_that_term_with_its_vote_spent() {
    let ids = run(&[(1, 8), (3, 4)]);
    let [log, peer] = [node(&ids[..6], 3).await, node(&ids, 10).await];
    lose_the_snapshot(&log);
    assert_eq!(mend(&[&log, &peer])[0], Mending::Mended);
    assert_eq!(
        reopened(log.path()).await,
        node_with_vote(&ids[..10], 10, Vote::new(3, NOBODY)).await.contents
    );
}

#[tokio::test]
async fn entries_that_a_snapshot_has_overruled_are_not_put_after_it() {
    let (deposed, ids) = (run(&[(1, 5), (2, 5)]), run(&[(1, 5), (3, 3)]));
    let vote = Vote::new(3, 1);
    let [log, peer] = [node_with_vote(&deposed, 3, vote).await, node(&ids, 7).await];
    lose_the_snapshot(&log);
    assert_eq!(mend(&[&log, &peer])[0], Mending::Mended);
    assert_eq!(reopened(log.path()).await, node(&ids[..7], 7).await.contents);
}

/// The peer's last entries have the right indexes, but were overwritten in the damaged log.
#[tokio::test]
async fn entries_that_were_never_committed_do_not_stand_in_for_a_lost_snapshot() {
    let (deposed, ids) = (run(&[(1, 5), (2, 3)]), run(&[(1, 7), (3, 3)]));
    let [log, peer] = [node(&ids, 8).await, node(&deposed, 3).await];
    lose_the_snapshot(&log);
    assert_eq!(mend(&[&log, &peer])[0], Mending::Failed);
}

/// The node confirmed the leader's snapshot, and stopped before it had purged its log.
#[tokio::test]
async fn a_log_does_not_come_back_short_of_a_snapshot_that_was_ahead_of_its_entries() {
    let ids = run(&[(1, 12)]);
    let log = Log::written_by(async |store| {
        store_all(store, &ids[..5], 2, Vote::new(1, 1)).await;
        store.keep_snapshot(snapshot_at(ids[9]));
    })
    .await;
    write(log.path(), [&erased(&log.file, &[log.pages().end - 2]); 2]);
    assert_eq!(mend(&[&log, &node(&ids[..9], 3).await])[0], Mending::Failed);
    assert_eq!(mend(&[&log, &node(&ids, 3).await])[0], Mending::Mended);
    assert_eq!(reopened(log.path()).await, node(&ids[..10], 3).await.contents);
}

#[tokio::test]
async fn a_snapshot_is_not_taken_from_another_cluster_or_from_an_earlier_loss() {
    let ids = run(&[(1, 12)]);
    let [log, peer] = [node(&ids, 5).await, node(&ids, 8).await];
    lose_the_snapshot(&log);
    let disks = [&log, &peer].map(|log| Disk::open(log.path()).unwrap());
    assert_eq!(mend_logs(&disks, |_| Ok(None)).unwrap()[0], Mending::Failed);
    drop(disks);
    std::fs::write(peer.path().join(OF_ANOTHER_CLUSTER), []).unwrap();
    assert_eq!(mend(&[&log, &peer])[0], Mending::Failed);

    let refilled = node(&ids[..2], 0).await;
    DAMAGED.iter().for_each(|name| std::fs::write(refilled.path().join(name), &peer.file).unwrap());
    assert_eq!(mend(&[&log, &refilled])[0], Mending::Failed);
}

#[tokio::test]
async fn a_snapshot_is_not_taken_from_a_log_that_has_another_entry_under_the_same_id() {
    let ids = run(&[(1, 12)]);
    let log = node(&ids, 5).await;
    let forked = Log::written_by(async |store| {
        store_all(store, &ids[..8], 8, Vote::new(1, 1)).await;
        LogStore::append(store, [Entry { payload: EntryPayload::Blank, ..entry_of(&ids[8]) }]);
    });
    lose_the_snapshot(&log);
    assert_eq!(mend(&[&log, &forked.await])[0], Mending::Failed);
}

/// The histories part after 7 entries. The given-up snapshot ends at each entry from there on, and the damaged log has got
/// no further than the forced start, or to each later entry.
#[tokio::test]
async fn a_snapshot_is_not_taken_from_a_history_that_a_forced_start_gave_up() {
    let forced = first_term_after(1);
    let (given_up, ids) = (run(&[(1, 9), (2, 5)]), run(&[(1, 7), (forced + 1, 5)]));
    for len in 7..=ids.len() {
        let log = node_with_vote(&ids[..len], 5, Vote::new(forced + 1, 1)).await;
        lose_the_snapshot(&log);
        for covered in 8..=given_up.len() {
            assert_eq!(
                mend(&[&log, &node(&given_up, covered).await])[0],
                Mending::Failed,
                "{len}, {covered}"
            );
        }
        assert_eq!(mend(&[&log, &node(&given_up, 7).await])[0], Mending::Mended);
        let expected = node_with_vote(&ids[..len], 7, Vote::new(forced + 1, 1)).await;
        assert_eq!(reopened(log.path()).await, expected.contents);
    }
}

#[tokio::test]
async fn a_log_that_missed_a_forced_start_is_not_moved_ahead_in_either_history() {
    let (given_up, ids) = (run(&[(1, 12)]), run(&[(1, 7), (first_term_after(1), 5)]));
    let [log, old, new] = [node(&given_up[..9], 5).await, node(&given_up, 11).await, node(&ids, 11).await];
    lose_the_snapshot(&log);
    assert_eq!(mend(&[&log, &old, &new])[0], Mending::Failed);
}

/// An operator may try `--trust-disk` before the mending.
#[tokio::test]
async fn a_forced_start_that_elected_nobody_has_given_nothing_up() {
    let ids = run(&[(1, 12)]);
    let (log, peer) =
        (node(&ids[..6], 3).await, node_with_vote(&ids, 10, Vote::new(first_term_after(1), NOBODY)).await);
    lose_the_snapshot(&log);
    assert_eq!(mend(&[&log, &peer])[0], Mending::Mended);
}

/// Each entry has a term of its own, and the first has more than 75 MiB after it.
#[tokio::test]
async fn a_log_is_mended_from_another_snapshot_however_many_terms_and_bytes_follow_it() {
    let ids = run(&Vec::from_iter((1..=120).map(|term| (term, 1))));
    let with_snapshot = async |covered| {
        Log::written_by(async |store| {
            store_all(store, &ids, covered, Vote::new(120, 1)).await;
            let payload = EntryPayload::Normal(Commands(vec![vec![1; 16 << 20].into(); 5]));
            LogStore::append(store, [Entry { payload, ..entry(120, 120) }]);
        })
        .await
    };
    let log = with_snapshot(2).await;
    write(log.path(), [&erased(&log.file, &[1, 2]); 2]);
    assert_eq!(mend(&[&log, &node(&ids[..3], 3).await])[0], Mending::Mended);
    assert_eq!(reopened(log.path()).await, with_snapshot(3).await.contents);
}

/// A disk writes a sector whole or not at all.
#[test]
fn the_largest_mark_fits_into_a_sector() {
    let id = LogId::new_term_index(u64::MAX, u64::MAX - 1);
    let head = image::Head { vote: Some(Vote::new(u64::MAX, NOBODY)), purged: Some(id) };
    let record = Record::whole(head, Some((snapshot_at(id).meta, Bytes::new())), vec![entry_of(&id)]);
    let mut tally = mark::Tally::default();
    tally.add(&record, 1 << 62).unwrap();
    let mut page = page_of(tally.mark()).unwrap();
    page[512..].fill(0);
    assert!(Pages::parse(&page).unwrap().mark() == Some(tally.mark()));
}

/// The ids of a log from its beginning, given each term and how many entries it has.
fn run(terms: &[(u64, usize)]) -> Vec<LogId> {
    let terms = terms.iter().flat_map(|&(term, count)| std::iter::repeat_n(term, count));
    Vec::from_iter(terms.zip(0..).map(|(term, index)| LogId::new_term_index(term, index)))
}

/// A log whose snapshot covers the first `covered` of these entries. Each of the others has a record of its own.
async fn node(ids: &[LogId], covered: usize) -> Log {
    node_with_vote(ids, covered, Vote::new(ids.last().unwrap().leader_id.term, 1)).await
}

async fn node_with_vote(ids: &[LogId], covered: usize, vote: Vote) -> Log {
    Log::written_by(async |store| store_all(store, ids, covered, vote).await).await
}

async fn store_all(store: &LogStore, ids: &[LogId], covered: usize, vote: Vote) {
    store.set_vote(vote);
    if let Some(&last) = ids[..covered].last() {
        store.keep_snapshot(snapshot_at(last));
        store.drop_up_to(last);
    }
    store.flush().await.unwrap();
    for id in &ids[covered..] {
        store.append([entry_of(id)]);
        store.flush().await.unwrap();
    }
}

fn snapshot_at(last: LogId) -> Snapshot {
    let meta = SnapshotMeta { last_log_id: Some(last), ..Default::default() };
    Snapshot { meta, snapshot: last.to_string().into() }
}

fn entry_of(id: &LogId) -> Entry {
    entry(id.leader_id.term, id.index)
}

fn lose_the_snapshot(log: &Log) {
    write(log.path(), [&erased(&log.file, &[1]); 2]);
}
