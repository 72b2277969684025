//! A site whose own node is an aggregator that lies.

use tokio::time::sleep;
use wardround_protocol::SMALL_UPLOAD_BYTES;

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
