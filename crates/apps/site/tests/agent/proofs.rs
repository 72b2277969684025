//! The agent sends its words while it proves, and the trailer follows however long that takes.

use std::cell::{Cell, RefCell};
use std::path::PathBuf;
use std::time::Duration;

use tokio::time::sleep;
use wardround_protocol::{SiteEvent, Stage, WithdrawalCause};
use wardround_site::stored_memory;

use crate::fake::{Request, TICK};
use crate::play::*;
use crate::rig::*;

const PROOF: Duration = Duration::from_secs(100);

thread_local! {
    static STATE_FOLDER: RefCell<PathBuf> = RefCell::default();
    static JOBS_SINCE_SIGNING: Cell<u32> = const { Cell::new(0) };
}

/// Once the agent has recorded its upload, its first blocking job is the proof.
fn only_the_first_proof_is_slow() -> Duration {
    let memory = STATE_FOLDER.with_borrow(|folder| stored_memory(folder));
    if memory.is_some_and(|memory| memory.secrets_for_inquest(ROUND).is_some()) {
        JOBS_SINCE_SIGNING.set(JOBS_SINCE_SIGNING.get() + 1);
    }
    if JOBS_SINCE_SIGNING.get() == 1 { PROOF } else { Duration::ZERO }
}

/// The agent's home node has all its words, and its proof has just begun.
async fn proving(mut rig: Rig) -> (Rig, Formed, usize) {
    STATE_FOLDER.set(rig.path(""));
    wardround_threads::simulate(only_the_first_proof_is_slow);
    rig.boot();
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    rig.until(|state| state.bytes_in >= state.word_bytes).await;
    sleep(2 * SECOND).await;
    let (home, words) = (rig.transfers().last().unwrap().0, rig.state().word_bytes);
    assert_eq!(rig.state().bytes_in, words);
    (rig, formed, home)
}

fn uploads(rig: &Rig) -> Vec<(usize, Request)> {
    rig.transfers().into_iter().filter(|(_, request)| matches!(request, Request::Upload { .. })).collect()
}

#[tokio::test(start_paused = true)]
async fn a_quick_proof_goes_in_the_same_request_as_the_words() {
    let (mut rig, home) = Rig::running().await;
    let formed = rig.upload().await;
    assert_eq!(uploads(&rig), [(home, Request::Upload { offset: 0 })]);
    assert_eq!(rig.state().requests.iter().filter(|(_, request)| *request == Request::Offer).count(), 1);
    rig.verify_upload(&formed);
}

#[tokio::test(start_paused = true)]
async fn a_slow_proof_follows_in_a_second_request_as_soon_as_it_is_made() {
    let (rig, formed, home) = proving(Rig::new()).await;
    let waited = rig.until(|_| rig.receipts().len() == 1).await;
    assert!((PROOF - 3 * SECOND..PROOF - SECOND).contains(&waited), "{waited:?}");
    let words = rig.state().word_bytes;
    assert_eq!(uploads(&rig), [0, words].map(|offset| (home, Request::Upload { offset })));
    assert_eq!(rig.upload_bytes(), rig.state().bytes_in);
    assert!(rig.state().requests.iter().filter(|(_, request)| *request == Request::Offer).count() <= 22);
    rig.verify_upload(&formed);
}

#[tokio::test(start_paused = true)]
async fn the_words_go_to_another_node_during_the_proof_if_theirs_dies() {
    let (rig, formed, home) = proving(Rig::new()).await;
    rig.state().nodes[home].dead = true;
    assert!(rig.until(|state| state.bytes_in == 2 * state.word_bytes).await < 10 * SECOND);
    rig.until(|_| rig.receipts().len() == 1).await;
    rig.verify_upload(&formed);
}

#[tokio::test(start_paused = true)]
async fn a_site_that_is_proving_answers_as_a_holder_at_once() {
    let (mut rig, formed, _) = proving(Rig::new()).await;
    let play = &mut rig.play;
    play.tell_each(1..SITES, Stage::Upload, |play, site| SiteEvent::Placement(play.placement(&formed, site)));
    (1..SITES).for_each(|site| drop(play.train(site, 0.1)));
    let sealed = SiteEvent::Sealed(play.seal(&formed, &[play.ring_index_of(&formed, 0)]).into());
    assert!(rig.ask(Stage::Confirm, sealed).await < SECOND / 10);
    assert!(rig.play.sent.confirmations.contains_key(&0));
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_between_the_words_and_the_trailer_ends_in_a_withdrawal_and_no_more_bytes() {
    let (mut rig, _, _) = proving(Rig::new()).await;
    rig.cut_power().await;
    rig.boot();
    rig.until(|state| withdrew(state, WithdrawalCause::UpdateLost)).await;
    sleep(2 * PROOF).await;
    let words = rig.state().word_bytes;
    assert_eq!(
        (rig.script.borrow().begun, rig.state().bytes_in),
        (2, words),
        "it trains for the next attempt"
    );
    assert!(std::fs::read(rig.path("masked-upload")).unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_power_cut_within_the_trailer_is_followed_by_the_rest_of_the_same_trailer() {
    let (mut rig, formed, home) = proving(Rig::new()).await;
    let cut = rig.state().word_bytes + 100;
    rig.state().cut_at = Some(cut);
    rig.until(|state| state.bytes_in == cut).await;
    rig.cut_power().await;
    rig.state().nodes.iter_mut().enumerate().for_each(|(id, node)| node.dead = id != home);
    rig.boot();
    rig.until(|_| rig.receipts().len() == 1).await;
    assert_eq!(rig.upload_bytes(), rig.state().bytes_in);
    rig.verify_upload(&formed);
}

#[tokio::test(start_paused = true)]
async fn a_slow_prover_is_allowed_for_in_the_next_time_box() {
    let mut rig = Rig::new();
    rig.play.sign_charter(|charter| charter.least_training_ms = 1_000);
    rig.play.invitation.expected_training_ms = 600_000;
    let (mut rig, _, _) = proving(rig).await;
    rig.until(|_| rig.receipts().len() == 1).await;
    rig.next_round();
    rig.upload().await;
    let allowed = 600 * SECOND - rig.script.borrow().time_left.unwrap();
    assert!((PROOF..PROOF.mul_f64(1.1)).contains(&allowed), "{allowed:?}");
}

#[tokio::test(start_paused = true)]
async fn a_node_that_asks_for_the_trailer_again_and_again_is_left() {
    let (mut rig, home) = Rig::running().await;
    rig.state().nodes[home].ignores_trailers = true;
    rig.state().latency = TICK;
    rig.upload().await;
    assert_eq!(uploads(&rig).len(), 2);
}

/// The slow link sends a piece a second.
#[tokio::test(start_paused = true)]
async fn zeros_and_a_dense_update_leave_in_the_same_pieces_at_the_same_times() {
    let mut seen = Vec::new();
    for value in [0.0, 1e-30, PLANTED] {
        let (mut rig, _) = Rig::running().await;
        rig.script.send_modify(|script| script.value = Some(value));
        let formed = rig.form_cohort().await;
        rig.until(|_| rig.script.borrow().begun == 1).await;
        rig.state().piece_time = SECOND;
        rig.open_uploads(&formed);
        rig.until(|state| state.bytes_in > 0).await;
        let mut pace = Vec::new();
        while rig.state().receipt.is_none() {
            let before = rig.state().bytes_in;
            pace.push((before, rig.until(|state| state.bytes_in > before).await));
        }
        seen.push(pace);
    }
    assert!(seen[0].len() > 10 && seen.iter().all(|pace| *pace == seen[0]), "{seen:?}");
}
