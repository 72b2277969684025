//! The agent holds to the terms that its hospital approved.

use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_delayed_download_does_not_shorten_training_below_the_signed_least() {
    let mut rig = Rig::new();
    rig.play.sign_charter(|charter| charter.least_training_ms = 40_000);
    rig.play.invitation.expected_training_ms = 60_000;
    rig.state().piece_time = 5 * SECOND;
    rig.boot();
    rig.invite().await;
    assert!(rig.until(|_| rig.script.borrow().begun == 1).await > 30 * SECOND);
    assert_eq!(rig.script.borrow().time_left, Some(40 * SECOND));
}
