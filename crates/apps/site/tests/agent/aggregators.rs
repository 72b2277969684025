//! A site whose own node is an aggregator that lies.

use tokio::time::sleep;
use wardround_protocol::{Refusal, SMALL_UPLOAD_BYTES, Stage};
use wardround_site::Stopped;

use crate::fake::{Lie, Request};
use crate::play::Play;
use crate::rig::*;

/// The agent is polling an aggregator, which this returns too.
pub async fn behind_a_liar(play: Play, lie: Lie) -> (Rig, usize) {
    let (mut rig, home) = (Rig::of(play), Rig::running().await.1);
    rig.play.kits[0].nodes[home].voter = false;
    rig.state().nodes[home].lie = Some(lie);
    rig.boot();
    rig.until(|state| state.last_held == Some(home)).await;
    (rig, home)
}

async fn uploads_despite(lie: Lie) {
    let (mut rig, aggregator) = behind_a_liar(Play::with_parameters(SMALL_UPLOAD_BYTES / 3), lie).await;
    rig.upload().await;
    assert!(rig.state().requests.contains(&(aggregator, Request::Offer)));
    assert_eq!(rig.receipts(), Vec::from_iter(rig.state().receipt.clone()));
}

#[tokio::test(start_paused = true)]
async fn an_upload_that_an_aggregator_refuses_goes_to_a_replica() {
    uploads_despite(Lie::RefusesUploads).await;
}

#[tokio::test(start_paused = true)]
async fn a_site_keeps_no_receipt_that_only_an_aggregator_gives() {
    uploads_despite(Lie::ForgesReceipts).await;
}

#[tokio::test(start_paused = true)]
async fn an_aggregator_that_denies_a_receipt_does_not_stop_the_site() {
    let (mut rig, _) = behind_a_liar(Play::new(), Lie::DeniesReceipts).await;
    for _ in 0..2 {
        rig.upload().await;
        rig.next_round();
    }
    sleep(SECOND).await;
    rig.state().finished = true;
    rig.exit().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_site_joins_a_round_that_its_aggregator_hides() {
    for lie in [Lie::HidesEvents, Lie::DropsEvents] {
        let (rig, _) = behind_a_liar(Play::new(), lie).await;
        rig.announce(Stage::Keys, [rig.play.invitation()]);
        sleep(1800 * SECOND).await;
        // A site that has the round's cursor does not ask for its events again.
        assert_eq!(rig.state().messages.is_empty(), lie == Lie::DropsEvents);
        takes_part_in_the_next_round(rig).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_site_leaves_an_aggregator_that_swallows_its_messages() {
    let (rig, _) = behind_a_liar(Play::new(), Lie::SwallowsMessages).await;
    rig.announce(Stage::Keys, [rig.play.invitation()]);
    sleep(1800 * SECOND).await;
    takes_part_in_the_next_round(rig).await;
}

#[tokio::test(start_paused = true)]
async fn only_a_replica_can_end_a_sites_study_or_revoke_it() {
    for lie in [Lie::EndsTheStudy, Lie::RevokesTheSite] {
        let (mut rig, aggregator) = behind_a_liar(Play::new(), Lie::DeniesReceipts).await;
        rig.state().nodes[aggregator].lie = Some(lie);
        sleep(60 * SECOND).await;
        rig.upload().await;
        rig.state().refusal = Some(Refusal::Revoked);
        assert!(matches!(rig.exit().await, Err(Stopped::ShutOut(Refusal::Revoked))));
    }
}

#[tokio::test(start_paused = true)]
async fn a_site_stays_at_its_aggregator_while_a_round_waits_for_others_and_returns_after_missing_one() {
    let (mut rig, aggregator) = behind_a_liar(Play::new(), Lie::DeniesReceipts).await;
    rig.upload().await;
    sleep(1800 * SECOND).await;
    assert_eq!(rig.state().last_held, Some(aggregator));
    rig.next_round();
    rig.invite().await;
    sleep(1800 * SECOND).await;
    assert_ne!(rig.state().last_held, Some(aggregator));
    rig.next_round();
    rig.upload().await;
    sleep(7200 * SECOND).await;
    assert_eq!(rig.state().last_held, Some(aggregator));
}

async fn takes_part_in_the_next_round(mut rig: Rig) {
    rig.next_round();
    rig.upload().await;
}
