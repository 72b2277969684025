//! A site whose own trainer or disk is slow still does all that it can.

use tokio::time::{Instant, sleep};
use wardround_faulty_disk::{Hindrance, set_hindrance};
use wardround_protocol::{Poll, SiteMessage, Stage, Timing};

use crate::fake::TICK;
use crate::rig::*;
use crate::rounds::cut_in_mid_upload;

#[tokio::test(start_paused = true)]
async fn after_a_reboot_the_kept_upload_is_sent_although_the_trainer_cannot_start() {
    let mut rig = cut_in_mid_upload().await;
    rig.script.send_modify(|script| script.not_ready = true);
    rig.boot();
    sleep(120 * SECOND).await;
    assert!(rig.receipts().len() == 1, "the upload was not finished");
}

/// This runs in real time, since virtual time stands still while a write hangs.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_stays_online_while_its_disk_is_slow_to_store_the_upload() {
    let (mut rig, _) = Rig::running().await;
    // No poll is held, so a site that is online keeps sending them.
    rig.state().nodes.iter_mut().for_each(|node| node.never_holds_polls = true);
    let hinder =
        |rig: &Rig, hanging| set_hindrance(rig.path(""), &Hindrance { hanging, slowdown: 1.0 }).unwrap();
    hinder(&rig, vec!["masked-upload".into()]);
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);

    let (began, limit) = (Instant::now(), Timing::default().online_after_poll());
    let (mut requests, mut heard_at) = (0, began);
    while heard_at.elapsed() <= limit && began.elapsed() < 60 * SECOND {
        sleep(TICK).await;
        if std::mem::replace(&mut requests, rig.state().requests.len()) != requests {
            heard_at = Instant::now();
        }
    }
    let (silence, bytes_sent) = (heard_at.elapsed(), rig.state().bytes_in);
    hinder(&rig, Vec::new());
    assert_eq!(bytes_sent, 0);
    rig.until(|_| rig.receipts().len() == 1).await;
    assert!(silence <= limit, "no node heard from it for {silence:?}");
}

#[tokio::test(start_paused = true)]
async fn a_site_rests_until_its_trainer_has_started_and_then_joins_the_round_under_way() {
    let mut rig = rebooted_without_a_trainer().await;
    rig.next_round();
    let messages = rig.state().messages.len();
    let polls = rig.state().polls.len();
    rig.announce(Stage::Keys, [rig.play.invitation()]);
    sleep(10 * SECOND).await;
    let later = rig.state().polls.len();
    sleep(50 * SECOND).await;
    assert_eq!(rig.state().messages.len(), messages);
    assert!(rig.state().polls[later..].iter().all(|poll| poll.resting));
    assert!((10..100).contains(&(rig.state().polls.len() - polls)));

    rig.script.send_modify(|script| script.not_ready = false);
    assert!(rig.until(|state| state.messages.len() > messages).await < SECOND / 10);
    rig.until(|_| rig.script.borrow().begun == 2).await;
    assert!(matches!(rig.state().messages[messages..], [SiteMessage::Keys(_)]));
    rig.until(|state| !state.polls.last().unwrap().resting).await;
}

#[tokio::test(start_paused = true)]
async fn an_agent_whose_trainer_cannot_start_exits_when_the_study_ends() {
    let mut rig = rebooted_without_a_trainer().await;
    rig.state().finished = true;
    rig.exit().await.unwrap();
}

/// This runs in real time, since virtual time stands still while a write hangs.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_whose_disk_hangs_falls_silent_once_its_round_has_ended() {
    let (mut rig, _) = Rig::running().await;
    rig.state().nodes.iter_mut().for_each(|node| node.never_holds_polls = true);
    let hinder =
        |rig: &Rig, hanging| set_hindrance(rig.path(""), &Hindrance { hanging, slowdown: 1.0 }).unwrap();
    hinder(&rig, vec!["masked-upload".into()]);
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    // The fake node's record shows a probe as a poll with no hold.
    let is_probe = |poll: &Poll| poll.hold_ms == 0 && poll.after.stage == Stage::Upload;
    rig.until(|state| state.polls.iter().rev().take(3).all(is_probe)).await;
    rig.next_round();

    let (began, limit) = (Instant::now(), Timing::default().online_after_poll());
    let (mut polls, mut heard_at) = (0, began);
    while heard_at.elapsed() <= limit && began.elapsed() < 60 * SECOND {
        sleep(TICK).await;
        if std::mem::replace(&mut polls, rig.state().polls.len()) != polls {
            heard_at = Instant::now();
        }
    }
    let silence = heard_at.elapsed();
    hinder(&rig, Vec::new());
    assert!(silence > limit);
}

/// Its upload has been accepted, and the round is still open.
async fn rebooted_without_a_trainer() -> Rig {
    let mut rig = cut_in_mid_upload().await;
    rig.script.send_modify(|script| script.not_ready = true);
    rig.boot();
    rig.until(|_| rig.receipts().len() == 1).await;
    rig
}
