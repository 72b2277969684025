//! With differential privacy, nothing that the trainer does shows, and nothing makes the agent exceed its budget.

use std::fs;
use std::mem::discriminant;
use std::path::Path;
use std::time::Duration;

use tokio::time::Instant;
use wardround_identity::{Digest, Name};
use wardround_protocol::privacy::Unit;
use wardround_protocol::{Poll, Stage, WithdrawalCause};
use wardround_site::budget::{Budget, BudgetError, Limit};
use wardround_site::{Stopped, stored_memory};
use wardround_trainer::Failure;

use crate::play::*;
use crate::rig::*;

const UPLOADS: u32 = 3;
/// So little noise that a test can tell from one site's words whether they hold its update.
const EPSILON: f64 = 100.0;

#[tokio::test(start_paused = true)]
async fn a_sound_trainer_a_nan_a_huge_update_a_crash_and_a_hang_look_alike() {
    type Change = fn(&mut Script);
    let trainers: [(Change, bool); 6] = [
        (|_| {}, true),
        (|script| script.value = Some(1e9 * PLANTED), true),
        (|script| script.value = Some(f32::NAN), false),
        (|script| script.fails = Some(Failure::NotFinite("w".into())), false),
        (|script| script.fails = Some(Failure::Crashed("was killed".into())), false),
        (|script| script.hangs = true, false),
    ];
    let mut seen = Vec::new();
    for (change, is_counted) in trainers {
        let mut rig = approved();
        rig.script.send_modify(change);
        rig.boot();
        let began = Instant::now();
        let formed = rig.form_cohort().await;
        rig.open_uploads(&formed);
        rig.until(|state| state.offered.is_some()).await;
        let offered_after = began.elapsed();
        rig.until(|state| state.receipt.is_some()).await;
        assert_eq!(holds_update(&rig, &formed), is_counted);
        assert_eq!(paid(&rig), 1);
        let bytes = rig.uploaded().len();
        rig.verify_upload(&formed);
        // The polls of the next round could report on this one.
        rig.next_round();
        rig.form_cohort().await;
        let messages = Vec::from_iter(rig.state().messages.iter().map(discriminant));
        let polls = Vec::from_iter(rig.state().polls.iter().map(|poll| Poll { hold_ms: 0, ..*poll }));
        assert!(polls.iter().all(|poll| poll.training.is_none()));
        seen.push((offered_after, (messages, polls, bytes, rig.transfers().len())));
    }
    for (offered_after, what) in &seen {
        assert!(offered_after.abs_diff(seen[0].0) < Duration::from_millis(200), "{seen:?}");
        assert_eq!(*what, seen[0].1);
    }
}

/// The coordinator aborts a round as soon as the trainer has begun, and so chooses how much of the next round is left
/// for it. If that could fall between the times with and without one patient, the site's whole update would show them.
#[tokio::test(start_paused = true)]
async fn a_trainer_that_keeps_to_the_least_time_is_counted_although_the_coordinator_kept_it_busy() {
    for (seconds, aborts) in [(31, 1), (32, 1), (59, 1), (59, 3)] {
        let mut rig = approved();
        rig.script.send_modify(|script| script.takes = seconds * SECOND);
        rig.boot();
        for aborted in 0..aborts {
            rig.invite().await;
            rig.until(|_| rig.script.borrow().begun > aborted).await;
            rig.next_round();
        }
        let formed = upload(&mut rig).await;
        assert!(holds_update(&rig, &formed), "a trainer that takes {seconds} s of 60 sent zeros");
        assert_eq!(paid(&rig), 1);
    }
}

/// The coordinator hands out a crafted model, and then says that the study is over. It sees when the agent's connections
/// close, and in a series when the next run's open. No upload is made, so this would cost no budget.
#[tokio::test(start_paused = true)]
async fn the_moment_at_which_the_agent_leaves_does_not_tell_how_long_its_trainer_took() {
    let mut left_after = Vec::new();
    for seconds in [0, 3, 9, 20] {
        let mut rig = approved();
        rig.script.send_modify(|script| (script.hangs, script.takes_to_exit) = (true, seconds * SECOND));
        rig.boot();
        rig.invite().await;
        rig.until(|_| rig.script.borrow().begun == 1).await;
        let began = Instant::now();
        rig.state().finished = true;
        rig.exit().await.unwrap();
        left_after.push(began.elapsed());
        assert!(rig.script.borrow().finished || seconds == 20);
    }
    assert!(left_after.iter().all(|time| time.abs_diff(left_after[0]) < SECOND / 5), "{left_after:?}");
}

#[tokio::test(start_paused = true)]
async fn aborts_power_cuts_and_a_lost_or_restored_state_folder_give_no_upload_back() {
    let mut rig = approved();
    rig.boot();
    rig.until(|state| !state.requests.is_empty()).await;
    let (backup, mut updates) = (files_in(&rig.path("")), Vec::new());
    for round in 0..7 {
        let formed = upload(&mut rig).await;
        updates.push(holds_update(&rig, &formed));
        rig.next_round();
        rig.cut_power().await;
        match round % 3 {
            0 => restore(&rig.path(""), &backup),
            1 => restore(&rig.path(""), &[]),
            _ => {}
        }
        rig.boot();
    }
    assert_eq!(updates, [true, true, true, false, false, false, false]);
    assert_eq!((paid(&rig), rig.script.borrow().begun), (3, 3));
}

/// The difference of two such uploads would be the update, with only this site's share of the noise.
#[tokio::test(start_paused = true)]
async fn a_state_folder_that_is_restored_in_mid_round_masks_no_second_upload() {
    let mut rig = approved();
    rig.boot();
    let formed = rig.form_cohort().await;
    let backup = files_in(&rig.path(""));
    rig.open_uploads(&formed);
    rig.until(|state| state.receipt.is_some()).await;
    rig.cut_power().await;
    restore(&rig.path(""), &backup);
    rig.forget_upload();
    rig.state().offered = None;
    rig.boot();
    rig.until(|state| withdrew(state, WithdrawalCause::UpdateLost) || state.offered.is_some()).await;
    assert!(rig.state().offered.is_none());
}

#[tokio::test(start_paused = true)]
async fn an_agent_that_cannot_tell_what_it_has_spent_stops() {
    type Harm = fn(old: &str, new: &str) -> Option<String>;
    type Expectation = fn(&BudgetError) -> bool;
    let harms: [(Harm, Expectation); 4] = [
        (|_, _| None, |error| matches!(error, BudgetError::Unknown)),
        // A kit with a new key in which the study was approved afresh looks the same as an old copy.
        (
            |old, _| Some(old.into()),
            |error| matches!(error, BudgetError::RolledBack { recorded: 0, seen: 1 }),
        ),
        (|_, new| Some(new[..new.len() - 5].into()), |error| matches!(error, BudgetError::RolledBack { .. })),
        (
            |_, new| Some(new.replace(":true", ":false")),
            |error| matches!(error, BudgetError::Damaged { line: 3, .. }),
        ),
    ];
    for (harm, is_expected) in harms {
        let mut rig = approved();
        let file = rig.kit().join("budget-records.jsonl");
        let old = fs::read_to_string(&file).unwrap();
        rig.boot();
        upload(&mut rig).await;
        rig.next_round();
        match harm(&old, &fs::read_to_string(&file).unwrap()) {
            Some(text) => fs::write(&file, text).unwrap(),
            None => fs::remove_file(&file).unwrap(),
        }
        let error = stop_in_next_round(&mut rig).await;
        assert!(is_expected(&error), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_hospitals_limit_holds_across_studies_until_it_is_raised() {
    let mut rig = approved();
    let (terms, earlier): (_, Name) = (rig.play.privacy(), "earlier".parse().unwrap());
    budget(&rig).add_study(&earlier, Digest::of(b"an earlier study"), terms, 2).unwrap();
    rig.boot();
    upload(&mut rig).await;
    rig.next_round();
    assert!(matches!(stop_in_next_round(&mut rig).await, BudgetError::LimitReached { .. }));

    budget(&rig).set_limit(Limit { unit: Unit::Hospital, epsilon: 2.0 * EPSILON, delta: 1e-6 }).unwrap();
    rig.next_round();
    rig.boot();
    let formed = upload(&mut rig).await;
    assert!(holds_update(&rig, &formed));
}

/// The copy would take this study's charges, and the first file those of later studies, each up to the whole limit.
#[tokio::test(start_paused = true)]
async fn a_copy_of_the_record_in_the_kit_is_not_a_second_budget() {
    let mut rig = approved();
    fs::copy(rig.kit().join("budget-records.jsonl"), rig.kit().join("budget-backup.jsonl")).unwrap();
    rig.boot();
    assert!(matches!(stop_in_next_round(&mut rig).await, BudgetError::ChargedTwice(..)));
}

/// A state folder counts only its own study's uploads. The audit log here has no line of the first study, as when a
/// coordinator that lies has hidden them.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: restored-site-forgets")]
async fn a_kit_that_is_restored_between_two_studies_does_not_spend_its_budget_again() {
    let mut rig = approved();
    let file = rig.kit().join("budget-records.jsonl");
    let (terms, earlier): (_, Name) = (rig.play.privacy(), "earlier".parse().unwrap());
    let old = fs::read(&file).unwrap();
    let account = budget(&rig).add_study(&earlier, Digest::of(b"an earlier study"), terms, 3).unwrap();
    assert_eq!(account.uploads_affordable(&terms), 0);
    fs::write(&file, old).unwrap();
    rig.boot();
    let formed = upload(&mut rig).await;
    assert!(!holds_update(&rig, &formed), "known issue: restored-site-forgets: it sent another update");
}

/// The upload is not signed until its charge is on the disk.
#[tokio::test(start_paused = true)]
async fn an_agent_that_cannot_record_a_charge_sends_nothing() {
    let mut rig = approved();
    rig.boot();
    let formed = rig.form_cohort().await;
    rig.until(|_| rig.script.borrow().begun == 1).await;
    fs::remove_file(rig.kit().join("budget-records.jsonl")).unwrap();
    rig.open_uploads(&formed);
    assert!(matches!(rig.exit().await, Err(Stopped::Budget(_))));
    assert!(rig.state().offered.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_trainer_has_ten_seconds_to_exit_however_short_the_rounds_are() {
    let mut play = Play::private(EPSILON, UPLOADS);
    play.sign_charter(|charter| charter.least_training_ms = 2_000);
    let mut rig = approved_for(play);
    rig.script.send_modify(|script| script.takes_to_exit = 9 * SECOND);
    rig.boot();
    rig.invite().await;
    rig.until(|_| rig.script.borrow().begun == 1).await;
    rig.state().finished = true;
    rig.exit().await.unwrap();
    assert!(rig.script.borrow().finished);
}

#[tokio::test(start_paused = true)]
async fn each_attempt_with_one_update_has_new_noise_and_is_charged_until_the_budget_is_spent() {
    let mut rig = approved();
    rig.boot();
    let mut pledges = Vec::new();
    for attempt in 1..=UPLOADS + 1 {
        let formed = upload(&mut rig).await;
        assert_eq!(holds_update(&rig, &formed), attempt <= UPLOADS);
        assert_eq!((paid(&rig), rig.script.borrow().begun), (attempt.min(UPLOADS).into(), 1));
        let pledge = rig.play.sent.deals[&0].dealing.body.noise;
        assert!(!pledges.contains(&pledge));
        pledges.push(pledge);
        let training = rig.play.invitation.training.clone();
        rig.next_round();
        rig.play.invitation.training = training;
    }
}

fn approved() -> Rig {
    approved_for(Play::private(EPSILON, UPLOADS))
}

fn approved_for(play: Play) -> Rig {
    let rig = Rig::of(play);
    fs::create_dir_all(rig.kit()).unwrap();
    budget(&rig)
        .add_study(&rig.play.invitation.charter.body.name, rig.play.approved, rig.play.privacy(), 0)
        .unwrap();
    rig
}

fn budget(rig: &Rig) -> Budget {
    Budget::of(&rig.kit(), Budget::USUAL_DATA_SET.parse().unwrap())
}

fn paid(rig: &Rig) -> u64 {
    budget(rig).account().unwrap().unwrap().study(rig.play.approved).unwrap().uploads
}

async fn upload(rig: &mut Rig) -> Formed {
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    rig.until(|state| state.receipt.is_some()).await;
    formed
}

/// The thief also has the placement, as every node does.
#[tokio::test(start_paused = true)]
async fn a_copy_of_the_state_folder_does_not_unmask_the_upload_without_the_kit() {
    let mut rig = approved();
    rig.boot();
    let formed = rig.form_cohort().await;
    rig.open_uploads(&formed);
    rig.until(|state| state.receipt.is_some()).await;
    assert!(holds_update(&rig, &formed), "the kit's key does unmask it");

    let stolen = stored_memory(&rig.path("")).unwrap();
    let rows = rig.play.unmask(&formed, 0, stolen.secrets().unwrap(), &rig.uploaded(), |_| true);
    let squares: f64 = rig.play.in_clips(&formed, &rows).iter().map(|value| value * value).sum();
    let deviation = (squares / NOISED_PARAMETERS as f64).sqrt();
    assert!(deviation > 10.0 * rig.play.privacy().noise_in_clips(1), "the masks are off");

    let seeds = wardround_identity::codec::encode(stolen.decrypted(&rig.play.kits[0].key).secrets().unwrap());
    for (name, bytes) in files_in(&rig.path("")) {
        assert!(!bytes.windows(32).any(|it| seeds.chunks(32).any(|seed| seed == it)), "{name:?} has a seed");
    }
}

async fn stop_in_next_round(rig: &mut Rig) -> BudgetError {
    let begun = rig.script.borrow().begun;
    rig.announce(Stage::Keys, [rig.play.invitation()]);
    let Err(Stopped::Budget(error)) = rig.exit().await else { panic!("it did not stop for its budget") };
    assert!(rig.state().offered.is_none() && rig.script.borrow().begun == begun);
    error
}

/// Takes all masks off the agent's upload. The update has the full clip along the diagonal, where the noise has 0.04.
fn holds_update(rig: &Rig, formed: &Formed) -> bool {
    let memory = stored_memory(&rig.path("")).unwrap().decrypted(&rig.play.kits[0].key);
    let rows = rig.play.unmask(formed, 0, memory.secrets().unwrap(), &rig.uploaded(), |_| true);
    let values = rig.play.in_clips(formed, &rows).into_iter();
    let root = (NOISED_PARAMETERS as f64).sqrt();
    let (along, squares) =
        (values.clone().sum::<f64>() / root, values.map(|value| value * value).sum::<f64>());
    let noise = (squares - along * along).sqrt() / root / rig.play.privacy().noise_in_clips(1);
    assert!((0.95..1.05).contains(&noise), "the upload has {noise} times its share of the noise");
    assert!(along.abs() < 0.3 || (along - 1.0).abs() < 0.3, "the update is {along} clips long");
    along > 0.5
}

fn files_in(folder: &Path) -> Vec<(std::ffi::OsString, Vec<u8>)> {
    let files = fs::read_dir(folder).unwrap().map(Result::unwrap).filter(|file| file.path().is_file());
    files.map(|file| (file.file_name(), fs::read(file.path()).unwrap())).collect()
}

fn restore(folder: &Path, files: &[(std::ffi::OsString, Vec<u8>)]) {
    fs::remove_dir_all(folder).unwrap();
    fs::create_dir(folder).unwrap();
    files.iter().for_each(|(name, bytes)| fs::write(folder.join(name), bytes).unwrap());
}
