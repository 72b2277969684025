use std::fs;

use tokio::time::sleep;
use wardround_identity::{Anchor, Digest, Terms};
use wardround_protocol::{SiteEvent, Stage};
use wardround_site::Stopped;

use crate::fake::{Cluster, Request};
use crate::rig::*;

#[tokio::test(start_paused = true)]
async fn a_log_that_only_grows_passes() {
    let (mut rig, _) = Rig::running().await;
    for _ in 0..3 {
        rig.upload().await;
        rig.state().audit.push("another site's line".into());
        rig.next_round();
    }
    rig.state().finished = true;
    rig.exit().await.unwrap();
    assert_eq!(
        rig.state().requests.iter().filter(|(_, request)| *request == Request::Consistency).count(),
        2
    );
}

#[tokio::test(start_paused = true)]
async fn a_rewritten_log_stops_the_site_for_good_even_across_a_reboot() {
    let (mut rig, _) = Rig::running().await;
    rig.upload().await;
    rig.next_round();
    sleep(SECOND).await;
    rig.cut_power().await;
    rig.state().audit[0] = "as if the site had never been accepted".into();
    rig.boot();
    rig.upload().await;
    assert!(matches!(rig.exit().await, Err(Stopped::HistoryRewritten { .. })));

    let evidence: serde_json::Value =
        serde_json::from_slice(&fs::read(rig.path("evidence.json")).unwrap()).unwrap();
    let kept =
        ["older", "newer"].map(|which| serde_json::from_value(evidence["proof"][which].clone()).unwrap());
    assert_eq!(rig.receipts(), kept as [wardround_protocol::Receipt; 2]);
    let requests = rig.state().requests.len();
    rig.boot();
    assert!(matches!(rig.exit().await, Err(Stopped::HistoryRewritten { .. })));
    assert_eq!(rig.state().requests.len(), requests);
}

#[tokio::test(start_paused = true)]
async fn a_new_cluster_key_does_not_excuse_a_log_that_drops_an_earlier_receipt() {
    let (mut rig, _) = Rig::running().await;
    rig.upload().await;
    rig.next_round();
    rig.cut_power().await;
    let root = &mut rig.play.root;
    let rotation = root.rotate([1], Anchor { size: 0, root: Default::default() });
    let key =
        root.node_kit(1, &Terms::default()).cluster.unwrap().key_for(&rotation.body.membership).unwrap();
    rig.cluster = Cluster::new(key, rig.play.kits[0].clone(), rig.play.model.bytes().clone());
    rig.state().audit = vec!["the rotation".into()];
    rig.boot();
    rig.upload().await;
    assert!(matches!(rig.exit().await, Err(Stopped::HistoryRewritten { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_fork_of_the_same_length_stops_the_site() {
    let (mut rig, _) = Rig::running().await;
    rig.upload().await;
    rig.next_round();
    rig.state().audit.clear();
    rig.upload().await;
    assert!(matches!(rig.exit().await, Err(Stopped::HistoryRewritten { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_log_that_was_cut_short_stops_the_site() {
    let (mut rig, _) = Rig::running().await;
    rig.state().audit = vec!["another site's line".into(); 5];
    rig.upload().await;
    rig.next_round();
    rig.state().audit.truncate(2);
    rig.upload().await;
    assert!(matches!(rig.exit().await, Err(Stopped::HistoryRewritten { .. })));
}

#[tokio::test(start_paused = true)]
async fn a_version_that_changes_its_hash_stops_the_site() {
    let (mut rig, _) = Rig::running().await;
    rig.invite().await;
    rig.next_round();
    rig.play.invitation.base.hash = Digest::of(b"a fork");
    rig.announce(Stage::Keys, [rig.play.invitation()]);
    assert!(matches!(rig.exit().await, Err(Stopped::HistoryRewritten { evidence, .. }) if evidence.exists()));
}

#[tokio::test(start_paused = true)]
async fn a_false_receipt_is_not_kept() {
    let (mut rig, home) = Rig::running().await;
    rig.state().nodes[home].corrupts = true;
    rig.upload().await;
    assert_eq!(rig.receipts(), [rig.state().receipt.clone().unwrap()]);
}

#[tokio::test(start_paused = true)]
async fn a_receipt_that_the_end_of_the_study_overtakes_is_still_kept() {
    let (mut rig, _) = Rig::running().await;
    rig.state().receipt_time = SECOND;
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    rig.until(|state| state.receipt.is_some()).await;
    rig.announce(Stage::Confirm, [SiteEvent::Closed]);
    rig.state().finished = true;
    rig.exit().await.unwrap();
    assert_eq!(rig.receipts().len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_torn_last_line_is_dropped_and_its_receipt_fetched_again() {
    let (mut rig, _) = Rig::running().await;
    rig.upload().await;
    rig.cut_power().await;
    let whole = fs::read(rig.path("receipts.jsonl")).unwrap();
    fs::write(rig.path("receipts.jsonl"), &whole[..100]).unwrap();
    wardround_faulty_disk::forget(rig.path("")).unwrap();
    rig.boot();
    rig.until(|_| fs::read(rig.path("receipts.jsonl")).unwrap() == whole).await;
}
