//! What a lying node can make an agent spend.

use tokio::time::sleep;
use wardround_protocol::{Stage, WithdrawalCause};

use crate::fake::{Request, TICK};
use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_node_that_never_has_room_does_not_make_the_site_spin() {
    let (mut rig, home) = Rig::running().await;
    rig.state().nodes[home].has_no_room = true;
    rig.state().latency = TICK;
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    sleep(10 * SECOND).await;
    let offers = rig.state().requests.iter().filter(|(_, request)| *request == Request::Offer).count();
    assert!((1..=50).contains(&offers), "{offers}");
}

#[tokio::test(start_paused = true)]
async fn endless_voidings_do_not_fill_the_sites_disk_with_receipts() {
    let (mut rig, _) = Rig::running().await;
    rig.upload().await;
    for _ in 0..40 {
        rig.forget_upload();
        rig.state().cursor.voidings += 1;
        rig.until(|state| state.receipt.is_some()).await;
        sleep(SECOND).await;
    }
    assert_eq!(rig.receipts().len(), 16);
}

#[tokio::test(start_paused = true)]
async fn a_model_larger_than_any_is_not_fetched() {
    let (mut rig, _) = Rig::running().await;
    rig.play.invitation.base.bytes = 5 << 30;
    rig.announce(Stage::Keys, [rig.play.invitation()]);
    rig.until(|state| withdrew(state, WithdrawalCause::CoordinatorMisbehaved)).await;
    assert_eq!(rig.transfers(), []);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_answers_every_poll_at_once_does_not_make_the_site_spin() {
    let (rig, home) = Rig::running().await;
    rig.state().nodes[home].never_holds_polls = true;
    rig.state().latency = TICK;
    sleep(10 * SECOND).await;
    assert!(rig.state().requests.len() <= 50);
}
