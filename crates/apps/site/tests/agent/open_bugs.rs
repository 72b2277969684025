//! Bugs that are still open. Each test asserts the promise, and `journal/bug-NAME.md` has the cause.

use tokio::time::{Instant, sleep};
use wardround_faulty_disk::{Hindrance, set_hindrance};
use wardround_protocol::{Timing, WithdrawalCause};

use crate::fake::TICK;
use crate::rig::*;
use crate::rounds::cut_in_mid_upload;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: reboot-waits-for-trainer")]
async fn after_a_reboot_the_kept_upload_is_sent_although_the_trainer_cannot_start() {
    let mut rig = cut_in_mid_upload().await;
    rig.script.send_modify(|script| script.not_ready = true);
    rig.boot();
    sleep(120 * SECOND).await;
    assert!(rig.receipts().len() == 1, "known issue: reboot-waits-for-trainer: the upload was not finished");
}

/// This runs in real time, since virtual time stands still while a write hangs.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known issue: slow-site-disk")]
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
    assert!(silence <= limit, "known issue: slow-site-disk: no node heard from it for {silence:?}");
}

/// A coordinator can craft a model on which an update exceeds its limit only if one particular patient is in the records.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: telling-withdrawal")]
async fn the_coordinator_cannot_tell_that_one_sites_update_was_out_of_range() {
    let mut rig = Rig::new();
    rig.script.send_modify(|script| script.value = Some(1e9 * PLANTED));
    rig.boot();
    rig.invite().await;
    rig.until(|_| rig.script.borrow().begun == 1).await;
    sleep(10 * SECOND).await;
    let is_told = withdrew(&rig.state(), WithdrawalCause::OutOfRange);
    assert!(!is_told, "known issue: telling-withdrawal: the site says so under its name");
}
