//! The agent gives its trainer all of the time box that its own link leaves.

use std::time::Duration;

use crate::fake::PIECE;
use crate::rig::*;

const BOX: Duration = Duration::from_secs(600);

fn boxed() -> Rig {
    let mut rig = Rig::new();
    rig.play.sign_charter(|charter| charter.least_training_ms = 1_000);
    rig.play.invitation.expected_training_ms = BOX.as_millis() as u64;
    rig.boot();
    rig
}

fn time_left(rig: &Rig) -> Duration {
    rig.script.borrow().time_left.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_queue_at_the_nodes_does_not_shorten_the_next_rounds_training() {
    let mut rig = boxed();
    rig.state().receipt_time = 20 * SECOND;
    for _ in 0..3 {
        rig.upload().await;
        assert!(time_left(&rig) > BOX - 2 * SECOND, "{:?}", time_left(&rig));
        rig.next_round();
    }
}

#[tokio::test(start_paused = true)]
async fn a_thin_uplink_is_allowed_for_in_the_first_round_although_the_download_was_fast() {
    let mut rig = boxed();
    rig.state().own_link_piece_time = 10 * SECOND;
    rig.upload().await;
    let upload = 10 * SECOND.mul_f64(rig.upload_bytes() as f64 / PIECE as f64);
    let allowed = BOX - time_left(&rig);
    assert!(upload < allowed && allowed < upload.mul_f64(1.1) + 10 * SECOND, "{allowed:?} for {upload:?}");
}

#[tokio::test(start_paused = true)]
async fn a_thin_uplink_is_allowed_for_although_its_test_takes_a_tenth_of_a_short_box() {
    let (mut rig, test_takes) = (boxed(), Duration::from_millis(300));
    rig.play.invitation.expected_training_ms = 3_000;
    rig.state().own_link_piece_time = test_takes.mul_f64(PIECE as f64 / f64::from(32 << 10));
    rig.upload().await;
    assert!(time_left(&rig) < 3 * SECOND - test_takes, "{:?}", time_left(&rig));
}

#[tokio::test(start_paused = true)]
async fn a_site_that_hears_of_its_round_late_still_stops_when_the_box_ends() {
    let mut rig = boxed();
    rig.state().round_age_ms = Some(200_000);
    rig.upload().await;
    assert_eq!(time_left(&rig).as_secs_f64().round(), 400.0);
}
