use tokio::time::sleep;
use wardround_protocol::{SiteEvent, Stage};

use crate::fake::Request;
use crate::play::SITES;
use crate::rig::*;

fn last_polled(rig: &Rig) -> usize {
    rig.state().requests.iter().rfind(|(_, request)| *request == Request::Poll).unwrap().0
}

#[tokio::test(start_paused = true)]
async fn sites_spread_over_all_nodes() {
    let (mut rig, mut homes) = (Rig::new(), [0; 3]);
    for site in 0..SITES {
        rig.play.kits.swap(0, site);
        rig.boot();
        sleep(SECOND).await;
        homes[last_polled(&rig)] += 1;
        rig.cut_power().await;
    }
    assert!(homes.iter().all(|&sites| sites >= SITES / 5), "{homes:?}");
}

#[tokio::test(start_paused = true)]
async fn two_dead_nodes_cost_a_moment() {
    let (mut rig, home) = Rig::running().await;
    (0..2).for_each(|step| rig.state().nodes[(home + step) % 3].dead = true);
    assert!(rig.invite().await < SECOND / 4);
}

#[tokio::test(start_paused = true)]
async fn a_paused_node_costs_at_most_three_seconds() {
    let (mut rig, home) = Rig::running().await;
    rig.invite().await;
    sleep(3 * SECOND).await;
    rig.state().nodes[home].paused = true;
    assert!(rig.ask(Stage::Deal, SiteEvent::Committee(rig.play.committee().into())).await < 3 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn in_short_rounds_a_paused_node_costs_little_more_than_an_election() {
    let (mut rig, home) = Rig::running().await;
    rig.invite().await;
    rig.state().nodes[home].paused = true;
    assert!(rig.ask(Stage::Deal, SiteEvent::Committee(rig.play.committee().into())).await < 3 * SECOND / 2);
}

#[tokio::test(start_paused = true)]
async fn heartbeats_keep_one_poll_open_and_their_end_is_noticed_as_soon_as_a_missing_answer() {
    let (mut rig, home) = Rig::running().await;
    rig.state().nodes[home].sends_heartbeats = true;
    rig.invite().await;
    sleep(SECOND).await;
    let polls = |rig: &Rig| rig.state().requests.iter().filter(|(_, it)| *it == Request::Poll).count();
    let before = polls(&rig);
    sleep(20 * SECOND).await;
    assert_eq!(polls(&rig), before);
    rig.state().nodes[home].paused = true;
    assert!(rig.ask(Stage::Deal, SiteEvent::Committee(rig.play.committee().into())).await < 3 * SECOND / 2);
}

#[tokio::test(start_paused = true)]
async fn a_message_that_is_stuck_at_a_paused_node_moves_on_with_the_poll() {
    let (mut rig, home) = Rig::running().await;
    rig.invite().await;
    rig.state().latency = SECOND / 10;
    rig.announce(Stage::Deal, [SiteEvent::Committee(rig.play.committee().into())]);
    sleep(SECOND / 20).await;
    rig.state().nodes[home].paused = true;
    assert!(rig.until(|state| state.messages.len() == 2).await < 3 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_site_goes_home_once_its_node_is_back() {
    let (rig, home) = Rig::running().await;
    rig.state().nodes[home].dead = true;
    sleep(60 * SECOND).await;
    assert_ne!(last_polled(&rig), home);
    rig.state().nodes[home].dead = false;
    sleep(30 * SECOND).await;
    assert_eq!(last_polled(&rig), home);
}

#[tokio::test(start_paused = true)]
async fn going_home_does_not_take_an_upload_from_a_healthy_node() {
    let (mut rig, home) = Rig::running().await;
    rig.state().nodes[home].dead = true;
    rig.state().receipt_time = 25 * SECOND;
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    let whole = rig.upload_bytes();
    rig.until(|state| state.bytes_in == whole).await;
    rig.state().nodes[home].dead = false;
    rig.until(|_| rig.receipts().len() == 1).await;
    assert_eq!(rig.state().last_held, Some(home));
    assert!(!rig.state().requests.contains(&(home, Request::Offer)));
}

#[tokio::test(start_paused = true)]
async fn a_long_outage_is_met_with_few_requests_and_a_prompt_return() {
    let (mut rig, _) = Rig::running().await;
    rig.state().refusal = Some(wardround_protocol::Refusal::Malformed);
    sleep(3600 * SECOND).await;
    assert!(rig.state().requests.len() < 1000);
    rig.state().refusal = None;
    assert!(rig.invite().await < 16 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn a_machine_on_which_everything_is_slow_still_uploads_once() {
    let (mut rig, _) = Rig::running().await;
    let formed = rig.form_cohort().await;
    rig.until(|_| rig.script.borrow().begun == 1).await;
    rig.state().piece_time = 3 * SECOND;
    rig.open_uploads(&formed);
    rig.until(|state| state.bytes_in > 0).await;
    rig.state().latency = 8 * SECOND;
    rig.until(|_| rig.receipts().len() == 1).await;
    assert_eq!(rig.state().bytes_in, rig.upload_bytes());
    rig.next_round();
    rig.upload().await;
    assert_eq!(rig.state().bytes_in, 2 * rig.upload_bytes());
}

#[tokio::test(start_paused = true)]
async fn a_site_whose_link_was_broken_for_half_a_minute_is_back_within_two_seconds() {
    for _ in 0..8 {
        let (mut rig, _) = Rig::running().await;
        rig.state().nodes.iter_mut().for_each(|node| node.dead = true);
        sleep(30 * SECOND).await;
        rig.state().nodes.iter_mut().for_each(|node| node.dead = false);
        assert!(rig.invite().await < 2 * SECOND);
    }
}

#[tokio::test(start_paused = true)]
async fn in_short_rounds_a_stuck_message_costs_little_more_than_an_election() {
    let (mut rig, home) = Rig::running().await;
    rig.invite().await;
    rig.state().swallows = Some(Request::Send);
    rig.announce(Stage::Deal, [SiteEvent::Committee(rig.play.committee().into())]);
    rig.until(|state| state.swallows.is_none()).await;
    rig.state().nodes[home].paused = true;
    let took = rig.until(|state| state.messages.len() == 2).await;
    assert!(took < 3 * SECOND / 2, "{took:?}");
}

#[tokio::test(start_paused = true)]
async fn a_message_on_a_connection_that_died_unnoticed_is_sent_again() {
    let (mut rig, _) = Rig::running().await;
    rig.state().swallows = Some(Request::Send);
    assert!(rig.invite().await < 32 * SECOND);
}

#[tokio::test(start_paused = true)]
async fn on_a_network_declared_slow_a_site_stays_with_its_first_node() {
    let mut rig = Rig::new();
    rig.play.kits[0].round_trip = 1000.try_into().unwrap();
    rig.state().latency = 3 * SECOND;
    rig.boot();
    sleep(SECOND).await;
    rig.invite().await;
    let first = rig.state().requests[0].0;
    rig.state().latency = 9 * SECOND;
    sleep(60 * SECOND).await;
    assert!(rig.state().requests.iter().all(|(node, _)| *node == first));
}

#[tokio::test(start_paused = true)]
async fn a_site_on_a_slow_machine_settles_on_one_node() {
    let (mut rig, _) = Rig::running().await;
    rig.invite().await;
    rig.state().latency = 3 * SECOND;
    sleep(120 * SECOND).await;
    rig.state().requests.clear();
    sleep(120 * SECOND).await;
    let last = last_polled(&rig);
    assert!(rig.state().requests.iter().all(|(node, _)| *node == last));
}
