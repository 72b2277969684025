use std::os::unix::fs::FileExt;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tempfile::TempDir;
use wardround_fixtures::{define, zeros};
use wardround_identity::{Signed, SigningKey, Time, codec};
use wardround_protocol::{RoundId, Slice, Upload, UploadProof};

use super::path::UploadPath;
use super::relay::evidence::{adds_up, most_slice_bytes, uncommitted_rows};
use super::slot::{Accumulator, Proven, Size, Slot, Turn};
use super::*;
use crate::peers::chunk_transfer::Reader;
use crate::resources::budget::Account;
use crate::resources::pieces::place_of;
use crate::store::batches::appender::{Appender, RUN_CHUNKS};
use crate::store::batches::blob::Blob;
use crate::store::batches::key_of;
use crate::store::batches::transfer;

const CHUNK: usize = 256 << 10;

fn round() -> RoundId {
    RoundId { study: Digest::default(), number: 1 }
}

fn store(folder: &TempDir) -> Arc<BatchStore> {
    BatchStore::open(Disk::open(folder.path()).unwrap(), Checks::default()).unwrap().into()
}

pub fn staging(folder: &TempDir) -> Staging {
    let (store, timing) = (store(folder), Timing::default());
    Staging::new(Rooms::new(Budget::default(), store.clone(), Throttle::new(timing).into(), timing), store)
}

fn noise(len: usize, seed: u8) -> Vec<u8> {
    let mut bytes = vec![0; len];
    blake3::Hasher::new().update(&[seed]).finalize_xof().fill(&mut bytes);
    bytes
}

fn upload(site: u8, words: &[u8]) -> Signed<Upload> {
    let (id, site) = (Digest::default(), format!("site-{site}").parse().unwrap());
    SigningKey::generate().sign(Upload { study: id, round: 1, site, context: id, hash: Digest::of(words) })
}

fn path(is_stored: bool) -> UploadPath {
    if is_stored { UploadPath::Stored } else { UploadPath::Summed }
}

async fn open(staging: &Staging, site: u8, len: usize, is_stored: bool) -> Option<Arc<Slot>> {
    staging.open(&upload(site, &[]), Size { words: len, body: len }, path(is_stored), None).await.unwrap()
}

async fn append(slot: &Slot, turn: Turn, piece: &[u8]) {
    let appender = Appender::new(slot.blob.clone(), RUN_CHUNKS);
    slot.append(turn, piece, &appender).await.unwrap();
    appender.finish().await.unwrap();
}

async fn filled(store: &BatchStore, key: Digest, bytes: &[u8]) -> Arc<Blob> {
    let blob = store.begin(round(), key, bytes.len(), false).unwrap();
    for (number, chunk) in bytes.chunks(CHUNK).enumerate() {
        blob.append(number, blob.spool.hashed(number, chunk.to_vec().into()).unwrap()).await.unwrap();
    }
    blob
}

fn spoil(folder: &TempDir, blob: &Blob, offset: usize) {
    let file = std::fs::File::options().write(true).open(folder.path().join(&blob.file.name)).unwrap();
    file.write_all_at(b"rot", offset as u64).unwrap();
}

/// Its rows have unequal widths, and fill several windows.
fn format() -> Arc<UploadFormat> {
    let study = "name = 'a'\nmodel = 'model'\nrounds = 1\ninvite = 6\nquorum = 4\nexpected_training_s = 1\n\
                 max_abs_update = 4.0\nmax_samples = 10";
    let model = zeros(3_500_001);
    define(study, &model, Time(0)).charter.usual_format(model.layout(), 6).unwrap().into()
}

/// Random words, and then commitments that are all the site's number.
fn body_of(format: &UploadFormat, site: u8) -> Vec<u8> {
    let mut body = noise(format.word_bytes() as usize, site);
    body.resize(format.body_bytes(1) as usize, site);
    body
}

/// Every other site's is on the disk.
async fn proven(staging: &Staging, format: &UploadFormat, site: u8) -> Proven {
    let body = body_of(format, site);
    let size = Size { words: format.word_bytes() as usize, body: body.len() };
    let slot = staging
        .open(&upload(site, &body[..size.words]), size, path(site % 2 == 1), None)
        .await
        .unwrap()
        .unwrap();
    let (turn, _) = slot.resume();
    for piece in body.chunks(100_003) {
        append(&slot, turn, piece).await;
    }
    slot.complete(turn).unwrap();
    assert_eq!(slot.blob.spool.hash_of_start(size.words as u64).unwrap(), slot.upload.body.hash);
    assert_eq!(slot.is_in_memory(), site.is_multiple_of(2));
    assert!(slot.take_unverified() && !slot.take_unverified() && slot.proven().is_none());
    // Only the log's encoding gives this type without a proof.
    let trailer: Signed<UploadProof> = wardround_samples::Maker::default().make();
    slot.note_proven(codec::decode(&codec::encode(&(&slot.upload, trailer))).unwrap());
    slot.proven().unwrap()
}

#[tokio::test]
async fn a_sum_has_its_parent_and_uploads_from_memory_and_disk_and_their_commitments_in_order() {
    let ([folder, other], format) = ([(); 2].map(|()| tempfile::tempdir().unwrap()), format());
    let (staging, store, adder) = (staging(&folder), store(&other), Adder::new(SumTap::default()));
    let mut parent = None;
    // The first is an accumulator, in memory.
    for sites in [0..2, 2..3, 3..4] {
        let uploads: Vec<_> =
            stream::iter(sites.clone()).then(|site| proven(&staging, &format, site)).collect().await;
        let len = commitments_of(&format, 0..sites.end.into()).end;
        let sum = store.begin(round(), Digest::of(&[sites.end]), len, sites.start == 0).unwrap();
        let parts = parent.into_iter().chain(uploads.iter().map(|it| (it.slot.blob.clone(), 1))).collect();
        assert!(adder.make_sum(&format, parts, sum.clone()).await.is_ok() && sum.spool.is_whole());
        parent = Some((sum, sites.end.into()));
    }
    let (sum, _) = parent.unwrap();
    let (sum, bodies) = (sum.read(0..sum.len()).unwrap(), [0, 1, 2, 3].map(|site| body_of(&format, site)));
    for row in format.rows() {
        let words = |bytes: &[u8]| format.words(row, &bytes[place_of(&format, 0, row..row + 1)]).to_signed();
        let (all, spare) = (bodies.each_ref().map(|body| words(body)), 64 - format.row(row).width.bits());
        let total =
            |index: usize| all.iter().map(|it| it[index]).fold(0, i64::wrapping_add) << spare >> spare;
        assert!(words(&sum).into_iter().eq((0..all[0].len()).map(total)), "row {row}");
    }
    let commitments = (0..4).flat_map(|site| vec![site; format.commitment_bytes() as usize]);
    assert!(sum[commitments_of(&format, 0..4)].iter().copied().eq(commitments));
}

#[tokio::test]
async fn an_accumulator_frees_its_uploads_memory_goes_into_a_batch_whole_and_is_lost_with_any_of_them() {
    let (folder, format) = (tempfile::tempdir().unwrap(), format());
    let (staging, study) = (staging(&folder), round().study);
    let uploads: Vec<_> =
        stream::iter([4, 0, 2]).then(|site| proven(&staging, &format, site)).collect().await;
    let slots = Vec::from_iter(uploads.iter().map(|it| it.slot.clone()));
    let (budget, sum) = (&staging.rooms.budget, staging.rooms.store.begin(round(), study, 9, true).unwrap());
    staging.join(&slots[..2], Accumulator::new(sum, &slots[..2], budget.overdraw(9)));
    assert_eq!(budget.limit(Account::Uploads) - budget.free(Account::Uploads), slots[2].size.body + 9);

    let batch = staging.take_for_a_batch(study, vec![slots[1].proven().unwrap()]).await;
    assert!(batch.iter().map(|it| it.upload().site().as_str()).eq(["site-4", "site-0"]));
    assert_eq!(slots.iter().map(|slot| staging.is_in_a_batch(slot)).collect::<Vec<_>>(), [true, true, false]);

    assert!(!staging.has_lost_an_accumulator(round()));
    staging.close(&slots[1], wardround_ledger::Verdict::Again);
    assert!(slots[0].is_closed() && staging.has_lost_an_accumulator(round()));
    let rest = staging.take_for_a_batch(study, uploads).await;
    assert!(rest.iter().map(|it| it.upload().site().as_str()).eq(["site-2"]));
    assert_eq!(staging.all().len(), 1);
}

#[tokio::test]
async fn chunks_that_were_pushed_are_written_although_their_request_is_gone() {
    let (folder, bytes) = (tempfile::tempdir().unwrap(), noise(5 * CHUNK, 0));
    let blob = store(&folder).begin(round(), Digest::default(), bytes.len(), false).unwrap();
    let appender = Appender::new(blob.clone(), RUN_CHUNKS);
    for (number, chunk) in bytes.chunks(CHUNK).take(3).enumerate() {
        appender.push(number, chunk.to_vec().into(), None).await.unwrap();
    }
    drop(appender);
    blob.until_longer_than(2).await;
    assert!(blob.read(0..3 * CHUNK).unwrap() == bytes[..3 * CHUNK]);
}

#[tokio::test]
async fn a_batch_that_was_damaged_on_disk_is_not_kept() {
    let (folder, [sound, damaged]) = (tempfile::tempdir().unwrap(), [b"a", b"b"].map(|id| Digest::of(id)));
    let before = store(&folder);
    for id in [sound, damaged] {
        before.keep(id, filled(&before, id, &[7; 40]).await, None).await.unwrap();
    }
    spoil(&folder, &before.batch(&damaged).unwrap(), 0);
    drop(before);
    let after = store(&folder);
    after.check_inherited().await;
    assert_eq!(after.ids(), [sound].into());
}

#[tokio::test]
async fn after_a_restart_an_upload_goes_on_from_its_last_good_chunk() {
    let (folder, body) = (tempfile::tempdir().unwrap(), noise(6 * CHUNK + 9, 1));
    {
        let slot = open(&staging(&folder), 0, body.len(), true).await.unwrap();
        append(&slot, slot.resume().0, &body[..4 * CHUNK + 100]).await;
        assert_eq!(slot.resume().1, 4 * CHUNK + 100);
        spoil(&folder, &slot.blob, 3 * CHUNK + 5);
    }
    let slot = open(&staging(&folder), 0, body.len(), false).await.unwrap();
    let (turn, received) = slot.resume();
    assert_eq!(received, 3 * CHUNK);
    append(&slot, turn, &body[received..]).await;
    assert!(slot.blob.read(0..body.len()).unwrap() == body);
    for len in [0, 1, CHUNK, CHUNK + 1, 4 * CHUNK, body.len()] {
        assert_eq!(slot.blob.spool.hash_of_start(len as u64).unwrap(), Digest::of(&body[..len]), "{len}");
    }
}

#[tokio::test]
async fn an_upload_that_is_longer_than_memory_takes_that_of_one_chunk() {
    let folder = tempfile::tempdir().unwrap();
    let staging = staging(&folder);
    let budget = &staging.rooms.budget;
    let slot = open(&staging, 0, budget.limit(Account::Uploads) + 1, false).await.unwrap();
    append(&slot, slot.resume().0, &noise(3 * CHUNK, 0)).await;
    assert!(!slot.blob.spool.is_in_memory() && slot.blob.filled() == 3 * CHUNK);
    assert!(budget.try_claim(Account::Uploads, budget.limit(Account::Uploads)).is_some());
    assert!(budget.try_claim(Account::Chunks, budget.limit(Account::Chunks) - CHUNK).is_some());
}

#[tokio::test]
async fn uploads_are_never_promised_more_than_the_disk_has_and_one_that_is_dropped_makes_room() {
    let folder = tempfile::tempdir().unwrap();
    let (len, store) = (Disk::look_at(folder.path()).free_bytes().unwrap() as usize / 20, store(&folder));
    let begin = async |site| store.begin_if_room(round(), Digest::of(&[site]), len, false).await.unwrap();
    let blobs: Vec<_> = stream::iter(0..40).filter_map(begin).collect().await;
    assert!((1..20).contains(&blobs.len()), "{}", blobs.len());
    blobs.iter().for_each(|blob| store.discard(blob));
    assert!(begin(99).await.is_some());
}

#[tokio::test]
async fn a_node_says_that_it_has_turned_an_upload_away_for_its_disk_until_it_takes_one() {
    let folder = tempfile::tempdir().unwrap();
    let (free, staging) = (Disk::look_at(folder.path()).free_bytes().unwrap(), staging(&folder));
    // Other studies' uploads have been promised twice the disk.
    for number in 0..=free >> 32 {
        let other = Digest::of(&number.to_le_bytes());
        staging.rooms.store.begin(RoundId { study: other, number: 1 }, other, 1 << 33, false).unwrap();
    }
    assert!(open(&staging, 0, 1 << 30, true).await.is_none());
    assert!(matches!(staging.rooms.lacks()[..], [(it, needed)] if it == round() && needed > free));
    assert!(open(&staging, 1, CHUNK, false).await.is_some());
    assert_eq!(staging.rooms.lacks(), []);
}

#[tokio::test]
async fn a_slice_from_a_blobs_known_hashes_is_the_slice_of_its_words() {
    let (folder, bytes) = (tempfile::tempdir().unwrap(), noise(5 * CHUNK + 700, 0));
    let blob = filled(&store(&folder), Digest::default(), &bytes).await;
    for words in [CHUNK - 1, CHUNK, 4 * CHUNK, 4 * CHUNK + 1, 5 * CHUNK + 9, bytes.len()].map(|it| it as u64)
    {
        for range in [0..10, words / 2..words / 2 + 3000, words - 2000..words] {
            let wanted = Slice::of(&bytes[..words as usize], range.clone());
            assert!(wanted.open(&Digest::of(&bytes[..words as usize]), range.clone()).is_some());
            assert!(blob.slice(words, range).unwrap() == wanted);
        }
    }
}

#[test]
fn rows_add_up_only_to_the_sum_of_the_very_words_that_have_the_signed_hashes() {
    let format = format();
    let all = [0, 1, 2].map(|site| noise(format.word_bytes() as usize, site));
    let hashes = all.each_ref().map(|words| Digest::of(words));
    for rows in [0..1, uncommitted_rows(&format)] {
        let place = crate::resources::pieces::place_of(&format, 0, rows.clone());
        let slices = all.each_ref().map(|words| Slice::of(words, format.bytes_of(rows.clone())));
        let holds = |sum: &[u8], parts: &[(usize, usize)]| {
            adds_up(
                &format,
                rows.clone(),
                sum,
                parts.iter().map(|&(hash, slice)| (&hashes[hash], &slices[slice])),
            )
        };
        let mut sum = all[0][place.clone()].to_vec();
        format.add(rows.clone(), &mut sum, &all[1][place]);
        assert!(holds(&sum, &[(0, 0), (1, 1)]) && slices[0].size() < most_slice_bytes(&format, rows.clone()));
        assert!(
            !holds(&sum, &[(0, 0)]) && !holds(&sum, &[(0, 0), (2, 1)]) && !holds(&sum, &[(0, 0), (2, 2)])
        );
        assert!(!holds(&sum[1..], &[(0, 0), (1, 1)]));
        sum[0] ^= 1;
        assert!(!holds(&sum, &[(0, 0), (1, 1)]));
    }
}

#[tokio::test]
async fn a_site_has_one_copy_however_many_uploads_it_signs_and_a_batch_outlasts_that() {
    let folder = tempfile::tempdir().unwrap();
    let (store, id) = (store(&folder), Digest::of(b"batch"));
    for seed in 0..5 {
        let bytes = noise(CHUNK + 1, seed);
        let blob = filled(&store, key_of(&upload(0, &bytes).body), &bytes).await;
        if seed == 0 {
            store.keep(id, blob, None).await.unwrap();
        }
    }
    let disk = Disk::look_at(folder.path());
    let erased = async {
        // The batch has two files.
        while disk.list().unwrap().len() != 3 {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        () = store.erase() => unreachable!(),
        erased = tokio::time::timeout(Duration::from_secs(60), erased) => erased.unwrap(),
    }
    assert!(store.batch(&id).unwrap().read(0..CHUNK + 1).unwrap() == noise(CHUNK + 1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_trickle_of_bytes_and_offers_counts_as_idle() {
    let (folder, span) = (tempfile::tempdir().unwrap(), Duration::from_millis(100));
    let slot = open(&staging(&folder), 0, 400, false).await.unwrap();
    tokio::time::advance(2 * span).await;
    append(&slot, slot.resume().0, &[0]).await;
    assert!(slot.is_in_memory() && slot.has_idled_for(span));
}

#[tokio::test]
async fn no_change_to_a_transfer_gets_a_wrong_chunk_taken_and_the_next_goes_on_from_there() {
    let (folder, bytes, rng) =
        (tempfile::tempdir().unwrap(), noise(2 * CHUNK + 9, 0), &mut StdRng::seed_from_u64(1));
    let store = store(&folder);
    let source = filled(&store, Digest::default(), &bytes).await;
    let sent = async |first| {
        transfer::answer(&source, first).skip(1).try_collect::<Vec<_>>().await.unwrap().concat()
    };
    let reader = |bytes: Vec<u8>| Reader::new(stream::iter([Ok(bytes.into())]).boxed());
    let sound = sent(0).await;
    for at in (0..40).chain(CHUNK + 20..CHUNK + 70).chain(sound.len() - 50..sound.len()) {
        let mut changed = sound.clone();
        match rng.random_range(0..3) {
            0 => changed.truncate(at),
            _ => changed[at] ^= 1 << rng.random_range(0..8),
        }
        let copy = store.begin(round(), Digest::of(&at.to_le_bytes()), bytes.len(), true).unwrap();
        _ = transfer::receive(&copy, 0, &mut reader(changed)).await;
        let first = copy.spool.chunks();
        assert_eq!(first, at / (CHUNK + 32), "byte {at}");
        transfer::receive(&copy, first, &mut reader(sent(first).await)).await.unwrap();
        assert!(copy.read(0..bytes.len()).unwrap() == bytes);
        store.discard(&copy);
    }
}

#[tokio::test]
async fn a_site_beyond_this_nodes_share_is_sent_on_once_and_one_that_has_begun_here_never() {
    let (folder, size) = (tempfile::tempdir().unwrap(), Size { words: 40 << 20, body: 40 << 20 });
    let staging = staging(&folder);
    let sends_on = |site| staging.rooms.sends_on(&staging, &upload(site, &[]).body, size, 2);
    for site in [0, 1] {
        assert!(!sends_on(site));
        open(&staging, site, size.body, true).await.unwrap();
    }
    assert_eq!([0, 2, 2].map(sends_on), [false, true, false]);
}
