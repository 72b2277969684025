use std::fs;

use tokio::time::sleep;
use wardround_identity::codec;
use wardround_protocol::{SiteEvent, SiteMessage, Stage, Trailer, WithdrawalCause};
use wardround_secagg::{RingIndex, Secret};
use wardround_site::Stopped;
use wardround_trainer::Failure;

use crate::fake::Request;
use crate::play::*;
use crate::rig::*;

/// The other sites upload, and the agent confirms a set without the sites at the `absent` places.
async fn confirm(rig: &mut Rig, formed: &Formed, absent: &[RingIndex]) {
    let play = &mut rig.play;
    play.tell_each(1..SITES, Stage::Upload, |play, site| SiteEvent::Placement(play.placement(formed, site)));
    play.tell_each(1..HOLDERS, Stage::Upload, |play, site| SiteEvent::Holding(play.holding(formed, site)));
    (1..SITES).for_each(|site| drop(play.train(site, 0.1)));
    let sealed = SiteEvent::Sealed(play.seal(formed, absent).into());
    play.tell_each(1..HOLDERS, Stage::Confirm, |_, _| sealed.clone());
    rig.ask(Stage::Confirm, sealed).await;
}

/// Flips a bit in one of the memory's four copies.
fn damage(rig: &Rig, copy: usize) {
    let mut memory = fs::read(rig.path("memory")).unwrap();
    let start = copy * memory.len() / 4;
    memory[start + 165] ^= 1;
    fs::write(rig.path("memory"), memory).unwrap();
}

pub async fn cut_in_mid_upload() -> Rig {
    let (mut rig, _) = Rig::running().await;
    let formed = rig.form_cohort().await;
    rig.until(|_| rig.script.borrow().begun == 1).await;
    rig.state().piece_time = SECOND;
    rig.open_uploads(&formed);
    rig.until(|state| state.bytes_in > 0).await;
    rig.cut_power().await;
    rig
}

/// All files but the masked upload.
fn state_folder(rig: &Rig) -> Vec<u8> {
    let files = fs::read_dir(rig.path("")).unwrap().map(|file| file.unwrap().path());
    files.filter(|file| !file.ends_with("masked-upload")).flat_map(|file| fs::read(file).unwrap()).collect()
}

#[tokio::test(start_paused = true)]
async fn an_agent_sends_its_keys_before_it_downloads_and_exits_when_the_study_ends() {
    let (mut rig, _) = Rig::running().await;
    rig.upload().await;
    rig.state().finished = true;
    rig.exit().await.unwrap();
    assert!(rig.script.borrow().finished);
    let requests = rig.state().requests.clone();
    assert_eq!(requests.iter().find(|(_, request)| *request != Request::Poll).unwrap().1, Request::Send);
    assert_eq!(rig.state().bytes_in, rig.upload_bytes());
}

#[tokio::test(start_paused = true)]
async fn a_site_is_not_online_until_its_trainer_is_ready() {
    let mut rig = Rig::new();
    rig.script.send_modify(|script| script.not_ready = true);
    rig.boot();
    sleep(60 * SECOND).await;
    assert_eq!(rig.state().requests, []);
    rig.script.send_modify(|script| script.not_ready = false);
    rig.invite().await;
}

#[tokio::test(start_paused = true)]
async fn a_site_whose_trainer_crashes_withdraws_and_still_releases_its_shares() {
    let (mut rig, _) = Rig::running().await;
    rig.script
        .send_modify(|script| (script.hangs, script.fails) = (true, Some(Failure::Crashed("died".into()))));
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    rig.script.send_modify(|script| script.hangs = false);
    rig.until(|state| withdrew(state, WithdrawalCause::TrainerFailed)).await;
    let absent = [rig.play.ring_index_of(&formed, 0)];
    confirm(&mut rig, &formed, &absent).await;
    rig.ask(Stage::Reports, SiteEvent::Endorsed(rig.play.endorsement().into())).await;
    rig.ask(Stage::Unmask, SiteEvent::Opened(rig.play.endorsement().into())).await;
    let released =
        Secret::ALL.map(|secret| rig.play.sent.releases[&(0, secret)].body.shares.iter().flatten().count());
    assert_eq!(released, [SITES - 1, 1, SITES - 1]);
}

#[tokio::test(start_paused = true)]
async fn a_saved_version_or_a_new_training_cancels_a_hung_trainer() {
    let (mut rig, _) = Rig::running().await;
    rig.script.send_modify(|script| script.hangs = true);
    rig.invite().await;
    rig.play.next_round();
    rig.until(|_| rig.is_training()).await;
    rig.invite().await;
    rig.until(|_| rig.script.borrow().begun == 2).await;
    rig.announce(Stage::Confirm, [SiteEvent::Closed]);
    sleep(SECOND).await;
    assert!(rig.is_training(), "the round may yet be repeated");
    rig.state().oldest_training = rig.play.invitation.round + 1;
    rig.announce(Stage::Ended, []);
    assert!(rig.until(|_| !rig.is_training()).await < SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_confirmation_outlasts_a_power_cut() {
    let (mut rig, _) = Rig::running().await;
    rig.script.send_modify(|script| script.hangs = true);
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    let own = rig.play.ring_index_of(&formed, 0);
    confirm(&mut rig, &formed, &[own]).await;
    rig.cut_power().await;
    rig.state().events.pop();
    rig.announce(
        Stage::Confirm,
        [SiteEvent::Sealed(rig.play.seal(&formed, &[own, RingIndex((own.0 + 1) % SITES as u32)]).into())],
    );
    rig.boot();
    rig.until(|state| withdrew(state, WithdrawalCause::CoordinatorMisbehaved)).await;
    let confirmations = rig.state().messages.iter().filter(|m| matches!(m, SiteMessage::Confirm(_))).count();
    assert_eq!(confirmations, 1);
}

#[tokio::test(start_paused = true)]
async fn after_a_power_cut_in_mid_upload_the_rest_of_the_same_bytes_follows() {
    let mut rig = cut_in_mid_upload().await;
    rig.boot();
    // The fake node checks that the offer and the bytes' hash are the same as before.
    rig.until(|_| rig.receipts().len() == 1).await;
    assert_eq!((rig.script.borrow().begun, rig.state().bytes_in), (1, rig.upload_bytes()));
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_that_damages_the_kept_upload_ends_in_a_withdrawal_and_no_second_training() {
    let mut rig = cut_in_mid_upload().await;
    let mut kept = fs::read(rig.path("masked-upload")).unwrap();
    *kept.last_mut().unwrap() ^= 1;
    fs::write(rig.path("masked-upload"), kept).unwrap();
    rig.boot();
    rig.until(|state| withdrew(state, WithdrawalCause::UpdateLost)).await;
    assert_eq!(rig.script.borrow().begun, 1);
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_after_acceptance_ends_in_the_receipt() {
    let (mut rig, _) = Rig::running().await;
    rig.state().receipt_time = 20 * SECOND;
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    rig.until(|state| state.receipt.is_some()).await;
    rig.cut_power().await;
    rig.boot();
    rig.until(|_| rig.receipts().len() == 1).await;
    assert_eq!(rig.state().bytes_in, rig.upload_bytes());
    assert!(matches!(rig.state().messages.last(), Some(SiteMessage::Deal(_))));
}

#[tokio::test(start_paused = true)]
async fn the_state_folder_never_holds_an_update_or_a_model_and_a_masked_upload_only_during_its_round() {
    let (mut rig, home) = Rig::running().await;
    rig.upload().await;
    let (kept, words) = (fs::read(rig.path("masked-upload")).unwrap(), rig.state().word_bytes);
    let (trailer, length) = kept[words..].split_last_chunk().unwrap();
    assert_eq!(u64::from_le_bytes(*length), trailer.len() as u64);
    let trailer: Trailer = codec::decode(trailer).unwrap();
    assert!([&kept[..words], &trailer.to_bytes()].concat() == rig.state().nodes[home].staged);
    let bytes = state_folder(&rig);
    // The second half of the memory only repeats the first.
    let memory = fs::read(rig.path("memory")).unwrap();
    let (first, again) = memory.split_at(memory.len() / 2);
    let used = |bytes: &[u8]| bytes.iter().filter(|&&byte| byte != 0).count();
    assert!(first == again && used(&bytes) - used(again) < 4096 && bytes.len() - again.len() < 3 * 4096);
    for planted in [codec::encode(&PLANTED), rig.play.model.bytes()[1000..1008].to_vec()] {
        assert!(!bytes.windows(planted.len()).any(|window| window == planted));
    }
    rig.next_round();
    rig.until(|_| fs::read(rig.path("masked-upload")).unwrap().is_empty()).await;
}

#[tokio::test(start_paused = true)]
async fn damage_to_one_copy_of_the_memory_is_mended_and_undoes_no_write_ahead() {
    let (mut rig, _) = Rig::running().await;
    rig.invite().await;
    for copy in 0..4 {
        rig.cut_power().await;
        damage(&rig, copy);
        rig.boot();
        rig.until(|state| state.messages.len() == 2 * copy + 3).await;
    }
    // Each boot sends the keys again, and then withdraws.
    let messages = rig.state().messages.clone();
    assert!(messages[0] == messages[1] && messages[3..].chunks(2).all(|again| messages[1..3] == *again));
}

#[tokio::test(start_paused = true)]
async fn a_damaged_or_foreign_state_folder_stops_the_site() {
    let (mut rig, _) = Rig::running().await;
    rig.invite().await;
    rig.cut_power().await;
    rig.play.kits.swap(0, 1);
    rig.boot();
    assert!(matches!(rig.exit().await, Err(Stopped::ForeignState(_))));

    rig.play.kits.swap(0, 1);
    (0..4).for_each(|copy| damage(&rig, copy));
    rig.boot();
    assert!(matches!(rig.exit().await, Err(Stopped::DamagedState(_))));
}

#[tokio::test(start_paused = true)]
async fn a_later_releases_state_folder_stops_the_site_and_is_not_taken_for_damage() {
    let (mut rig, _) = Rig::running().await;
    rig.cut_power().await;
    std::fs::write(rig.path("format-999"), []).unwrap();
    (0..4).for_each(|copy| damage(&rig, copy));
    rig.boot();
    assert!(matches!(rig.exit().await, Err(Stopped::UnknownFormat(..))));
}

#[tokio::test(start_paused = true)]
async fn a_site_that_cannot_store_its_keys_does_not_send_them() {
    let (mut rig, _) = Rig::running().await;
    wardround_faulty_disk::set_full(rig.path(""), true).unwrap();
    rig.announce(Stage::Keys, [rig.play.invitation()]);
    assert!(matches!(rig.exit().await, Err(Stopped::Disk(_))));
    assert_eq!(rig.state().messages, []);
}

#[tokio::test(start_paused = true)]
async fn a_task_is_only_for_a_trainer_with_the_weight_that_the_site_has_given() {
    let mut rig = Rig::new();
    rig.boot();
    rig.upload().await;
    assert_eq!(rig.script.borrow().samples, Some(10..=10));
}

#[tokio::test(start_paused = true)]
async fn an_earlier_releases_folder_is_converted_only_once_a_node_has_answered() {
    let mut rig = Rig::new();
    std::fs::create_dir_all(rig.path("")).unwrap();
    std::fs::write(rig.path("format-2"), "").unwrap();
    rig.state().nodes.iter_mut().for_each(|node| node.dead = true);
    rig.boot();
    tokio::time::sleep(100 * SECOND).await;
    assert!(rig.path("format-2").exists() && !rig.path("memory").exists());

    rig.state().nodes[1].dead = false;
    rig.upload().await;
    assert!(!rig.path("format-2").exists());
}
