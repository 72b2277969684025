use std::time::Duration;

use tokio::time::sleep;
use wardround_protocol::{SiteEvent, Stage};

use crate::fake::{PIECE, Request, TICK};
use crate::rig::*;

/// The agent has sent one piece of its upload to its home node, at a piece in `piece_time`.
async fn uploading(piece_time: Duration) -> (Rig, usize) {
    let (mut rig, home) = Rig::running().await;
    let formed = rig.form_cohort().await;
    rig.until(|_| rig.script.borrow().begun == 1).await;
    rig.state().piece_time = piece_time;
    rig.open_uploads(&formed);
    rig.until(|state| state.bytes_in == PIECE).await;
    (rig, home)
}

async fn accepted(rig: &Rig) -> Duration {
    rig.until(|_| rig.receipts().len() == 1).await
}

#[tokio::test(start_paused = true)]
async fn a_broken_upload_resumes_at_the_same_node_and_byte() {
    let (rig, home) = uploading(SECOND).await;
    rig.state().cut_at = Some(100_001);
    accepted(&rig).await;
    assert_eq!(rig.transfers().last(), Some(&(home, Request::Upload { offset: 100_001 })));
    assert_eq!(rig.state().bytes_in, rig.upload_bytes());
}

#[tokio::test(start_paused = true)]
async fn an_upload_resumes_after_the_sites_own_link_was_down_however_long() {
    for outage in 1..=12 {
        let (rig, _) = uploading(SECOND / 100).await;
        rig.state().nodes.iter_mut().for_each(|node| node.dead = true);
        sleep(outage * SECOND).await;
        rig.state().nodes.iter_mut().for_each(|node| node.dead = false);
        accepted(&rig).await;
        assert_eq!(rig.state().bytes_in, rig.upload_bytes());
    }
}

#[tokio::test(start_paused = true)]
async fn an_upload_goes_elsewhere_when_its_node_dies() {
    let (rig, home) = uploading(SECOND / 100).await;
    rig.state().nodes[home].dead = true;
    assert!(accepted(&rig).await < SECOND / 2);
}

#[tokio::test(start_paused = true)]
async fn an_upload_goes_elsewhere_when_its_node_is_paused() {
    let (rig, home) = uploading(SECOND / 100).await;
    rig.state().nodes[home].paused = true;
    assert!(accepted(&rig).await < 3 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_is_quicker_than_a_probe_leaves_a_paused_node_with_the_poll() {
    let (rig, home) = uploading(SECOND / 5).await;
    rig.state().nodes[home].paused = true;
    rig.state().piece_time = Duration::ZERO;
    let took = accepted(&rig).await;
    assert!(took < 2 * SECOND, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_makes_progress_is_not_abandoned_with_the_poll() {
    let (rig, home) = uploading(5 * SECOND).await;
    rig.state().nodes[home].drops_polls = true;
    accepted(&rig).await;
    assert_eq!(rig.transfers()[1..], [(home, Request::Upload { offset: 0 })]);
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_trickles_on_leaves_a_node_that_has_stepped_aside() {
    let (rig, home) = uploading(5 * SECOND).await;
    rig.state().nodes[home].has_stepped_aside = true;
    accepted(&rig).await;
    assert_ne!(rig.transfers().last().unwrap().0, home);
}

#[tokio::test(start_paused = true)]
async fn an_accepted_upload_is_not_sent_again_when_its_node_dies_before_answering() {
    let (rig, home) = uploading(SECOND).await;
    rig.state().receipt_time = SECOND;
    rig.until(|state| state.receipt.is_some()).await;
    rig.state().nodes[home].dead = true;
    accepted(&rig).await;
    assert_eq!(rig.state().bytes_in, rig.upload_bytes());
}

#[tokio::test(start_paused = true)]
async fn a_voided_upload_is_sent_again_without_training_again() {
    let (mut rig, _) = Rig::running().await;
    rig.upload().await;
    rig.forget_upload();
    rig.state().cursor.voidings += 1;
    rig.until(|_| rig.receipts().len() == 2).await;
    assert_eq!(rig.script.borrow().begun, 1);
}

#[tokio::test(start_paused = true)]
async fn closing_cancels_an_upload() {
    let (rig, _) = uploading(SECOND).await;
    rig.announce(Stage::Confirm, [SiteEvent::Closed]);
    sleep(60 * SECOND).await;
    assert_eq!(rig.state().bytes_in, PIECE);
}

#[tokio::test(start_paused = true)]
async fn a_broken_download_resumes_at_the_same_node_and_byte() {
    let (mut rig, home) = Rig::running().await;
    rig.state().cut_at = Some(100_001);
    rig.upload().await;
    assert_eq!(rig.transfers()[1], (home, Request::Model { offset: 100_001 }));
    assert_eq!(rig.state().bytes_out, rig.play.model.bytes().len());
}

#[tokio::test(start_paused = true)]
async fn a_download_goes_on_at_another_node_and_in_a_later_round() {
    let (mut rig, home) = Rig::running().await;
    rig.state().piece_time = SECOND;
    rig.invite().await;
    rig.until(|state| state.bytes_out == PIECE).await;
    rig.state().nodes[home].dead = true;
    rig.until(|state| state.bytes_out == 2 * PIECE).await;
    for _ in 0..2 {
        rig.next_round();
        rig.upload().await;
    }
    assert_eq!(rig.state().bytes_out, rig.play.model.bytes().len());
}

#[tokio::test(start_paused = true)]
async fn a_model_that_fails_its_hash_is_fetched_elsewhere_and_never_trained_on() {
    let (mut rig, home) = Rig::running().await;
    rig.state().nodes[home].corrupts = true;
    rig.invite().await;
    rig.until(|_| rig.script.borrow().begun == 1).await;
    assert_eq!(rig.state().bytes_out, 2 * rig.play.model.bytes().len());
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_resumes_after_the_sites_own_link_was_down_however_briefly() {
    for outage in 1..=12 {
        let (rig, _) = uploading(2 * SECOND).await;
        // The fake notices a dead link when a piece ends, so the outage starts just before that.
        sleep(2 * SECOND - 2 * TICK).await;
        rig.state().nodes.iter_mut().for_each(|node| node.dead = true);
        sleep(2 * TICK + outage * TICK).await;
        rig.state().nodes.iter_mut().for_each(|node| node.dead = false);
        accepted(&rig).await;
        assert_eq!(rig.state().bytes_in, rig.upload_bytes());
    }
}

#[tokio::test(start_paused = true)]
async fn a_slow_upload_waits_for_a_node_that_is_paused_for_less_than_it_would_take_to_start_over() {
    let (rig, home) = uploading(10 * SECOND).await;
    rig.state().nodes[home].paused = true;
    sleep(9 * SECOND).await;
    rig.state().nodes[home].paused = false;
    accepted(&rig).await;
    assert_eq!(rig.transfers()[1..], [(home, Request::Upload { offset: 0 })]);
}

#[tokio::test(start_paused = true)]
async fn an_upload_goes_to_a_node_that_has_room() {
    let (mut rig, home) = Rig::running().await;
    rig.state().nodes[home].has_no_room = true;
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    assert!(accepted(&rig).await < 2 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_answers_an_upload_promptly_is_not_probed_as_well() {
    let (mut rig, home) = Rig::running().await;
    rig.state().nodes[home].has_no_room = true;
    rig.state().receipt_time = SECOND / 10;
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    accepted(&rig).await;
    assert!(!rig.state().requests.iter().any(|&(node, request)| node != home && request == Request::Poll));
}
