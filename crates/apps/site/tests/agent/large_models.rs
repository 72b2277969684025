//! A model or an upload that is too large for memory lives in the state folder, which the site must not trust.

use std::fs;

use bytes::Bytes;
use wardround_site::Storage;

use crate::fake::{PIECE, Request};
use crate::keeping_up::save;
use crate::play::Play;
use crate::rig::*;

const IN_FILES: Storage = Storage { most_in_memory: 0, piece_bytes: 1000, skips_writes: false };

fn rig() -> Rig {
    let mut rig = Rig::new();
    rig.storage = IN_FILES;
    rig.boot();
    rig
}

fn file(rig: &Rig) -> std::path::PathBuf {
    rig.path(&format!("model-{}", rig.play.invitation.base.number))
}

/// Has the site train on the newest version, and returns the bytes that it downloaded for that.
async fn downloaded(rig: &mut Rig) -> usize {
    let begun = rig.script.borrow().begun;
    rig.state().bytes_out = 0;
    rig.state().model = rig.play.model.bytes().clone();
    rig.invite().await;
    rig.until(|_| rig.script.borrow().begun > begun).await;
    assert_eq!(rig.script.borrow().model, rig.play.invitation.base.hash);
    rig.state().bytes_out
}

/// The model's file is never synced, so this leaves it as a clean restart would, or as `change` has it.
async fn restart(rig: &mut Rig, change: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = fs::read(file(rig)).unwrap();
    rig.cut_power().await;
    change(&mut bytes);
    fs::write(file(rig), bytes).unwrap();
    rig.boot();
}

#[tokio::test(start_paused = true)]
async fn each_step_turns_the_one_file_into_the_next_version_and_so_it_does_after_a_restart() {
    let mut rig = rig();
    downloaded(&mut rig).await;
    for restarts in [false, true, false] {
        let old = file(&rig);
        if restarts {
            restart(&mut rig, |_| {}).await;
        }
        let step_bytes = save(&mut rig);
        assert_eq!(downloaded(&mut rig).await, step_bytes);
        assert!(fs::read(file(&rig)).unwrap() == *rig.play.model.bytes() && !old.exists());
    }
}

#[tokio::test(start_paused = true)]
async fn a_download_goes_on_after_a_restart() {
    let mut rig = rig();
    downloaded(&mut rig).await;
    restart(&mut rig, |bytes| bytes.truncate(PIECE + 1)).await;
    rig.next_round();
    assert_eq!(downloaded(&mut rig).await, rig.play.model.bytes().len() - PIECE - 1);
}

#[tokio::test(start_paused = true)]
async fn a_file_that_the_disk_has_spoiled_is_never_trained_on() {
    for (restarts, saves) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut rig = rig();
        downloaded(&mut rig).await;
        let mut bytes = fs::read(file(&rig)).unwrap();
        bytes[PIECE + 3] ^= 0x10;
        fs::write(file(&rig), bytes).unwrap();
        if restarts {
            restart(&mut rig, |_| {}).await;
        }
        rig.next_round();
        let step_bytes = if saves { save(&mut rig) } else { 0 };
        assert_eq!(downloaded(&mut rig).await, step_bytes + rig.play.model.bytes().len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_step_that_is_short_long_or_false_costs_only_a_whole_download() {
    let changes: [fn(&mut Vec<u8>); 4] =
        [|step| step.truncate(999), |step| step.extend([0; 999]), |step| step[0] ^= 1, |step| step[999] ^= 1];
    for change in changes {
        let mut rig = rig();
        downloaded(&mut rig).await;
        save(&mut rig);
        let mut step = rig.state().step.take().unwrap().to_vec();
        change(&mut step);
        rig.state().step = Some(Bytes::from(step));
        assert!(downloaded(&mut rig).await > rig.play.model.bytes().len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_file_that_cannot_be_read_gives_way_to_memory() {
    let mut rig = rig();
    downloaded(&mut rig).await;
    fs::write(file(&rig), []).unwrap();
    save(&mut rig);
    downloaded(&mut rig).await;
    assert!(!file(&rig).exists());
}

/// The site has sent the first piece of an upload that is several reads long.
async fn uploading(storage: Storage) -> Rig {
    let mut rig = Rig::of(Play::with_parameters(1 << 20));
    rig.storage = storage;
    rig.boot();
    let formed = rig.form_cohort().await;
    rig.until(|_| rig.script.borrow().begun == 1).await;
    rig.state().piece_time = SECOND / 10;
    rig.open_uploads(&formed);
    rig.until(|state| state.bytes_in >= PIECE).await;
    rig
}

// The fake node gives a receipt only for bytes that have the signed hash.
#[tokio::test(start_paused = true)]
async fn an_upload_resumes_at_any_byte_with_a_spool_or_without() {
    for skips_writes in [false, true] {
        let rig = uploading(Storage { skips_writes, ..IN_FILES }).await;
        assert_eq!(fs::read(rig.path("masked-upload")).unwrap().is_empty(), skips_writes);
        rig.state().cut_at = Some(1_500_001);
        rig.until(|_| rig.receipts().len() == 1).await;
        assert_eq!(rig.state().bytes_in, rig.upload_bytes());
    }
}

#[tokio::test(start_paused = true)]
async fn a_spooled_upload_outlasts_a_power_cut() {
    let mut rig = uploading(IN_FILES).await;
    rig.cut_power().await;
    rig.boot();
    rig.until(|_| rig.receipts().len() == 1).await;
    assert_eq!((rig.script.borrow().begun, rig.state().bytes_in), (1, rig.upload_bytes()));
}

#[tokio::test(start_paused = true)]
async fn a_spool_that_is_lost_or_spoiled_gives_way_to_masking_the_update_again() {
    for len in [0, 8 << 20] {
        let rig = uploading(IN_FILES).await;
        rig.state().refuses_other_words = len > 0;
        fs::write(rig.path("masked-upload"), vec![0; len]).unwrap();
        rig.until(|_| rig.receipts().len() == 1).await;
    }
}

/// The site gives up on a small upload's receipt after 30 s, and allows 2.4 s more for these 24 MB.
#[tokio::test(start_paused = true)]
async fn a_site_waits_longer_for_the_receipt_of_a_longer_upload() {
    for (parameters, is_patient) in [(1_000, false), (6_000_000, true)] {
        let mut rig = Rig::of(Play::with_parameters(parameters));
        rig.boot();
        rig.state().receipt_time = 32 * SECOND;
        rig.upload().await;
        rig.until(|_| rig.receipts().len() == 1).await;
        let offers = rig.state().requests.iter().filter(|(_, request)| *request == Request::Offer).count();
        assert_eq!(offers == 1, is_patient, "{offers} offers of {parameters} parameters");
    }
}
